#!/usr/bin/env python3
"""An exit enters an older freeze if that freeze's plan has the same union of cells as a later closure.

Promise: docs/flights.md#leaving-a-freeze. The older plan's second freeze is in layer 3, or with --tomorrow one day later.
Control: the second freeze is a separate plan.
"""

import sys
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

        def create_freeze(cells, start_seconds=now - 300, end_seconds=now + 3600):
            return {"type": "freeze", "cells": cells} | create_window(start_seconds, end_seconds)

        def submit_closure(reference, freezes):
            return cluster.submit_plan({"operator": "authority", "reference": reference, "constraints": freezes})

        plan_id = cluster.submit_plan(create_plan([origin]))
        submit_closure("origin", [create_freeze([origin], end_seconds=now + 7200)])
        if "--tomorrow" in sys.argv:
            second_freeze = create_freeze([neighbor], now + 86400, now + 90000)
        else:
            second_freeze = create_freeze([neighbor]) | {"layers": [3]}
        if IS_CONTROL:
            submit_closure("older", [create_freeze([target])])
            submit_closure("second", [second_freeze])
        else:
            submit_closure("older", [create_freeze([target]), second_freeze])
        plan_id = cluster.submit_plan(create_exit(plan_id, [origin, neighbor]))
        cluster.submit_plan(create_exit(plan_id, [target]) | {"reference": "probe"}, "excluded")
        submit_closure("later", [create_freeze([neighbor, target])])
        status = cluster.send_request("/v1/plans", create_exit(plan_id, [target]))[1]["status"]
        return "excluded", status, status != "excluded"


run_reproduction(reproduce_bug)
