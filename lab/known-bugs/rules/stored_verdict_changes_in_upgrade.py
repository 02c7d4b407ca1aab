#!/usr/bin/env python3
"""A3, J14: the nodes that replay a long search after the upgrade quarantine a plan whose admission a peer has stored.

Needs SKYWAY_OLD. --control lets every node store the verdict.
"""

import os
import signal
import time

from local_cluster import LAUNCHER, LocalCluster, run_scenario
from long_formula import AIRSPACE, create_formula


def upgrade_nodes(is_control):
    with LocalCluster(AIRSPACE, launcher=os.environ["SKYWAY_OLD"]) as cluster:
        plan = create_formula(6, int(time.time()) // 60 * 60 + 3600)
        old_status = cluster.submit_plan(plan, None)["status"]
        if not is_control:
            # These two stop before their checkpoints.
            cluster.stop_nodes([1, 2])
        time.sleep(12 if is_control else 6)
        cluster.stop_nodes(signal_number=signal.SIGTERM)
        cluster.launcher = LAUNCHER
        cluster.start_nodes()
        new_statuses = [cluster.submit_plan(plan, None, node)["status"] for node in (1, 2)]
    return old_status, new_statuses, new_statuses != [old_status] * 2


run_scenario(upgrade_nodes)
