#!/usr/bin/env python3
"""A3, J14: a verdict for which 0.1.0 searched long becomes a quarantine if the upgraded node replays the plan.

Needs SKYWAY_OLD. --control waits for a checkpoint before the stop.
"""

import os
import time

from local_cluster import LAUNCHER, LocalCluster, run_scenario
from long_formula import AIRSPACE, create_formula


def upgrade_node(is_control):
    with LocalCluster(AIRSPACE, region_count=1, launcher=os.environ["SKYWAY_OLD"]) as cluster:
        plan = create_formula(int(os.environ.get("SEED", "6")), int(time.time()) // 60 * 60 + 3600)
        old_status = cluster.submit_plan(plan, None)["status"]
        time.sleep(12 if is_control else 0)
        cluster.stop_nodes()
        cluster.launcher = LAUNCHER
        cluster.start_nodes()
        new_status = cluster.submit_plan(plan, None)["status"]
    return old_status, new_status, old_status != new_status


run_scenario(upgrade_node)
