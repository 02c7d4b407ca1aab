"""Overloads the national network's shard in steps, with lab/shard-overload's generator, and kills one of its nodes."""

from __future__ import annotations

import argparse
import contextlib
import gzip
import http.client
import json
import re
import signal
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from typing import TYPE_CHECKING

from bundle import RunDirectory, find_national_shard, start_lab_command
from faults import sleep_until
from load import agree_on_start_time, reserve_booking_hours
from report_overload import format_timeline
from result_files import download_available_files, download_files, publish_text
from usage import read_machine_counters, read_process_counters

if TYPE_CHECKING:
    from host import Host

GENERATOR_CLASS = "com.nightjar.skyway.workload.NationalLoad"

# TrunkScenario.OPERATION_SHARE. The generator spreads departures as in a whole rush with as many national flights.
NATIONAL_SHARE = 0.08


def add_overload_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("number", type=int, help="a number that no earlier load on these hosts had")
    parser.add_argument("steps", metavar="RATE:SECONDS,...", help="national flights a second")
    parser.add_argument("--local-rate", type=int, default=2000, help="operations a second of local-rush")
    parser.add_argument("--kill-at", type=int, metavar="SECOND", help="kill a national node, which stays down")
    parser.add_argument("--kill-region", default="dallas", help="that node's region")
    parser.add_argument("--interval", type=int, default=5, help="seconds for each line of the timeline")
    parser.set_defaults(warm_up_seconds=0)


def list_rates(steps: str) -> list[int]:
    """Returns the rate of each second."""
    pairs = (step.split(":") for step in steps.split(","))
    return [int(rate) for rate, seconds in pairs for _ in range(int(seconds))]


def run_generator(host: Host, part: int, start_time: int, offset_hours: int, options: argparse.Namespace) -> None:
    name = f"{options.number}-{part}"
    properties = {"seed": host.run.seed, "run": options.number, "offset-hours": offset_hours, "threads": 1}
    properties["part"] = f"{part}/{len(host.run.generator_hosts)}"
    jvm_options = [f"@{host.build_directory}/bin/jvm/load.options", "-Xms1g", "-XX:+AlwaysPreTouch"]
    jvm_options += [f"-D{key}={value}" for key, value in properties.items()]
    history_file, row_file = host.result_directory / f"history-{name}", host.result_directory / f"rows-{name}.tmp"
    arguments = ["load", host.run.cluster_directory, history_file, options.local_rate, options.steps, start_time, 1]
    with open(host.result_directory / f"generator-{name}.log", "w") as log, open(row_file, "w") as rows:
        start_lab_command(host.build_directory, arguments, jvm_options, GENERATOR_CLASS, stdout=rows, stderr=log).wait()
    row_file.replace(row_file.with_suffix(".jsonl"))


def fetch_metrics(run: RunDirectory, connection: http.client.HTTPSConnection) -> dict[str, float]:
    """Sums the values of a metric with labels, except those of each HTTP status. A silent node has no metrics."""
    metrics: dict[str, float] = defaultdict(float)
    try:
        connection.request("GET", "/metrics", headers={"Authorization": f"Bearer {run.token}"})
        text = connection.getresponse().read().decode()
    except (OSError, http.client.HTTPException):
        connection.close()
        return metrics
    for name, status, value in re.findall(r'^skyway_(\w+)(?:\{status="(\d+)"\}|\{.*\})? (-?\d\S*)', text, re.MULTILINE):
        if not name.endswith("_bucket"):
            metrics[name + status] += float(value)
    return {name: round(value, 3) for name, value in metrics.items() if value}


def sample_counters(host: Host, start_time: int, second_count: int) -> list[dict[str, float]]:
    """Returns the counters of the machine and the node for each second from start_time on. A late sample is empty."""
    port = host.node["api_port"] if host.node else None
    connection = http.client.HTTPSConnection(host.name, port, timeout=0.9, context=host.run.tls_context)
    samples = []
    for second in range(second_count + 1):
        sleep_until(start_time + second)
        sample = {}
        if time.time() < start_time + second + 0.5:
            sample = read_machine_counters()
            if host.process and host.process.find_process_id():
                with contextlib.suppress(OSError):
                    sample |= {name: round(value, 2) for name, value in read_process_counters(host.process).items()}
                sample |= fetch_metrics(host.run, connection)
        samples.append(sample)
    return samples


def kill_node(host: Host, start_time: int, options: argparse.Namespace) -> None:
    national_shard = find_national_shard(host.run.cluster_directory)
    if host.node and (host.node["shard"], host.node["region"]) == (national_shard, options.kill_region):
        sleep_until(start_time + options.kill_at)
        host.process.stop_process(signal.SIGKILL)


def report_overload(host: Host, options: argparse.Namespace) -> None:
    """Saves all rows and samples in one file, which report_overload.py can print again."""
    run, directory, number = host.run, host.download_directory, options.number
    row_sources = [(name, f"rows-{number}-{part}.jsonl") for part, name in enumerate(run.generator_hosts)]
    lines = [line for file in download_files(row_sources, directory, 90) for line in file.read_text().splitlines()]
    roles = dict.fromkeys([*((node["host"], node["name"]) for node in run.nodes), *run.list_generator_roles()])
    files = download_available_files([(name, f"samples-{number}-{role}.json") for name, role in roles], directory, 30)
    result = {
        "rates": list_rates(options.steps),
        "national_shard": find_national_shard(run.cluster_directory),
        "rows": [json.loads(line) for line in lines if line.startswith("{")],
        "roles": [json.loads(file.read_text()) for file in files],
    }
    result_file = host.result_directory / f"overload-{number}.json.gz"
    result_file.write_bytes(gzip.compress(json.dumps(result).encode(), 3))
    print(format_timeline(result, options.interval))


def run_overload(host: Host, options: argparse.Namespace, _: list[str]) -> None:
    """Sends national flights in steps beside local plans, and prints a timeline. The profile must be rush."""
    rates = list_rates(options.steps)
    start_time = agree_on_start_time(host, options)
    offset_hours = reserve_booking_hours(host, sum(rates) / NATIONAL_SHARE)
    parts = [part for part, name in enumerate(host.run.generator_hosts) if name == host.name]
    with ThreadPoolExecutor(len(parts) + 1) as executor:
        tasks = [executor.submit(run_generator, host, part, start_time, offset_hours, options) for part in parts]
        if options.kill_at is not None:
            tasks.append(executor.submit(kill_node, host, start_time, options))
        role = {"name": host.role_name, "node": host.node, "samples": sample_counters(host, start_time, len(rates))}
        publish_text(host.result_directory / f"samples-{options.number}-{host.role_name}.json", json.dumps(role))
        for task in tasks:
            task.result()
    if 0 in parts:
        report_overload(host, options)
