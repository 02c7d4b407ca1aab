#!/usr/bin/env python3
"""`amend --shift-s` moves the first part twice if another client has delayed it and then rerouted it.

Promise: docs/flights.md#in-the-air.
Trigger: another client delays part 1 of 3 by 300 s, and changes its cell. No part is resized.
With --earlier-shifts, it does not reroute, but first advances all parts past the take-off and moves them back.
Control: it only delays part 1.
"""

import sys
from datetime import datetime

from local_cluster import IS_CONTROL, Cluster, create_flight, derive_cell, get_slot_start, run_reproduction

HAS_EARLIER_SHIFTS = "--earlier-shifts" in sys.argv


def reproduce_bug():
    with Cluster(14000, region_count=1, is_secure=False) as cluster:
        start = get_slot_start(180 if HAS_EARLIER_SHIFTS else 3600)

        def create_part(digit, start_seconds, end_seconds, **fields):
            cells = [derive_cell(d9=digit)]
            return create_flight("acme", "survey", start + start_seconds, start + end_seconds, cells, **fields)

        def read_start_seconds(plan_id):
            plan = cluster.read_plan(cluster.read_plan(plan_id).get("current", plan_id))["plan"]
            return datetime.fromisoformat(plan["reservations"][0]["start"].replace("Z", "+00:00")).timestamp() - start

        parts = [create_part(index, 600 * index, 600 * index + 600) for index in range(3)]
        ids = [cluster.send_request("/v1/plans/check", part)[1]["id"] for part in parts]
        ids = [cluster.submit_plan(part | {"flight_parts": ids}) for part in parts]
        if HAS_EARLIER_SHIFTS and not IS_CONTROL:
            for shift in (-300, 0):
                windows = [(max(-180, 600 * index + shift), 600 * index + 600 + shift) for index in range(3)]
                ids = [
                    cluster.submit_plan(create_part(index, *window, replaces=[ids[index]]))
                    for index, window in enumerate(windows)
                ]
        first_id = cluster.submit_plan(create_part(0, 300, 900, replaces=[ids[0]]))
        if not IS_CONTROL and not HAS_EARLIER_SHIFTS:
            cluster.submit_plan(create_part(4, 300, 900, replaces=[first_id]))
        result = cluster.run_command("acme", "amend", ids[1], "--shift-s=300")
        actual = result.exit_code, [read_start_seconds(plan_id) for plan_id in ids]
        return "exit code 0, and starts at [300, 900, 1500] s", actual, actual != (0, [300, 900, 1500])


run_reproduction(reproduce_bug)
