#!/usr/bin/env python3
"""A repeated `amend ID --shift-s` moves a part that is already aligned, and exits with 0.

Promise: docs/cli.md (repeating by id is safe), docs/flights.md#in-the-air. Harness: lab/known-bugs/clients.
Trigger: an unsplit flight is shifted, then extended, and the shift is repeated. With --reroute, both parts of a split
flight are shifted over HTTP, the last is rerouted, and the command repeats the shift. Control: no repetition.
"""

import sys
from datetime import datetime

from local_cluster import IS_CONTROL, Cluster, create_flight, derive_cell, get_slot_start, require, run_reproduction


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

        if "--reroute" in sys.argv:
            parts = [create_part(0, 0), create_part(1, 600)]
            ids = [compute_id(part) for part in parts]
            first_id, last_id = [cluster.submit_plan(part | {"flight_parts": ids}) for part in parts]
            shifted_id = cluster.submit_plan(create_part(1, 900, replaces=[last_id]))
            cluster.submit_plan(create_part(0, 300, replaces=[first_id]))
            cluster.submit_plan(create_part(2, 900, replaces=[shifted_id]))
        else:
            first_id = cluster.submit_plan(create_part(0, 0))
            require(cluster.run_command("acme", "amend", first_id, "--shift-s=300").exit_code == 0, "amend failed")
            extension = create_part(1, 900)
            ids = [read_current_id(first_id), compute_id(extension)]
            last_id = cluster.submit_plan(extension | {"flight_parts": ids})
        if not IS_CONTROL:
            cluster.run_command("acme", "amend", first_id, "--shift-s=300")
        gap_seconds = read_seconds(last_id, "start") - read_seconds(first_id, "end")
        return "a gap of 0 s", f"a gap of {gap_seconds} s", gap_seconds != 0


run_reproduction(reproduce_bug)
