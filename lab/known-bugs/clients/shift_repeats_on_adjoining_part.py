#!/usr/bin/env python3
"""`amend --shift-s` shifts a part again if another client's shift has exactly removed its overlap with an extension.

Promise: docs/flights.md#in-the-air, G12 (a repetition is safe).
Trigger: the first part is extended by 300 s. Another client delays the last by 300 s, and the command completes that.
Control: the first part is extended by 240 s.
"""

from datetime import datetime

from local_cluster import IS_CONTROL, Cluster, create_flight, derive_cell, get_slot_start, require, run_reproduction


def reproduce_bug():
    with Cluster(14000, region_count=1, is_secure=False) as cluster:
        start = get_slot_start(3600)

        def create_part(digit, start_seconds, end_seconds, **fields):
            cells = [derive_cell(d9=digit)]
            return create_flight("acme", "survey", start + start_seconds, start + end_seconds, cells, **fields)

        def read_start_seconds(plan_id):
            plan = cluster.read_plan(cluster.read_plan(plan_id).get("current", plan_id))["plan"]
            return datetime.fromisoformat(plan["reservations"][0]["start"].replace("Z", "+00:00")).timestamp() - start

        parts = [create_part(0, 0, 600), create_part(1, 600, 1200)]
        ids = [cluster.send_request("/v1/plans/check", part)[1]["id"] for part in parts]
        first_id, last_id = [cluster.submit_plan(part | {"flight_parts": ids}) for part in parts]
        first_end = 840 if IS_CONTROL else 900
        first_id = cluster.submit_plan(create_part(0, 0, first_end, replaces=[first_id]))
        cluster.submit_plan(create_part(1, 900, 1500, replaces=[last_id]))
        require(cluster.run_command("acme", "amend", first_id, "--shift-s=300").exit_code == 0, "amend failed")
        starts = [read_start_seconds(first_id), read_start_seconds(last_id)]
        return "the parts start at [300, 900] s", starts, starts != [300, 900]


run_reproduction(reproduce_bug)
