#!/usr/bin/env python3
"""`amend --shift-s` skips a part that `--route` had moved by the same time and then rerouted.

Promise: docs/flights.md#in-the-air. Control: the part was moved by 240 s instead of 300 s.
--no-reroute omits the reroute. --extend first extends the earlier part by 120 s.
"""

import sys
from datetime import datetime

from local_cluster import IS_CONTROL, Cluster, create_flight, derive_cell, get_slot_start, require, run_reproduction


def reproduce_bug():
    with Cluster(14000, region_count=1, is_secure=False) as cluster:
        start = get_slot_start(3600)
        move_seconds = 240 if IS_CONTROL else 300

        def create_part(digit, offset):
            return create_flight("acme", "survey", start + offset, start + offset + 600, [derive_cell(d9=digit)])

        def read_current_id(plan_id):
            return cluster.read_plan(plan_id).get("current", plan_id)

        def read_start_seconds(plan_id):
            plan = cluster.read_plan(read_current_id(plan_id))["plan"]
            return datetime.fromisoformat(plan["reservations"][0]["start"].replace("Z", "+00:00")).timestamp() - start

        parts = [create_part(index, 600 * index) for index in range(2)]
        ids = [cluster.send_request("/v1/plans/check", part)[1]["id"] for part in parts]
        ids = [cluster.submit_plan(part | {"flight_parts": ids}) for part in parts]
        if "--extend" in sys.argv:
            route = cluster.write_json(create_flight("acme", "survey", start, start + 720, [derive_cell(d9=0)]))
            require(cluster.run_command("acme", "amend", ids[0], "--route", route).exit_code == 0, "--route failed")
        for digit in [1] if "--no-reroute" in sys.argv else [1, 4]:
            route = cluster.write_json(create_part(digit, 600 + move_seconds))
            result = cluster.run_command("acme", "amend", read_current_id(ids[1]), "--route", route)
            require(result.exit_code == 0, "--route failed")
        result = cluster.run_command("acme", "amend", read_current_id(ids[0]), "--shift-s=300")
        expected = 0, [300, 900 + move_seconds]
        actual = result.exit_code, [read_start_seconds(plan_id) for plan_id in ids]
        return expected, actual, actual != expected


run_reproduction(reproduce_bug)
