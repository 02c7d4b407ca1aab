#!/usr/bin/env python3
"""A forced recovery of both shards drops a crossing plan that a survivor has applied, and reverses later verdicts.

Shard 0's survivor misses the plans. Shard 1's survivor has all in its log, and gets SIGKILL before its next checkpoint.
With --control it gets SIGTERM, and so writes that checkpoint. The harness is that of lab/known-bugs/rules.
"""

import signal
import time

from local_cluster import run_scenario
from recovery_cluster import START_SECONDS, RecoveryCluster
from shard_outage import create_flight, list_cells_by_shard

STALE_SURVIVOR, CURRENT_SURVIVOR, LOST_NODES = 0, 1, [2, 3, 4, 5]


def check_verdicts(is_control):
    with RecoveryCluster(shard_count=2) as cluster:
        cells = list_cells_by_shard(cluster)
        time.sleep(1)
        cluster.stop_nodes([STALE_SURVIVOR])
        cluster.submit_plan(create_flight("warm-up", [cells[1][2], cells[0][2]], START_SECONDS), node=3)
        cell_lists = {"crossing": [cells[1][0], cells[0][0]], "rival": cells[1][:2], "local": cells[1][1:2]}
        verdicts = {
            name: cluster.submit_plan(create_flight(name, plan_cells, START_SECONDS, units=4), None, CURRENT_SURVIVOR)
            for name, plan_cells in cell_lists.items()
        }
        expected = {name: cluster.read_status(verdict, CURRENT_SURVIVOR) for name, verdict in verdicts.items()}
        cluster.stop_nodes(LOST_NODES)
        cluster.stop_nodes([CURRENT_SURVIVOR], signal.SIGTERM if is_control else signal.SIGKILL)
        cluster.erase_data(LOST_NODES)
        try:
            cluster.force_recovery([STALE_SURVIVOR, CURRENT_SURVIVOR], LOST_NODES)
        except RuntimeError as error:
            if "diverged: digest" not in str(error):
                raise
            return expected, "a replica has other verdicts than its peers, and has stopped", True
        actual = {name: cluster.read_status(verdict, CURRENT_SURVIVOR) for name, verdict in verdicts.items()}
        return expected, actual, actual != expected


run_scenario(check_verdicts)
