#!/usr/bin/env python3
"""`amend --shift-s` skips a part that `--route` had moved after its start.

Promise: docs/flights.md#in-the-air. Control: the part had not started.
"""

import time
from datetime import datetime

from local_cluster import IS_CONTROL, Cluster, create_flight, derive_cell, require, run_reproduction


def reproduce_bug():
    with Cluster(14000, region_count=1, is_secure=False) as cluster:
        start = int(time.time()) + (3600 if IS_CONTROL else -20)

        def create_part(digit, offset, **fields):
            cells = [derive_cell(d9=digit)]
            return create_flight("acme", "survey", start + offset, start + offset + 600, cells, **fields)

        def read_start_seconds(plan_id):
            plan = cluster.read_plan(cluster.read_plan(plan_id).get("current", plan_id))["plan"]
            return datetime.fromisoformat(plan["reservations"][0]["start"].replace("Z", "+00:00")).timestamp() - start

        def reroute_part(index, offset):
            route = cluster.write_json(create_part(index, offset))
            require(cluster.run_command("acme", "amend", ids[index], "--route", route).exit_code == 0, "--route failed")

        parts = [create_part(index, 600 * index) for index in range(3)]
        ids = [cluster.send_request("/v1/plans/check", part)[1]["id"] for part in parts]
        ids = [cluster.submit_plan(part | {"flight_parts": ids}) for part in parts]
        reroute_part(0, 300)
        result = cluster.run_command("acme", "amend", ids[1], "--shift-s=300")
        expected = 0, [600, 900, 1500]
        actual = result.exit_code, [read_start_seconds(plan_id) for plan_id in ids]
        return expected, actual, actual != expected and result.exit_code == 0


run_reproduction(reproduce_bug)
