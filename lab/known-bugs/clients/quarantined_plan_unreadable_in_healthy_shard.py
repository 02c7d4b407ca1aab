#!/usr/bin/env python3
"""While another shard is down, a quarantined plan of the healthy shard can neither be read by id nor reviewed.

Promise: E4 (only plans that depend on a deferred attempt wait), C6, F11.
Trigger: shard 1 loses its majority while one unrelated plan across shards is in flight.
Control: no plan across shards is in flight.
Running time: about 35 s.
"""

import time

from local_cluster import IS_CONTROL, Cluster, create_flight, derive_cell, get_slot_start, require, run_reproduction
from quarantine_setup import AIRSPACE, CORRIDORS, create_quarantined_plan


def find_crossing_cells(cluster, home_shard):
    """Returns one cell of each shard. The lower one, which determines a plan's home, is in home_shard."""
    cells = sorted(derive_cell(d1=first, d2=second) for first in range(7) for second in range(7))
    shards = cluster.send_request("/v1/routing", {"cells": cells})[1]["shards"]
    home_index = shards.index(home_shard)
    return [cells[home_index], cells[shards.index(1 - home_shard, home_index)]]


def reproduce():
    with Cluster(10800, airspace=AIRSPACE, shard_count=2, is_secure=False) as cluster:
        start = get_slot_start(86400)
        shard = cluster.send_request("/v1/routing", {"cells": CORRIDORS[0]["cells"]})[1]["shards"][0]
        node, cells = f"region0-{shard}", find_crossing_cells(cluster, shard)
        plan_id = cluster.submit_plan(create_quarantined_plan("city"), "quarantined")
        cluster.kill_process(f"region1-{1 - shard}")
        cluster.kill_process(f"region2-{1 - shard}")
        if not IS_CONTROL:
            flight = create_flight("acme", "tomorrow", start, start + 60, cells)
            status, _ = cluster.send_request("/v1/plans?wait_ms=0", flight, node=node)
            require(status in (202, 504), f"the plan across shards got {status}, so it is not deferred")
        time.sleep(5)
        answers = [
            cluster.send_request(f"/v1/plans/{plan_id}", node=node),
            cluster.send_request(f"/v1/plans/{plan_id}?consistency=local", node=node),
            cluster.send_request(f"/v1/plans/{plan_id}/review", {"action": "dismiss"}, node=node),
        ]
        statuses = [status for status, _ in answers]
        return (
            "the read, the local read and the dismissal get 200",
            f"{statuses} {answers[-1][1]}",
            statuses != [200] * 3,
        )


run_reproduction(reproduce)
