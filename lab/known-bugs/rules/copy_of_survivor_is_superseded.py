#!/usr/bin/env python3
"""A rebuilt node that copied only the survivor's log counts as superseded if it starts after the forced recovery.

Trigger: the empty nodes ran beside the survivor before --force-recovery. With --control they did not.
Harness: lab/known-bugs/rules. Release 0.2.0 needs --all-forced.
"""

import signal
import time

from local_cluster import run_scenario
from recovery_cluster import RecoveryCluster, create_full_flight


def check_rebuilt_node(is_control):
    with RecoveryCluster() as cluster:
        first = cluster.submit_plan(create_full_flight("first", 0))
        cluster.stop_nodes()
        cluster.erase_data([1, 2])
        if not is_control:
            cluster.start_nodes(waits_for_health=False)
            for index in range(3):
                cluster.poll_path(index, 60, "/v1/live")
            time.sleep(8)
            cluster.stop_nodes(signal_number=signal.SIGTERM)
        cluster.force_recovery([0], [1])
        cluster.start_nodes([2], False)
        cluster.poll_path(2, 60, "/v1/live")
        health = cluster.poll_path(2, 12)
        return "node 2 joins", f"{health}; plan at node 0: {cluster.read_status(first, 0)}", health[0] != 200


run_scenario(check_rebuilt_node)
