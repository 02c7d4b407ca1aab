#!/usr/bin/env python3
"""With 3 shards, `submit --preempt` fails although an unstarted flight in two healthy shards could be replaced.

The newest flight crosses into the failed shard, and the older one into a healthy shard.
Promise: E4. Control: the older flight lies in the emergency's shard only. The harness is that of lab/known-bugs/clients.
"""

import time

from local_cluster import IS_CONTROL, Cluster, create_flight, derive_cell, get_slot_start, run_reproduction


def reproduce():
    with Cluster(10800, region_count=1, shard_count=3, is_secure=False) as cluster:
        cells = [derive_cell(d2=index // 7, d3=index % 7) for index in range(49)]
        shards = cluster.send_request("/v1/routing", {"cells": cells})[1]["shards"]
        own_cell, healthy_cell, failed_cell = (cells[shards.index(shard)] for shard in range(3))
        time.sleep(5)  # The links between shards may open after the nodes are healthy.
        start = get_slot_start(1800)
        older_cells = [own_cell] if IS_CONTROL else [own_cell, healthy_cell]
        cluster.submit_plan(create_flight("acme", "older", start, start + 60, older_cells, units=2))
        cluster.submit_plan(create_flight("acme", "newer", start, start + 60, [own_cell, failed_cell], units=2))
        cluster.kill_process("region0-2")
        time.sleep(3)
        emergency = cluster.write_json(
            create_flight("authority", "medevac", start, start + 60, [own_cell], emergency=True)
        )
        result = cluster.run_command("authority", "submit", "--preempt", "--timeout-s=15", emergency)
        return "the emergency is admitted", f"exit code {result.exit_code}", result.exit_code != 0


run_reproduction(reproduce)
