#!/usr/bin/env python3
"""The documented forced recovery of both shards never ends: the survivors want the option on the empty nodes too.

With --control the empty nodes get --force-recovery as well, against docs/operations.md.
The harness is that of lab/known-bugs/rules.
"""

import time

from local_cluster import run_scenario
from recovery_cluster import START_SECONDS, RecoveryCluster
from shard_outage import create_flight, list_cells_by_shard

STALE_SURVIVOR, CURRENT_SURVIVOR, LOST_NODES = 0, 1, [2, 3, 4, 5]
SURVIVORS = [STALE_SURVIVOR, CURRENT_SURVIVOR]


def check_recovery(is_control):
    with RecoveryCluster(shard_count=2) as cluster:
        cells = list_cells_by_shard(cluster)
        time.sleep(1)
        cluster.stop_nodes([STALE_SURVIVOR])
        for index in (2, 0):
            plan = create_flight(f"crossing-{index}", [cells[1][index], cells[0][index]], START_SECONDS)
            cluster.submit_plan(plan, node=CURRENT_SURVIVOR)
        cluster.stop_nodes([*LOST_NODES, CURRENT_SURVIVOR])
        cluster.erase_data(LOST_NODES)
        cluster.start_nodes(SURVIVORS, False, ["--force-recovery"])
        for index in SURVIVORS:
            cluster.poll_path(index, 60, "/v1/live")
        cluster.start_nodes(LOST_NODES, False, ["--force-recovery"] if is_control else [])
        for index in LOST_NODES:
            cluster.poll_path(index, 60, "/v1/live")
        answers = [cluster.poll_path(index, 25) for index in SURVIVORS]
        return "both shards serve", answers, answers[-1][0] != 200


run_scenario(check_recovery)
