"""Measures a host's CPU time, packets and node counters during a load, and reports them for all hosts."""

import collections
import contextlib
import os
import re
import time
from pathlib import Path

TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
PLAN_COUNTER = "submitted_plans_total"
REPORTED_RATES = {
    "process cores": "process",
    "machine cores": "machine",
    "stolen cores": "steal",
    "plans/s": PLAN_COUNTER,
    "TCP segments in/s": "InSegs",
    "TCP segments out/s": "OutSegs",
}


def read_machine_counters():
    user, nice, system, _, _, interrupt, soft_interrupt, steal = map(int, Path("/proc/stat").read_text().split()[1:9])
    names, values = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line[:4] == "Tcp:")
    return {
        "machine": (user + nice + system + interrupt + soft_interrupt) / TICKS_PER_SECOND,
        "steal": steal / TICKS_PER_SECOND,
        **{name: int(value) for name, value in zip(names, values, strict=True) if name.endswith("Segs")},
    }


def read_node_counters(process):
    """Returns the node's CPU seconds, each kind of thread's seconds running and runnable, and its metrics."""
    counters = collections.Counter()
    for task in Path(f"/proc/{process.find_process_id()}/task").iterdir():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            name = (task / "comm").read_text().rstrip("-#0123456789 \n")
            running_nanos, runnable_nanos, _ = map(int, (task / "schedstat").read_text().split())
            counters.update({f"running/{name}": running_nanos / 1e9, f"runnable/{name}": runnable_nanos / 1e9})
    fields = Path(f"/proc/{process.find_process_id()}/stat").read_text().rpartition(")")[2].split()
    counters["process"] = (int(fields[11]) + int(fields[12])) / TICKS_PER_SECOND
    metrics = process.run.call_api(process.node, "/metrics")
    for name, value in re.findall(r"^skyway_(\w+_total)(?:\{.*\})? (\S+)", metrics, re.MULTILINE):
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
    time.sleep(max(0, end_time - time.time()))
    seconds, last = time.time() - start_time, read_counters()
    return {name: (last[name] - first[name]) / seconds for name in first.keys() & last.keys()}


def format_report(node_usages, generator_usages):
    complete = [usage for usage in node_usages if usage.get(PLAN_COUNTER) is not None]
    lines = [f"{len(complete)} of {len(node_usages)} nodes ran throughout. Their mean and maximum:"]
    plan_rate = sum(usage[PLAN_COUNTER] for usage in complete)
    if plan_rate > 0:
        for label, name in REPORTED_RATES.items():
            busiest = max(complete, key=lambda usage, name=name: usage[name])
            mean = sum(usage[name] for usage in complete) / len(complete)
            lines.append(f"{label:20}{mean:9.2f}{busiest[name]:10.2f}  {busiest['name']}")
        cpu_millis = 1000 * sum(usage["process"] for usage in complete) / plan_rate
        byte_count = sum(usage["peer_sent_bytes_total"] for usage in complete) / plan_rate
        lines.append(f"Per plan, on all nodes: {cpu_millis:.2f} ms of CPU, {byte_count:.0f} peer bytes")
    restarts = [f"{usage['name']} {usage['restart']:.0f}" for usage in node_usages if "restart" in usage]
    if restarts:
        lines.append("Seconds from a restart to health: " + ", ".join(restarts))
    cores = (f"{usage['machine']:.1f}+{usage['steal']:.1f}" for usage in generator_usages)
    lines.append("Used and stolen cores of the generator hosts: " + " ".join(cores))
    return "\n".join(lines)
