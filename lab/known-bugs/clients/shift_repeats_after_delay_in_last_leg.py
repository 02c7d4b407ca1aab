#!/usr/bin/env python3
"""`amend --shift-s` repeats another client's delay on a part that this client had delayed in its last leg.

Promise: docs/flights.md#in-the-air, G12 (a repetition is safe).
Trigger: a JSON client and then the command each delay the flight by 120 s, and the last part's start is amended.
That client delays both parts by 600 s, and the command repeats that.
Control: the command makes the first delay too.
"""

import time
from datetime import datetime

from local_cluster import IS_CONTROL, Cluster, create_window, derive_cell, get_slot_start, require, run_reproduction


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

        def read_current_id(plan_id):
            return cluster.read_plan(plan_id).get("current", plan_id)

        def replace_part(plan_id, *legs):
            return cluster.submit_plan(create_part(*legs, replaces=[read_current_id(plan_id)]))

        parts = [create_part((0, -540, -180), (1, -180, 180)), create_part((2, 180, 1140))]
        ids = [cluster.send_request("/v1/plans/check", part)[1]["id"] for part in parts]
        first_id, last_id = [cluster.submit_plan(part | {"flight_parts": ids}) for part in parts]
        if not IS_CONTROL:
            replace_part(first_id, (1, 0, 300))
            replace_part(last_id, (2, 300, 1260))
        for _ in range(2 if IS_CONTROL else 1):
            result = cluster.run_command("acme", "amend", read_current_id(last_id), "--shift-s=120")
            require(result.exit_code == 0, "amend failed")
        named_id = replace_part(last_id, (2, 240, 1380))
        replace_part(last_id, (2, 840, 1980))
        replace_part(first_id, (0, 300, 660), (1, 660, 1020))
        result = cluster.run_command("acme", "amend", named_id, "--shift-s=600")
        ends = [read_end_seconds(first_id), read_end_seconds(last_id)]
        return "the parts end at [1020, 1980] s", (result.exit_code, ends), ends != [1020, 1980]


run_reproduction(reproduce_bug)
