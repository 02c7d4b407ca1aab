#!/usr/bin/env python3
"""Prints the timeline of `host.py overload` from its result file."""

import argparse
import gzip
import json
import statistics
from collections import Counter
from pathlib import Path
from typing import Any

JsonObject = dict[str, Any]

PLAN_CLASSES = ("national", "local", "closure", "emergency")
HEADER = """second, national plans offered a second
 | for national flights, local plans, closures and emergencies:
   verdicts a second; refusals and failures in all; ms: p50, p99, refusals' p99
 | national nodes that served throughout; their median used cores, and that of the others' machines
 | vote requests a second | mean stolen cores: national, other and generator machines"""


def find_percentile(count_by_millis: Counter[str], share: float) -> int:
    remaining_count = share * count_by_millis.total()
    for millis in sorted(count_by_millis, key=int):
        remaining_count -= count_by_millis[millis]
        if remaining_count <= 0:
            return int(millis)
    return 0


def format_outcomes(rows: list[JsonObject], second_count: int) -> str:
    verdicts, refusals = Counter[str](), Counter[str]()
    for row in rows:
        verdicts.update(row["verdict_millis"])
        refusals.update(row["refusal_millis"])
    counts = f"{verdicts.total() / second_count:5.0f} {refusals.total():5d} {sum(row['failures'] for row in rows):3d}"
    percentiles = (find_percentile(verdicts, 0.5), find_percentile(verdicts, 0.99), find_percentile(refusals, 0.99))
    return counts + "".join(f" {millis:4d}" for millis in percentiles)


def list_counter_rates(roles: list[JsonObject], name: str, seconds: range) -> list[float]:
    """Returns the counter's increase a second, for each role with two samples of it within seconds."""
    rates = []
    for role in roles:
        values = [(second, role["samples"][second].get(name)) for second in range(seconds.start, seconds.stop + 1)]
        values = [pair for pair in values if pair[1] is not None]
        if len(values) > 1:
            rates.append((values[-1][1] - values[0][1]) / (values[-1][0] - values[0][0]))
    return rates or [0]


def format_timeline(result: JsonObject, interval: int) -> str:
    national = [role for role in result["roles"] if role["node"] and role["node"]["shard"] == result["national_shard"]]
    others = [role for role in result["roles"] if role["node"] and role not in national]
    generators = [role for role in result["roles"] if not role["node"]]
    lines = [HEADER]
    for start in range(0, len(result["rates"]), interval):
        seconds = range(start, min(start + interval, len(result["rates"])))
        fields = [f"{start:3d} {statistics.mean(result['rates'][second] for second in seconds):5.0f}"]
        for plan_class in PLAN_CLASSES:
            rows = [row for row in result["rows"] if row["class"] == plan_class and row["interval"] in seconds]
            fields.append(format_outcomes(rows, len(seconds)))
        serving_count = sum(all(role["samples"][second + 1].get("serving") for second in seconds) for role in national)
        cores = [list_counter_rates(national, "process", seconds), list_counter_rates(others, "machine", seconds)]
        fields.append(f"{serving_count:2d}" + "".join(f" {statistics.median(rates):.2f}" for rates in cores))
        fields.append(f"{sum(list_counter_rates(national + others, 'vote_requests_total', seconds)):6.0f}")
        stolen_cores = (list_counter_rates(roles, "steal", seconds) for roles in (national, others, generators))
        fields.append(" ".join(f"{statistics.mean(rates):.2f}" for rates in stolen_cores))
        lines.append("|".join(fields))
    return "\n".join(lines)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("file", type=Path, help="results/overload-NUMBER.json.gz of the first generator host")
    parser.add_argument("--interval", type=int, default=5, help="seconds for each line")
    options = parser.parse_args()
    print(format_timeline(json.loads(gzip.decompress(options.file.read_bytes())), options.interval))


if __name__ == "__main__":
    main()
