#!/usr/bin/env python3
"""An exit enters an older freeze if a later closure has the same window and the same cells on the route.

Promise: docs/flights.md#leaving-a-freeze. Control: the later closure ends one minute later.
"""

import time


from local_cluster import IS_CONTROL, Cluster, create_window, derive_cell, format_time, run_reproduction


def reproduce_bug():
    with Cluster(14700, region_count=1, is_secure=False) as cluster:
        origin, neighbor, target = [derive_cell(d9=index) for index in range(3)]
        now = int(time.time())

        def create_plan(cells):
            reservation = {"cells": cells, "layers": [1]} | create_window(now - 10, now + 400)
            return {"operator": "acme", "reference": "survey", "reservations": [reservation]}

        def create_exit(plan_id, cells):
            position = {"cell": origin, "layer": 1, "time": format_time(now - 10)}
            return create_plan(cells) | {"replaces": [plan_id], "exit": position}

        def freeze_cells(reference, cells, end_seconds):
            freeze = {"type": "freeze", "cells": cells} | create_window(now - 300, end_seconds)
            return cluster.submit_plan({"operator": "authority", "reference": reference, "constraints": [freeze]})

        plan_id = cluster.submit_plan(create_plan([origin]))
        freeze_cells("origin", [origin], now + 7200)
        freeze_cells("older", [target], now + 3600)
        plan_id = cluster.submit_plan(create_exit(plan_id, [origin, neighbor]))
        cluster.submit_plan(create_exit(plan_id, [target]) | {"reference": "probe"}, "excluded")
        freeze_cells("later", [neighbor, target], now + 3600 + 60 * IS_CONTROL)
        status = cluster.send_request("/v1/plans", create_exit(plan_id, [target]))[1]["status"]
        return "excluded", status, status != "excluded"


run_reproduction(reproduce_bug)
