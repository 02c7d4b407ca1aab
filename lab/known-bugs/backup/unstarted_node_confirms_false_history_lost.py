#!/usr/bin/env python3
"""A restored shard answers history_lost to a valid session once a node that missed the other shard's start answers.

Two nodes of shard 0 are bootstrapped, admit a plan and crash. Its third node and shard 1 are launched afterwards.
Promise: J9, docs/maintenance.md#restore. Control: the third node stays down. The harness is that of lab/known-bugs/backup.
"""

import signal
import time

from maintenance_harness import IS_CONTROL, Cluster, create_flight, derive_cell, require, run_script


def bootstrap_nodes(cluster, names):
    cluster.start_nodes(names, waits=False)
    deadline = time.monotonic() + 60
    while any(cluster.send_request("/v1/live", node=name)[0] != 200 for name in cluster.processes):
        require(time.monotonic() < deadline, f"{names} do not answer within 60 s")
        time.sleep(0.2)
    time.sleep(3)
    command = cluster.start_command("cluster", "bootstrap", "--cluster", cluster.cluster_directory)
    try:
        cluster.wait_until_healthy(names, 50)
    finally:
        command.kill()
        print(command.communicate()[0])


def check_session():
    with Cluster(10200, shard_count=2) as cluster:
        cluster.initialize_cluster()
        cluster.start_nodes()
        cells = [derive_cell(d2=index // 7, d3=index % 7) for index in range(49)]
        cell = cells[cluster.send_request("/v1/routing", {"cells": cells})[1]["shards"].index(0)]
        backup = cluster.directory / "backup"
        cluster.run_on_cluster("backup", "--output", backup)
        cluster.stop_nodes()
        cluster.run_on_cluster("restore", "--backup", backup, *cluster.list_successor_options("restored"))
        cluster.use_successor("restored")
        bootstrap_nodes(cluster, ["r0-0", "r1-0"])
        session = cluster.submit_plan(create_flight("new", [cell], cluster.get_time() + 3600), "admitted")["session"]
        cluster.stop_nodes(["r0-0", "r1-0"], signal.SIGKILL)
        bootstrap_nodes(cluster, ["r0-1", "r1-1", "r2-1"])
        if not IS_CONTROL:
            cluster.start_nodes(["r2-0"], waits=False)
        time.sleep(15)
        answer = cluster.send_request("/v1/cluster", node="r0-1", session=session)
        cluster.start_nodes(["r0-0", "r1-0"], waits=False)
        time.sleep(15)
        later_status, _ = cluster.send_request("/v1/cluster", node="r0-1", session=session)
        actual = f"{str(answer)[:250]}; after the restart of shard 0: {later_status}"
        return "no history_lost", actual, "history_lost" in str(answer)


run_script(check_session)
