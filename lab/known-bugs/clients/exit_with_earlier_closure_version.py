#!/usr/bin/env python3
"""An exit is diverted through a backdated closure over the aircraft, which amends a closure in another shard.

Promise: docs/flights.md#leaving-a-freeze. While that shard is down, only a new diversion is refused, and none is excluded.
With --enlarged, the closure's first version predates the exit, and no shard is down. Control: it is filed after the exit.
"""

import itertools
import sys
import time

from local_cluster import IS_CONTROL, Cluster, create_window, derive_cell, format_time, run_reproduction

IS_ENLARGED = "--enlarged" in sys.argv


def reproduce_bug():
    with Cluster(24560, region_count=1, shard_count=2, is_secure=False) as cluster:
        origin, neighbor, target = [derive_cell(d9=index) for index in range(3)]
        cells = [origin] + [derive_cell(d1=d1, d2=d2, d3=d3) for d1, d2, d3 in itertools.product(range(2, 7), repeat=3)]
        shards = cluster.send_request("/v1/routing", {"cells": cells})[1]["shards"]
        remote_cell = cells[shards.index(1 - shards[0])]
        local_node, remote_node = f"region0-{shards[0]}", f"region0-{1 - shards[0]}"
        now = int(time.time())

        def create_plan(cells):
            reservation = {"cells": cells, "layers": [1]} | create_window(now - 10, now + 400)
            return {"operator": "acme", "reference": "survey", "reservations": [reservation]}

        def create_exit(plan_id, cells):
            position = {"cell": origin, "layer": 1, "time": format_time(now - 10)}
            return create_plan(cells) | {"replaces": [plan_id], "exit": position}

        def freeze_cells(cells, target_ids):
            freeze = {"type": "freeze", "cells": cells} | create_window(now - 300, now + 3600)
            plan = {"operator": "authority", "reference": "fire", "constraints": [freeze], "replaces": target_ids}
            return cluster.submit_plan(plan)

        def submit_locally(plan):
            status, answer = cluster.send_request("/v1/plans", plan, node=local_node)
            return answer.get("status", status), answer.get("id")

        plan_id = cluster.submit_plan(create_plan([origin]))
        if IS_ENLARGED and not IS_CONTROL:
            freeze_cells([remote_cell], [])
        plan_id = cluster.submit_plan(create_exit(plan_id, [origin, neighbor]))
        freeze_cells([neighbor, target] + [remote_cell] * IS_ENLARGED, [freeze_cells([remote_cell], [])])
        if IS_ENLARGED:
            status, _ = submit_locally(create_exit(plan_id, [neighbor, target]))
            return "admitted", status, status != "admitted"

        cluster.kill_process(remote_node)
        time.sleep(3)
        amendment_status, plan_id = submit_locally(create_exit(plan_id, [neighbor]))
        diversion = create_exit(plan_id, [neighbor, target])
        statuses = [amendment_status, submit_locally(diversion)[0]]
        cluster.start_node(remote_node)
        cluster.wait_until_healthy()
        time.sleep(3)
        statuses.append(submit_locally(diversion)[0])
        cluster.kill_process(remote_node)
        time.sleep(3)
        statuses.append(submit_locally(diversion)[0])
        expected = ["admitted", 503, "admitted", "admitted"]
        return expected, statuses, statuses != expected


run_reproduction(reproduce_bug)
