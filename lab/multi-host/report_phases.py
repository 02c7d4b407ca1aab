#!/usr/bin/env python3
"""Prints the phases of a traced load's plans, and why the slowest were slow. See journal/time-table.md."""

import argparse
import bisect
import collections
import json
import re
from pathlib import Path
from statistics import mean, median

from trace_records import NETWORK, Kind, Trace, compute_phases

REGIONS = [region["name"] for region in NETWORK["regions"]]
Plan = collections.namedtuple("Plan", "millis key node position phases")


def get_percentile(values, percent):
    return sorted(values)[min(len(values) - 1, len(values) * percent // 100)]


def get_millis(phase):
    return (phase.end - phase.start) / 1000


def format_shares(values):
    counts = collections.Counter(values)
    return ", ".join(f"{name} {count / counts.total():.0%}" for name, count in counts.most_common(6))


def format_machines(values):
    """Formats the times by which half of the machines, 90% (11 of 12) and all had finished."""
    ordered = sorted(values)
    return f"{ordered[(len(ordered) - 1) // 2]:.1f}; {get_percentile(ordered, 90):.1f}; {ordered[-1]:.1f}"


class Machine:
    """The output of sample_counters.py, and the JVM's safepoint log."""

    def __init__(self, directory, number):
        self.samples = [json.loads(line) for line in (directory / f"counters-{number}.jsonl").open()]
        log = "".join(file.read_text() for file in directory.glob("safepoints-*"))
        pauses = re.findall(r"\[(\d+)ms\].*Total: (\d+) ns", log)
        self.pauses = [(int(end) * 1000 - int(nanos) // 1000, int(end) * 1000) for end, nanos in pauses]

    def list_conditions(self, phase):
        """Returns what held during the phase. Cores are means between the samples around it."""
        first = self.samples[bisect.bisect(self.samples, phase.start / 1e6, key=lambda row: row["time"]) - 1]
        index = bisect.bisect(self.samples, max(phase.start, phase.end) / 1e6, key=lambda row: row["time"])
        last = self.samples[min(index, len(self.samples) - 1)]
        seconds = max(last["time"] - first["time"], 1e-3)

        def get_cores(prefixes, column):
            names = [name for name in first["scheduler"].keys() & last["scheduler"] if name.startswith(prefixes)]
            return sum(last["scheduler"][n][column] - first["scheduler"][n][column] for n in names) / seconds / 1e6

        paused_micros = sum(max(0, min(end, phase.end) - max(start, phase.start)) for start, end in self.pauses)
        conditions = {
            "JVM paused for a third": paused_micros > max(0, phase.end - phase.start) / 3,
            "0.8 cores stolen": (last["ticks"][7] - first["ticks"][7]) / 100 / seconds > 0.8,
            "0.8 cores runnable": get_cores(("step", "api", "partition", "protocol", "log"), 1) > 0.8,
            "compiling on 0.3 cores": get_cores(("C1", "C2"), 0) > 0.3,
            "store on 0.3 cores": get_cores(("store",), 0) > 0.3,
        }
        return [name for name, holds in conditions.items() if holds] or ["none"]


def print_phases(plans, slowest):
    print("| phase | median | mean | slowest 1% | machines' medians | machines' p99 |")
    for name in plans[0].phases:
        by_node = collections.defaultdict(list)
        for plan in plans:
            node = plan.phases[name].node
            by_node[plan.node if node is None else node].append(get_millis(plan.phases[name]))
        values = [get_millis(plan.phases[name]) for plan in plans]
        slow_millis = mean(get_millis(plan.phases[name]) for plan in slowest)
        machines = [format_machines(get_percentile(row, percent) for row in by_node.values()) for percent in (50, 99)]
        print(f"| {name} | {median(values):.1f} | {mean(values):.1f} | {slow_millis:.1f} | {' | '.join(machines)} |")


def print_replicas(label, plans, nodes):
    """Prints the median time after the stamp by which half, 90% and all of the replicas had passed each step."""
    for kind in (Kind.SEEN, Kind.COMMITTED, Kind.DECIDED):
        rows = []
        for plan in plans:
            times = [record.time for node in nodes for record in node.list_records(kind, plan.position)[:1]]
            if len(times) == len(nodes):
                rows.append(sorted((time - plan.phases["stamp or forward"].end) / 1000 for time in times))
        print(f"{label}, {kind.name}: {format_machines(map(median, zip(*rows, strict=True))) if rows else 'none'}")


def find_longest_wait(plan):
    """Returns the name and value of the longest phase that is no emulated link delay."""
    waits = [(name, phase) for name, phase in plan.phases.items() if not name.startswith("delay")]
    return max(waits, key=lambda pair: get_millis(pair[1]))


def print_causes(label, plans, nodes, machines):
    waits = [find_longest_wait(plan) for plan in plans]
    print(f"{label}: mean {mean(plan.millis for plan in plans):.1f} ms")
    print("  node:", format_shares(REGIONS[plan.node] for plan in plans))
    print("  longest wait:", format_shares(name for name, _ in waits))
    print("  awaited:", format_shares("generator" if phase.node is None else REGIONS[phase.node] for _, phase in waits))
    counts = collections.Counter(
        name for _, phase in waits if phase.node is not None for name in machines[phase.node].list_conditions(phase)
    )
    for name, kind, minimum in ("forwarded", Kind.FORWARDED, 1), ("proposed again", Kind.PROPOSED, 2):
        counts[name] = sum(len(nodes[plan.node].list_records(kind, plan.key)) >= minimum for plan in plans)
    counts["steered or retried"] = sum(get_millis(plan.phases["steering and retries"]) > 20 for plan in plans)
    print("  meanwhile:", ", ".join(f"{name} {count / len(plans):.1%}" for name, count in counts.most_common()))


def print_nodes(plans, nodes, end_time, seconds):
    print("| node | share of plans | p50 | p99 | median sync | share of time with a log write |")
    for index, node in enumerate(nodes):
        values = [plan.millis for plan in plans if plan.node == index] or [0]
        syncs = [record.value / 1000 for record in node.series[Kind.SYNCED, 0] if record.time < end_time * 1e6]
        latency = f"{len(values) / len(plans):.1%} | {median(values):.0f} | {get_percentile(values, 99):.0f}"
        print(f"| {REGIONS[index]} | {latency} | {median(syncs):.2f} | {sum(syncs) / 1000 / seconds:.0%} |")


def read_plans(directories, start_time, seconds):
    """Returns the nodes' traces, and the completely traced plans that started in the period, fastest first."""
    traces = [Trace(directory, start_time * 1e6, (start_time + seconds + 40) * 1e6) for directory in directories]
    nodes, plans, counts = traces[: len(REGIONS)], [], collections.Counter()
    for generator in traces[len(REGIONS) :]:
        for (kind, key), (started, *_) in generator.by_key.items():
            if kind == Kind.STARTED and started.time < (start_time + seconds) * 1e6:
                if not any(record.detail for record in generator.list_records(Kind.FINISHED, key)):
                    counts["without a verdict"] += 1
                    continue
                try:
                    position, phases = compute_phases(key, generator, nodes)
                except IndexError:
                    counts["with missing records"] += 1
                    continue
                node = generator.list_records(Kind.SENT, key)[-1].detail
                plans.append(Plan(sum(map(get_millis, phases.values())), key, node, position, phases))
    print(f"{len(plans)} sampled plans; omitted: {dict(counts)}")
    return nodes, sorted(plans)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("number", type=int, help="the load's number")
    parser.add_argument("start_time", type=int, help="the Unix second at which the measured period starts")
    parser.add_argument("seconds", type=int, help="its duration")
    parser.add_argument("directories", type=Path, nargs="+", help="the files of each node, then of each generator host")
    options = parser.parse_args()
    nodes, plans = read_plans(options.directories, options.start_time, options.seconds)
    machines = [Machine(directory, options.number) for directory in options.directories[: len(nodes)]]
    count = len(plans) // 100
    print(f"p50 {plans[len(plans) // 2].millis:.1f}, p99 {plans[-count].millis:.1f} ms")
    print_phases(plans, plans[-count:])
    print_nodes(plans, nodes, options.start_time + options.seconds, options.seconds)
    for label, selected in ("middle 2%", plans[49 * count : 51 * count]), ("slowest 1%", plans[-count:]):
        print_replicas(label, selected, nodes)
        print_causes(label, selected, nodes, machines)


if __name__ == "__main__":
    main()
