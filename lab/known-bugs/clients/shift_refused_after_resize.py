#!/usr/bin/env python3
"""`amend --shift-s` refuses to complete a shift if two parts that both have it were separated by an earlier resize.

Promise: docs/flights.md#in-the-air.
Trigger: part 2 of 3 is shortened by 60 s. Another client delays parts 2 and 3 by 300 s.
Control: part 2 is not shortened.
"""

from datetime import datetime

from local_cluster import IS_CONTROL, Cluster, create_flight, derive_cell, get_slot_start, run_reproduction


def reproduce_bug():
    with Cluster(14000, region_count=1, is_secure=False) as cluster:
        start = get_slot_start(3600)

        def create_part(digit, start_seconds, end_seconds, **fields):
            cells = [derive_cell(d9=digit)]
            return create_flight("acme", "survey", start + start_seconds, start + end_seconds, cells, **fields)

        def read_start_seconds(plan_id):
            plan = cluster.read_plan(cluster.read_plan(plan_id).get("current", plan_id))["plan"]
            return datetime.fromisoformat(plan["reservations"][0]["start"].replace("Z", "+00:00")).timestamp() - start

        parts = [create_part(index, 600 * index, 600 * index + 600) for index in range(3)]
        ids = [cluster.send_request("/v1/plans/check", part)[1]["id"] for part in parts]
        ids = [cluster.submit_plan(part | {"flight_parts": ids}) for part in parts]
        middle_id, middle_end = ids[1], 1200
        if not IS_CONTROL:
            middle_end = 1140
            middle_id = cluster.submit_plan(create_part(1, 600, middle_end, replaces=[middle_id]))
        cluster.submit_plan(create_part(1, 900, middle_end + 300, replaces=[middle_id]))
        cluster.submit_plan(create_part(2, 1500, 2100, replaces=[ids[2]]))
        result = cluster.run_command("acme", "amend", ids[0], "--shift-s=300")
        actual = result.exit_code, [read_start_seconds(plan_id) for plan_id in ids]
        return "exit code 0, and starts at [300, 900, 1500] s", actual, actual != (0, [300, 900, 1500])


run_reproduction(reproduce_bug)
