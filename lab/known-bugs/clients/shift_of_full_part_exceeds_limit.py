#!/usr/bin/env python3
"""`amend --shift-s` refuses to delay an imported split flight by a time that is no multiple of the slot.

Promise: docs/flights.md#in-the-air.
Trigger: a delay of 90 s with slots of 60 s. Control: a delay of 120 s.
"""

from local_cluster import IS_CONTROL, Cluster, format_time, get_slot_start, require, run_reproduction


def reproduce_bug():
    with Cluster(14000, region_count=1, is_secure=False) as cluster:
        start = get_slot_start(3600)
        route = cluster.write_json({"type": "LineString", "coordinates": [[-96.797, 32.36], [-96.4, 32.46]]})
        options = ["--start", format_time(start), "--end", format_time(start + 6600), "--operator", "acme"]
        plans = cluster.directory / "plans.jsonl"
        plans.write_text(cluster.run_offline("import", route, *options, "--altitude-m", 60, "--speed-mps", 15))
        answers = cluster.run_command("acme", "submit", plans, "--json").parse_objects()
        require(len(answers) > 1, "the flight is not split")
        result = cluster.run_command("acme", "amend", answers[0]["id"], f"--shift-s={120 if IS_CONTROL else 90}")
        return "exit code 0", (result.exit_code, result.stderr), result.exit_code != 0


run_reproduction(reproduce_bug)
