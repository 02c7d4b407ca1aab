#!/usr/bin/env python3
"""Prints this machine's and its node's counters as JSON lines until it is stopped. See journal/time-table.md."""

import argparse
import collections
import contextlib
import json
import os
import re
import time
from pathlib import Path

MACHINE_FILES = ["net/snmp", "net/dev", "diskstats"]


def read_thread_counters(task):
    """Returns nanoseconds running and runnable, user and system ticks, and voluntary and forced context switches."""
    ticks = (task / "stat").read_text().rpartition(")")[2].split()[11:13]
    switches = re.findall(r"ctxt_switches:\s*(\d+)", (task / "status").read_text())
    return [int(word) for word in [*(task / "schedstat").read_text().split()[:2], *ticks, *switches]]


def read_all_counters(process_file):
    """Also returns each thread's name and open schedstat file."""
    counters = {name: Path("/proc", name).read_text() for name in MACHINE_FILES}
    counters["switches"] = int(Path("/proc/stat").read_text().partition("\nctxt ")[2].split()[0])
    threads, files = {}, []
    with contextlib.suppress(OSError):
        for task in Path("/proc", process_file.read_text(), "task").iterdir():
            with contextlib.suppress(OSError):
                name = (task / "comm").read_text().rstrip("-#0123456789 \n").removeprefix("skyway-")
                threads[task.name] = [name, *read_thread_counters(task)]
                files.append((name, open(task / "schedstat", "rb", buffering=0)))
    return {**counters, "threads": threads}, files


def read_scheduler_times(files):
    """Returns the microseconds that the threads of each name have been running and runnable."""
    totals: dict[str, list[int]] = collections.defaultdict(lambda: [0, 0])
    for name, file in files:
        with contextlib.suppress(OSError):
            running_nanos, runnable_nanos, _ = os.pread(file.fileno(), 100, 0).split()
            totals[name][0] += int(running_nanos) // 1000
            totals[name][1] += int(runnable_nanos) // 1000
    return totals


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("process_file", type=Path, help="node.pid in the --work directory of host.py")
    parser.add_argument("--interval", type=float, default=0.05, help="seconds between samples of the scheduler")
    options = parser.parse_args()
    files, next_full_time = [], 0
    while True:
        with open("/proc/stat") as stat:
            sample = {"time": time.time(), "ticks": [int(word) for word in stat.readline().split()[1:9]]}
        if time.time() >= next_full_time:
            counters, files = read_all_counters(options.process_file)
            sample.update(counters)
            next_full_time = time.time() + 1.99
        print(json.dumps({**sample, "scheduler": read_scheduler_times(files)}), flush=True)
        time.sleep(options.interval)


if __name__ == "__main__":
    main()
