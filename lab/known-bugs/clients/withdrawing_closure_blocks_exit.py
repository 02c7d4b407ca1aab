#!/usr/bin/env python3
"""A new closure that starts now blocks the diversion of an exit if its plan also withdraws an unrelated flight.

Promise: docs/flights.md#leaving-a-freeze (a later closure over what the target reserves now does not bind the plan).
Control: the closure has no `replaces`.
"""

import time

from local_cluster import IS_CONTROL, Cluster, create_window, derive_cell, format_time, run_reproduction


def reproduce_bug():
    with Cluster(14700, region_count=1, is_secure=False) as cluster:
        origin, neighbor, target = [derive_cell(d9=index) for index in range(3)]
        if time.time() % 60 > 50:
            time.sleep(11)
        now = int(time.time())

        def create_plan(*legs):
            reservations = [
                {"cells": [cell], "layers": [1]} | create_window(now + start, now + end) for cell, start, end in legs
            ]
            return {"operator": "acme", "reference": "survey", "reservations": reservations}

        def create_exit(plan_id, *legs):
            position = {"cell": origin, "layer": 1, "time": format_time(now)}
            return create_plan(*legs) | {"replaces": [plan_id], "exit": position}

        def freeze_cells(cells, start, end, replaces=()):
            freeze = {"type": "freeze", "cells": cells} | create_window(now + start, now + end)
            plan = {"operator": "authority", "reference": f"closure {end}", "constraints": [freeze]}
            cluster.submit_plan(plan | {"replaces": list(replaces)})

        plan_id = cluster.submit_plan(create_plan((origin, -120, 300)))
        freeze_cells([origin], -100, 4000)
        other_id = cluster.submit_plan(create_plan((target, 1200, 1500)) | {"operator": "city"})
        plan_id = cluster.submit_plan(create_exit(plan_id, (origin, 0, 5), (neighbor, 2, 200)))
        time.sleep(3)
        freeze_cells([neighbor, target], 3, 3600, [] if IS_CONTROL else [other_id])
        answer = cluster.send_request("/v1/plans", create_exit(plan_id, (neighbor, 3, 100), (target, 30, 200)))[1]
        return "the diversion is admitted", answer, answer["status"] != "admitted"


run_reproduction(reproduce_bug)
