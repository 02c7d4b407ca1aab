#!/usr/bin/env python3
"""`amend --shift-s` repeats another client's complete delay on a part that was extended in the air.

Promise: docs/flights.md#in-the-air.
Trigger: the airborne part is extended by 60 s. A JSON client delays both parts by 300 s, and the command repeats that.
Control: the part is not extended.
"""

import time
from datetime import datetime

from local_cluster import IS_CONTROL, Cluster, create_window, derive_cell, get_slot_start, run_reproduction


def reproduce_bug():
    with Cluster(14000, region_count=1, is_secure=False) as cluster:
        if time.time() % 60 > 50:
            time.sleep(11)
        now = get_slot_start()

        def create_part(*legs, **fields):
            reservations = [
                {"cells": [derive_cell(d9=digit)], "layers": [1]} | create_window(now + start, now + end)
                for digit, start, end in legs
            ]
            return {"operator": "acme", "reference": "survey", "reservations": reservations} | fields

        def read_end_seconds(plan_id):
            plan = cluster.read_plan(cluster.read_plan(plan_id).get("current", plan_id))["plan"]
            end = max(reservation["end"] for reservation in plan["reservations"])
            return datetime.fromisoformat(end.replace("Z", "+00:00")).timestamp() - now

        parts = [create_part((0, -420, 180), (1, 180, 360)), create_part((2, 360, 960))]
        ids = [cluster.send_request("/v1/plans/check", part)[1]["id"] for part in parts]
        first_id, last_id = [cluster.submit_plan(part | {"flight_parts": ids}) for part in parts]
        first_end = 360 if IS_CONTROL else 420
        if not IS_CONTROL:
            first_id = cluster.submit_plan(create_part((0, 0, 180), (1, 180, first_end), replaces=[first_id]))
        cluster.submit_plan(create_part((2, 660, 1260), replaces=[last_id]))
        cluster.submit_plan(create_part((0, 0, 480), (1, 480, first_end + 300), replaces=[first_id]))
        result = cluster.run_command("acme", "amend", last_id, "--shift-s=300")
        expected_ends = [first_end + 300, 1260]
        ends = [read_end_seconds(first_id), read_end_seconds(last_id)]
        return f"the parts end at {expected_ends} s", (result.exit_code, ends), ends != expected_ends


run_reproduction(reproduce_bug)
