#!/usr/bin/env python3
"""`amend --shift-s` completes another client's shift with a gap, if the last part was shortened by as much.

Promise: docs/flights.md#in-the-air. With --advance, the shift is negative.
Control: the part was shortened by 240 s instead of 300 s.
"""

import sys
from datetime import datetime

from local_cluster import IS_CONTROL, Cluster, create_flight, derive_cell, get_slot_start, run_reproduction


def reproduce_bug():
    with Cluster(14000, region_count=1, is_secure=False) as cluster:
        start = get_slot_start(3600)

        def create_part(digit, offset_seconds, **fields):
            part_start = start + offset_seconds
            return create_flight("acme", "survey", part_start, part_start + 600, [derive_cell(d9=digit)], **fields)

        def compute_id(plan):
            return cluster.send_request("/v1/plans/check", plan)[1]["id"]

        def read_current_id(plan_id):
            return cluster.read_plan(plan_id).get("current", plan_id)

        def read_seconds(plan_id, field):
            text = cluster.read_plan(read_current_id(plan_id))["plan"]["reservations"][0][field]
            return datetime.fromisoformat(text.replace("Z", "+00:00")).timestamp()

        parts = [create_part(0, 0), create_part(1, 600)]
        ids = [compute_id(part) for part in parts]
        first_id, last_id = [cluster.submit_plan(part | {"flight_parts": ids}) for part in parts]
        cut_seconds = 240 if IS_CONTROL else 300

        def create_last_part(offset_seconds, target_id):
            end = start + offset_seconds + 600 - cut_seconds
            return create_flight(
                "acme", "survey", start + offset_seconds, end, [derive_cell(d9=1)], replaces=[target_id]
            )

        shortened_id = cluster.submit_plan(create_last_part(600, last_id))
        shift_seconds = -300 if "--advance" in sys.argv else 300
        if shift_seconds < 0:
            cluster.submit_plan(create_part(0, -300, replaces=[first_id]))
        else:
            cluster.submit_plan(create_last_part(900, shortened_id))
        print("exit code", cluster.run_command("acme", "amend", first_id, f"--shift-s={shift_seconds}").exit_code)
        gap_seconds = read_seconds(last_id, "start") - read_seconds(first_id, "end")
        return "a gap of 0 s", f"a gap of {gap_seconds} s", gap_seconds != 0


run_reproduction(reproduce_bug)
