#!/usr/bin/env python3
"""A change with --partitions that release 0.2.0 ($SKYWAY_BASE) began is refused as "another change" after the upgrade.

With --control the current release begins it.
"""

import os
import signal
import time

from local_cluster import LAUNCHER, run_scenario
from recovery_cluster import RecoveryCluster


def check_repeated_change(is_control):
    with RecoveryCluster(launcher=LAUNCHER if is_control else os.environ["SKYWAY_BASE"]) as cluster:
        process = cluster.start_layout_change("--partitions=2")
        while "starting the new" not in (cluster.directory / "change.log").read_text() and process.poll() is None:
            time.sleep(0.01)
        cluster.stop_nodes(["change"])
        cluster.stop_nodes(None, signal.SIGTERM)
        cluster.launcher = LAUNCHER
        cluster.start_nodes()
        result = cluster.run_command("layout", "change", "--cluster=cluster", "--partitions=2")
        return "exit 0", f"exit {result.returncode} {result.stderr}", "another change" in result.stderr


run_scenario(check_repeated_change)
