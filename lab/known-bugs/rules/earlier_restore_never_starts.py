#!/usr/bin/env python3
"""A cluster that release 0.1.0 ($SKYWAY_OLD) restored, but never started, counts as corrupt.

With --control the current release restores the same backup.
"""

import os
import shutil

from local_cluster import LAUNCHER, run_scenario
from recovery_cluster import RecoveryCluster, create_full_flight


def check_first_start(is_control):
    with RecoveryCluster(region_count=1, launcher=os.environ["SKYWAY_OLD"]) as cluster:
        cluster.submit_plan(create_full_flight("first", 0))
        cluster.run_command("backup", "--cluster=cluster", "--output=backup").check_returncode()
        cluster.stop_nodes()
        cluster.launcher = LAUNCHER if is_control else cluster.launcher
        cluster.erase_data([0])
        shutil.rmtree(cluster.get_cluster_directory(0))
        cluster.run_command(
            "restore",
            "--backup=backup",
            "--cluster=cluster",
            f"--output={cluster.get_cluster_directory(0)}",
            "--output-data-root=restored",
        ).check_returncode()
        (cluster.directory / "restored" / cluster.nodes[0]["name"]).rename(cluster.get_data_directory(0))
        cluster.launcher = LAUNCHER
        cluster.start_nodes([0], False)
        health = cluster.poll_path(0, 25)
        return "the node serves", health, health[0] != 200


run_scenario(check_first_start)
