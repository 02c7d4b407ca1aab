"""One load: every host plays its role from a common start time, and the first generator host reports."""

import datetime
import json
import math
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from bundle import start_lab_command
from faults import apply_faults, sleep_until
from result_files import download_available_files, download_file, download_files, publish_text
from usage import format_report, measure_rates

START_DELAY_SECONDS = 15
RAMP_SECONDS = 8
HEALTH_TIMEOUT_SECONDS = 10
MAJORITY_COUNT = 7

# A workload's departures spread over 15 hours for this many operations. See Country.getHorizonSeconds.
OPERATIONS_PER_HOUR = 2_400_000 / 15
FLIGHT_HOURS = 4


def wait_for_nodes(run):
    """Returns when all nodes are healthy, or after a timeout if too few are missing to stop a shard."""

    waiting_nodes, progress_time = run.nodes, time.monotonic()
    while waiting_nodes:
        with ThreadPoolExecutor(128) as executor:
            results = list(executor.map(run.is_healthy, waiting_nodes))
        waiting_nodes = [node for node, result in zip(waiting_nodes, results, strict=True) if not result]
        if any(results):
            progress_time = time.monotonic()
        elif len(waiting_nodes) < MAJORITY_COUNT - 1 and time.monotonic() - progress_time > HEALTH_TIMEOUT_SECONDS:
            print("starting without", *(node["name"] for node in waiting_nodes), flush=True)
            return
        else:
            time.sleep(1)


def agree_on_start_time(host, options):
    """Returns the time at which the generators start, once all their hosts have begun this step."""
    run, name = host.run, f"start-{options.number}"
    if host.name in run.generator_hosts:
        publish_text(host.result_directory / f"ready-{options.number}-{host.name}", "")
    if host.name == run.generator_hosts[0]:
        sources = [(other, f"ready-{options.number}-{other}") for other in dict.fromkeys(run.generator_hosts)]
        download_files(sources, host.download_directory)
        wait_for_nodes(run)
        publish_text(host.result_directory / name, str(int(time.time()) + START_DELAY_SECONDS))
    start_time = int(download_file(run.generator_hosts[0], name, host.download_directory).read_text())
    if start_time + options.warm_up_seconds < time.time():
        raise SystemExit(f"load {options.number} has already started; use a new number")
    return start_time


def reserve_booking_hours(host, operation_count):
    """Returns the first hour after the bookings of the cluster's earlier loads, which would exclude this load's."""
    file = host.result_directory / f"booked-hours-{host.run.cluster_id}-{host.role_name}"
    offset_hours = int(file.read_text()) if file.exists() else 0
    file.write_text(str(offset_hours + math.ceil(operation_count / OPERATIONS_PER_HOUR) + FLIGHT_HOURS))
    return offset_hours


def run_generator(host, part, start_time, options, bench_options):
    name = f"{options.number}-{part}"
    summary_file = host.result_directory / f"summary-{name}.tmp"
    arguments = [
        *("bench", "run", "--cluster", host.run.cluster_directory, "--http2", "--threads", 1),
        *("--ramp-seconds", RAMP_SECONDS),
        *("--profile", host.run.profile, "--seed", host.run.seed, "--run", options.number, "--rate", options.rate),
        *("--seconds", options.warm_up_seconds + options.seconds, "--warm-up-seconds", options.warm_up_seconds),
        *("--part", f"{part}/{len(host.run.generator_hosts)}"),
        *("--start-at", datetime.datetime.fromtimestamp(start_time, datetime.UTC).isoformat()),
        *("--history", host.result_directory / f"history-{name}", "--summary", summary_file, *bench_options),
    ]
    jvm_options = [f"@{host.build_directory}/bin/jvm/load.options", "-Xms1g", "-XX:+AlwaysPreTouch"]
    with open(host.result_directory / f"generator-{name}.log", "w") as log:
        start_lab_command(host.build_directory, arguments, jvm_options, stdout=log, stderr=log).wait()
    os.replace(summary_file, summary_file.with_suffix(".json"))


def report_load(host, number):
    run, directory = host.run, host.download_directory

    def download_usages(roles):
        sources = [(host_name, f"usage-{number}-{role_name}.json") for host_name, role_name in roles]
        files = download_available_files(sources, directory, 30)
        return [json.loads(file.read_text()) for file in files]

    sources = [(name, f"summary-{number}-{part}.json") for part, name in enumerate(run.generator_hosts)]
    summary_file = host.result_directory / f"summary-{number}.json"
    arguments = ["bench", "report", "--summary", summary_file, *download_files(sources, directory, 90)]
    process = start_lab_command(host.build_directory, arguments, stdout=subprocess.PIPE, text=True)
    latency_report = process.communicate()[0]
    if not summary_file.exists():
        raise SystemExit(f"a generator failed, so load {number} is void; see its generator-{number}-*.log")
    intervals = sorted(
        (int(name.removeprefix("from_second/")), float(percentiles["p99"]))
        for name, percentiles in json.loads(summary_file.read_text())["latency_ms"].items()
        if name.startswith("from_second/")
    )
    latency_report += "\np99 of every 5 s, warm-up included: " + " ".join(f"{p99:.0f}" for _, p99 in intervals)
    print(latency_report, flush=True)
    node_usages = download_usages((node["host"], node["name"]) for node in run.nodes)
    usage_report = format_report(node_usages, download_usages(run.list_generator_roles()))
    print(usage_report)
    publish_text(host.result_directory / f"report-{number}.txt", f"{latency_report}\n{usage_report}\n")
    return process.returncode


def run_load(host, options, bench_options):
    """Sends the rush once the nodes are healthy. Other options go to `skyway bench run`."""
    if options.warm_up_seconds < RAMP_SECONDS:
        raise SystemExit(f"--warm-up-seconds is {options.warm_up_seconds}, expected at least {RAMP_SECONDS}")
    start_time = agree_on_start_time(host, options)
    measurement_time = start_time + RAMP_SECONDS + options.warm_up_seconds
    offset_hours = reserve_booking_hours(host, options.rate * (options.warm_up_seconds + options.seconds))
    bench_options = [*bench_options, "--offset-hours", offset_hours]
    parts = [part for part, name in enumerate(host.run.generator_hosts) if name == host.name]
    with ThreadPoolExecutor(len(parts) + 1) as executor:
        generators = [executor.submit(run_generator, host, part, start_time, options, bench_options) for part in parts]
        restart = executor.submit(apply_faults, host, measurement_time, options)
        # Reading the counters takes CPU time, so it happens outside the measured period.
        sleep_until(measurement_time - 1)
        usage = measure_rates(host.process, measurement_time + options.seconds)
        usage["name"] = host.role_name
        if restart.result():
            usage["restart"] = restart.result()
        publish_text(host.result_directory / f"usage-{options.number}-{host.role_name}.json", json.dumps(usage))
        for generator in generators:
            generator.result()
    return report_load(host, options.number) if 0 in parts else 0
