#!/usr/bin/env python3
"""A restored shard that first starts while an earlier shard is down answers history_lost to that shard's sessions.

With --control the earlier shard keeps running. The harness is that of lab/known-bugs/backup.
"""

import signal
import time

from maintenance_harness import IS_CONTROL, Cluster, create_flight, derive_cell, require, run_script


def bootstrap_node(cluster, name):
    cluster.start_nodes([name], waits=False)
    deadline = time.monotonic() + 60
    while cluster.send_request("/v1/live", node=name)[0] != 200:
        require(time.monotonic() < deadline, f"{name} does not answer within 60 s")
        time.sleep(0.2)
    command = cluster.start_command("cluster", "bootstrap", "--cluster", cluster.cluster_directory)
    cluster.wait_until_healthy([name])
    command.kill()
    command.communicate()


def check_session():
    with Cluster(14900, region_count=1, shard_count=2) as cluster:
        cluster.initialize_cluster()
        cluster.start_nodes()
        cells = [derive_cell(d2=index // 7, d3=index % 7) for index in range(49)]
        cell = cells[cluster.send_request("/v1/routing", {"cells": cells})[1]["shards"].index(0)]
        backup = cluster.directory / "backup"
        cluster.run_on_cluster("backup", "--output", backup)
        cluster.stop_nodes()
        cluster.run_on_cluster("restore", "--backup", backup, *cluster.list_successor_options("restored"))
        cluster.use_successor("restored")
        bootstrap_node(cluster, "r0-0")
        session = cluster.submit_plan(create_flight("new", [cell], cluster.get_time() + 3600), "admitted")["session"]
        if not IS_CONTROL:
            cluster.stop_nodes(["r0-0"], signal.SIGKILL)
        bootstrap_node(cluster, "r0-1")
        time.sleep(25)  # RestoredStart polls its peers for 20 s.
        answer = cluster.send_request("/v1/cluster", node="r0-1", session=session)
        if not IS_CONTROL:
            cluster.start_nodes(["r0-0"])
        time.sleep(3)
        later_status, later_answer = cluster.send_request("/v1/cluster", node="r0-1", session=session)
        return (
            "no history_lost; with both shards: 200",
            f"{str(answer)[:200]}; with both shards: {later_status} {later_answer.get('error')}",
            "history_lost" in str(answer) or later_status != 200,
        )


run_script(check_session)
