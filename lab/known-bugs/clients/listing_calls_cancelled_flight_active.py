#!/usr/bin/env python3
"""Behind a deferred attempt, a default inquiry calls a flight active that was cancelled over 10 s ago.

Promise: C5. Trigger: one shard loses its majority while a plan across shards is in flight.
Control: no plan across shards is in flight. Running time: about 45 s.
"""

import time

from local_cluster import IS_CONTROL, Cluster, create_flight, derive_cell, get_slot_start, require, run_reproduction


def reproduce():
    with Cluster(10800, shard_count=2, is_secure=False) as cluster:
        start = get_slot_start(86400)
        cells = sorted(derive_cell(d1=first, d2=second) for first in range(7) for second in range(7))
        shards = cluster.send_request("/v1/routing", {"cells": cells})[1]["shards"]
        crossing = [cells[shards.index(0)], cells[shards.index(1, shards.index(0))]]
        flight = create_flight("acme", "delivery", start + 600, start + 660, crossing[:1])
        flight_id = cluster.submit_plan(flight, "admitted")
        cluster.kill_process("region1-1")
        cluster.kill_process("region2-1")
        if not IS_CONTROL:
            plan = create_flight("acme", "crossing", start, start + 60, crossing)
            status, _ = cluster.send_request("/v1/plans?wait_ms=0", plan)
            require(status in (202, 504), f"the plan across shards got {status}, so it is not deferred")
        time.sleep(3)
        cluster.submit_plan({"operator": "acme", "reference": "cancel", "replaces": [flight_id]}, "admitted")
        time.sleep(15)
        area = {name: flight["reservations"][0][name] for name in ("cells", "start", "end")}
        status, answer = cluster.send_request("/v1/inquiry", area)
        active = [plan["active"] for plan in answer.get("plans", [])]
        return "503, or active is false", f"{status}, active is {active}", any(active)


run_reproduction(reproduce)
