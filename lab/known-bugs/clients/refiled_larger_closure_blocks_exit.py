#!/usr/bin/env python3
"""An exit cannot pass a later closure that was filed again with a further freeze beside the route.

Promise: docs/flights.md#leaving-a-freeze. Control: no further freeze.
"""

import time
from local_cluster import IS_CONTROL, Cluster, create_window, derive_cell, format_time, run_reproduction


def reproduce_bug():
    with Cluster(14700, region_count=1, is_secure=False) as cluster:
        origin, neighbor, target, north, south = [derive_cell(d9=index) for index in range(5)]
        now = int(time.time())

        def create_plan(cells):
            reservation = {"cells": cells, "layers": [1]} | create_window(now - 10, now + 400)
            return {"operator": "acme", "reference": "survey", "reservations": [reservation]}

        def create_exit(plan_id, cells):
            position = {"cell": origin, "layer": 1, "time": format_time(now - 10)}
            return create_plan(cells) | {"replaces": [plan_id], "exit": position}

        def freeze_areas(reference, areas, end_seconds):
            freezes = [{"type": "freeze", "cells": cells} | create_window(now - 300, end_seconds) for cells in areas]
            return cluster.submit_plan({"operator": "authority", "reference": reference, "constraints": freezes})

        plan_id = cluster.submit_plan(create_plan([origin]))
        freeze_areas("origin", [[origin]], now + 7200)
        plan_id = cluster.submit_plan(create_exit(plan_id, [origin, neighbor]))
        freeze_areas("later", [[neighbor, target]], now + 3600)
        freeze_areas("again", [[neighbor, target]] + ([] if IS_CONTROL else [[north]]), now + 3600)
        status = cluster.send_request("/v1/plans", create_exit(plan_id, [neighbor, target]))[1]["status"]
        return "admitted", status, status != "admitted"


run_reproduction(reproduce_bug)
