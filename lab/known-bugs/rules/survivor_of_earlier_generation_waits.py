#!/usr/bin/env python3
"""A forced recovery never resumes if its only survivor missed a layout change. With --control there is none."""

import signal
import sys

from local_cluster import run_scenario
from recovery_cluster import RecoveryCluster, create_full_flight

FORCE_OPTIONS = ["--force-recovery"]


def check_survivor(is_control):
    with RecoveryCluster() as cluster:
        cluster.submit_plan(create_full_flight("first", 0))
        cluster.stop_nodes([0], signal.SIGTERM)
        if not is_control:
            cluster.start_layout_change("--partitions=2")
            cluster.finish_layout_change()
        cluster.stop_nodes()
        cluster.erase_data([1, 2])
        cluster.start_nodes([0], False, FORCE_OPTIONS)
        cluster.poll_path(0, 60, "/v1/live")
        cluster.start_nodes([1, 2], False, FORCE_OPTIONS if "--all-forced" in sys.argv else [])
        health = cluster.poll_path(0, 35)
        return "the survivor serves", health, health[0] != 200


run_scenario(check_survivor)
