#!/usr/bin/env python3
"""A node that a layout change added answers 503 before it serves, after a restart with an empty disk.

Trigger: its cluster directory is the one that it was given during the change. With --control it is the current one.
"""

import shutil

from layout_cluster import IS_CONTROL, Cluster, require_success, run_reproduction, wait_until

NODE = "c-0"


def run_scenario():
    with Cluster("a") as cluster:
        cluster.start_cluster()
        command = cluster.start_layout_change("abc")
        given_files = shutil.copytree(cluster.cluster_directory, cluster.directory / "given")
        require_success(command)
        cluster.wait_until_healthy("a-0", "b-0", NODE)
        cluster.stop_nodes(NODE)
        cluster.erase_disk(NODE)
        if not IS_CONTROL:
            shutil.rmtree(cluster.directory / f"cluster-{NODE}")
            given_files.rename(cluster.directory / f"cluster-{NODE}")
        cluster.start_nodes(NODE)
        status = wait_until(lambda: cluster.send_request(NODE, "/v1/state")[0], 90, "the API is open", 0.01)
        return "the first answer is 200", status, status != 200


run_reproduction(run_scenario)
