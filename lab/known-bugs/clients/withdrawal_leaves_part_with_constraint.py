"""close-area --withdraw withdraws one part of a split flight, and leaves the part that has a constraint.

--control leaves out the constraint.
"""

from local_cluster import (
    CELL,
    IS_CONTROL,
    Cluster,
    create_flight,
    derive_cell,
    format_time,
    get_slot_start,
    require,
    run_reproduction,
)


def reproduce_bug():
    with Cluster(12100, region_count=1, is_secure=False) as cluster:
        start = get_slot_start(3600)
        parts = [
            create_flight("acme", "survey", start, start + 600),
            create_flight("acme", "survey", start + 600, start + 1200, [derive_cell(d7=5)]),
        ]
        if not IS_CONTROL:
            parts[1]["constraints"] = [{"type": "freeze", "cells": [derive_cell(d7=6)], "start": format_time(start)}]
        ids = [cluster.send_request("/v1/plans/check", part)[1]["id"] for part in parts]
        ids = [cluster.submit_plan(part | {"flight_parts": ids}) for part in parts]
        result = cluster.run_command(
            "authority", "close-area", "--operator", "authority", "--cells", CELL, "--end", "+2h", "--withdraw"
        )
        require(result.exit_code == 0, f"close-area failed: {result}")
        _, clearance = cluster.send_request(f"/v1/plans/{ids[1]}/clearance")
        require(clearance["cleared"] is False, f"the second part is cleared: {clearance}")
        states = [cluster.read_plan(plan_id)["active"] for plan_id in ids]
        return "both parts are active, or neither", states, states[0] != states[1]


run_reproduction(reproduce_bug)
