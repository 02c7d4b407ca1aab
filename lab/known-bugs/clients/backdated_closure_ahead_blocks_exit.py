#!/usr/bin/env python3
"""An exit cannot pass a later, backdated closure over the aircraft if it was amended before the aircraft got there.

Promise: docs/flights.md#leaving-a-freeze (a later closure over what the target reserves now does not bind the plan).
Control: the closure is not backdated.
"""

import time

from local_cluster import IS_CONTROL, Cluster, create_window, derive_cell, format_time, run_reproduction


def reproduce_bug():
    with Cluster(24520, {"slot_seconds": 10}, region_count=1, is_secure=False) as cluster:
        origin, neighbor, target = [derive_cell(d9=index) for index in range(3)]
        now = int(time.time()) // 10 * 10

        def create_plan(*legs):
            reservations = [
                {"cells": [cell], "layers": [1]} | create_window(now + start, now + end) for cell, start, end in legs
            ]
            return {"operator": "acme", "reference": "survey", "reservations": reservations}

        def create_exit(plan_id, *legs):
            position = {"cell": origin, "layer": 1, "time": format_time(now - 20)}
            return create_plan(*legs) | {"replaces": [plan_id], "exit": position}

        def freeze_cells(cells, start, end):
            freeze = {"type": "freeze", "cells": cells} | create_window(now + start, now + end)
            cluster.submit_plan({"operator": "authority", "reference": f"closure {end}", "constraints": [freeze]})

        plan_id = cluster.submit_plan(create_plan((origin, -120, 300)))
        freeze_cells([origin], -100, 4000)
        plan_id = cluster.submit_plan(create_exit(plan_id, (origin, 0, 30), (neighbor, 30, 200)))
        freeze_cells([neighbor, target], 0 if IS_CONTROL else -90, 3600)
        plan_id = cluster.submit_plan(create_exit(plan_id, (origin, 0, 30), (neighbor, 30, 190)))
        time.sleep(max(0, now + 31 - time.time()))
        answer = cluster.send_request("/v1/plans", create_exit(plan_id, (neighbor, 30, 100), (target, 30, 200)))[1]
        return "the diversion is admitted", answer, answer["status"] != "admitted"


run_reproduction(reproduce_bug)
