#!/usr/bin/env python3
"""After one region grew to three, the first node, with no data and the files of `init`, serves while the others are paused.

With --control it keeps its cluster directory.
"""

import shutil
import signal

from layout_cluster import IS_CONTROL, Cluster, run_reproduction, wait_until


def run_scenario():
    with Cluster("a") as cluster:
        cluster.start_cluster()
        files = cluster.directory / "cluster-a-0"
        original_files = shutil.copytree(files, cluster.directory / "original")
        cluster.change_layout("abc")
        cluster.stop_nodes("a-0")
        cluster.erase_disk("a-0")
        if not IS_CONTROL:
            shutil.rmtree(files)
            original_files.rename(files)
        cluster.signal_nodes(signal.SIGSTOP, "b-0", "c-0")
        cluster.start_nodes("a-0")
        is_healthy = wait_until(lambda: cluster.is_healthy("a-0"), 30)
        return "a-0 waits", f"healthy: {is_healthy}", is_healthy


run_reproduction(run_scenario)
