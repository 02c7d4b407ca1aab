"""Measures a host's CPU time, packets and node counters during a load, and reports them for all hosts."""

import collections
import contextlib
import os
import re
import time
from pathlib import Path

from faults import sleep_until

TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
PLAN_COUNTER = "submitted_plans_total"
REPORTED_RATES = {
    "process cores": "process",
    "machine cores": "machine",
    "stolen cores": "steal",
    "plans/s": PLAN_COUNTER,
    "TCP segments in/s": "Tcp:InSegs",
    "TCP segments out/s": "Tcp:OutSegs",
    "datagrams in/s": "Udp:InDatagrams",
    "datagrams out/s": "Udp:OutDatagrams",
    "overflows/s": "Udp:RcvbufErrors",
    "peak memory, GiB": "memory",
    "unhealthy seconds": "unhealthy",
    "steered at the end": "steered_ratio",
    "handed off then": "handoff_ratio",
}
MIN_REPORTED_THREAD_CORES = 0.01


def read_machine_counters():
    user, nice, system, _, _, interrupt, soft_interrupt, steal = map(int, Path("/proc/stat").read_text().split()[1:9])
    counters = {
        "machine": (user + nice + system + interrupt + soft_interrupt) / TICKS_PER_SECOND,
        "steal": steal / TICKS_PER_SECOND,
    }
    rows = [line.split() for line in Path("/proc/net/snmp").read_text().splitlines()]
    for (protocol, *names), (_, *values) in zip(rows[::2], rows[1::2], strict=True):
        counters.update({protocol + name: int(value) for name, value in zip(names, values, strict=True)})
    return {name: value for name, value in counters.items() if name in REPORTED_RATES.values()}


def read_peak_memory_gib(process_id):
    return int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{process_id}/status").read_text())[1]) / 2**20


def count_unhealthy_seconds(process, end_time):
    """Samples the node's health once a second until end_time."""
    unhealthy_seconds = 0
    while (sample_time := time.time()) < end_time:
        is_healthy = process is None or process.run.is_healthy(process.node)
        sleep_until(min(end_time, sample_time + 1))
        unhealthy_seconds += 0 if is_healthy else time.time() - sample_time
    return unhealthy_seconds


def read_process_counters(process):
    """Returns the node's CPU seconds, and each kind of thread's seconds running and runnable."""
    counters = collections.Counter()
    for task in Path(f"/proc/{process.find_process_id()}/task").iterdir():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            name = (task / "comm").read_text().rstrip("-#0123456789 \n")
            running_nanos, runnable_nanos, _ = map(int, (task / "schedstat").read_text().split())
            counters.update({f"running/{name}": running_nanos / 1e9, f"runnable/{name}": runnable_nanos / 1e9})
    fields = Path(f"/proc/{process.find_process_id()}/stat").read_text().rpartition(")")[2].split()
    counters["process"] = (int(fields[11]) + int(fields[12])) / TICKS_PER_SECOND
    return counters


def read_node_counters(process):
    """Returns the process's counters and the node's metrics."""
    counters = read_process_counters(process)
    metrics = process.run.call_api(process.node, "/metrics")
    for name, value in re.findall(r"^skyway_(\w+_total|\w+_ratio)(?:\{.*\})? (\S+)", metrics, re.MULTILINE):
        counters[name] += float(value)
    return counters


def measure_rates(process, end_time):
    """Returns the counters' increase per second until end_time, without the node's if it stops meanwhile."""

    def read_counters():
        counters = read_machine_counters()
        if process and process.find_process_id() == process_id:
            with contextlib.suppress(OSError):
                counters.update(read_node_counters(process))
        return counters

    process_id = process and process.find_process_id()
    start_time, first = time.time(), read_counters()
    unhealthy_seconds = count_unhealthy_seconds(process, end_time)
    seconds, last = time.time() - start_time, read_counters()
    usage = {name: (last[name] - first[name]) / seconds for name in first.keys() & last.keys()}
    usage.update({name: value for name, value in last.items() if name.endswith("_ratio")})
    if PLAN_COUNTER in usage:
        usage.update(memory=read_peak_memory_gib(process_id), unhealthy=unhealthy_seconds)
    return usage


def format_threads(label, usages):
    """Formats the mean cores that each kind of thread used, and in parentheses those for which it waited."""
    totals = collections.Counter()
    for usage in usages:
        totals.update({name: value / len(usages) for name, value in usage.items() if name.startswith("run")})
    threads = [
        f"{name.removeprefix('running/')} {cores:.2f} ({totals[name.replace('running', 'runnable')]:.2f})"
        for name, cores in totals.most_common()
        if name.startswith("running/") and cores >= MIN_REPORTED_THREAD_CORES
    ]
    return f"Threads of {label}: " + ", ".join(threads)


def format_report(node_usages, generator_usages):
    complete = [usage for usage in node_usages if usage.get(PLAN_COUNTER) is not None]
    lines = [f"{len(complete)} of {len(node_usages)} nodes ran throughout. Their mean and maximum:"]
    plan_rate = sum(usage[PLAN_COUNTER] for usage in complete)
    if plan_rate > 0:
        for label, name in REPORTED_RATES.items():
            busiest = max(complete, key=lambda usage, name=name: usage.get(name, 0))
            mean = sum(usage.get(name, 0) for usage in complete) / len(complete)
            lines.append(f"{label:20}{mean:9.2f}{busiest.get(name, 0):10.2f}  {busiest['name']}")
        cpu_millis = 1000 * sum(usage["process"] for usage in complete) / plan_rate
        byte_count = sum(usage["peer_sent_bytes_total"] for usage in complete) / plan_rate
        lines.append(f"Per plan, on all nodes: {cpu_millis:.2f} ms of CPU, {byte_count:.0f} peer bytes")
        busiest = max(complete, key=lambda usage: usage["machine"] + usage["steal"])
        lines += [format_threads("all nodes", complete), format_threads(busiest["name"], [busiest])]
    restarts = [f"{usage['name']} {usage['restart']:.0f}" for usage in node_usages if "restart" in usage]
    if restarts:
        lines.append("Seconds from a restart to health: " + ", ".join(restarts))
    cores = (f"{usage['machine']:.1f}+{usage['steal']:.1f}" for usage in generator_usages)
    lines.append("Used and stolen cores of the generator hosts: " + " ".join(cores))
    return "\n".join(lines)
