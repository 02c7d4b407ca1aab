#!/usr/bin/env python3
"""Prints the machines' shares of time, and their events and threads, from sample_counters.py's output."""

import argparse
import collections
import json
import os
from pathlib import Path
from statistics import mean

THREAD_FIELDS = ["running", "runnable", "user", "system", "sleeps", "preemptions"]
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
THREAD_UNITS = [1e9, 1e9, TICKS_PER_SECOND, TICKS_PER_SECOND, 1, 1]


def read_machine_counters(sample):
    *_, idle, disk_wait, _, _, steal = (ticks / TICKS_PER_SECOND for ticks in sample["ticks"])
    counters = {"idle": idle, "disk wait": disk_wait, "stolen": steal, "switches": sample["switches"]}
    rows = [line.split() for line in sample["net/snmp"].splitlines()]
    for (protocol, *names), (_, *values) in zip(rows[::2], rows[1::2], strict=True):
        counters.update({protocol + name: int(value) for name, value in zip(names, values, strict=True)})
    for name, *values in (line.split() for line in sample["net/dev"].splitlines()[2:]):
        for label, index in ("bytes in", 0), ("packets in", 1), ("bytes out", 8), ("packets out", 9):
            counters[name + label] = int(values[index])
    return counters


def compute_rates(file, start_time, seconds):
    """Returns each counter's increase per second. Times thus become cores."""
    samples = [sample for sample in map(json.loads, file.open()) if "threads" in sample]
    first, *_, last = (sample for sample in samples if start_time <= sample["time"] <= start_time + seconds)
    totals = collections.Counter(read_machine_counters(last))
    totals.subtract(read_machine_counters(first))
    for thread, (name, *values) in last["threads"].items():
        previous = first["threads"].get(thread, [name, 0, 0, 0, 0, 0, 0])[1:]
        for field, unit, value, old_value in zip(THREAD_FIELDS, THREAD_UNITS, values, previous, strict=True):
            totals.update({field: (value - old_value) / unit, f"{name}/{field}": (value - old_value) / unit})
    return collections.Counter({name: value / (last["time"] - first["time"]) for name, value in totals.items()})


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("start_time", type=int, help="the Unix second at which the measured period starts")
    parser.add_argument("seconds", type=int, help="its duration")
    parser.add_argument("files", type=Path, nargs="+", help="one for each node")
    options = parser.parse_args()
    machines = [compute_rates(file, options.start_time, options.seconds) for file in options.files]
    print("Increase per second: the mean, then each machine's")
    for name in sorted({name for rates in machines for name in rates}):
        values = [rates[name] for rates in machines]
        if max(values) >= 0.01:
            print(f"{name:32}", *(f"{value:8.{2 if value < 100 else 0}f}" for value in [mean(values), *values]))


if __name__ == "__main__":
    main()
