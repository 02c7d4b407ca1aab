#!/usr/bin/env python3
"""A node that answered /v1/cluster before a restored cluster's first start keeps reporting the short lost range.

Backups inherit that range, so the next restore accepts the session of a lost plan.
--control does not read /v1/cluster before the first start. The harness is that of lab/known-bugs/backup. Needs libfaketime.
"""

import time

from maintenance_harness import IS_CONTROL, Cluster, create_flight, derive_cell, require, run_script


def restore_backup(cluster, name, clock_offset_seconds):
    cluster.stop_nodes()
    cluster.clock_offset_seconds = clock_offset_seconds
    backup = cluster.directory / f"{name}.backup"
    cluster.run_on_cluster("restore", "--backup", backup, *cluster.list_successor_options(name))
    cluster.clock_offset_seconds = 0
    cluster.use_successor(name)


def check_lost_range():
    with Cluster(14100) as cluster:
        cluster.initialize_cluster()
        cluster.start_nodes()
        cluster.run_on_cluster("backup", "--output", cluster.directory / "first.backup")
        session = cluster.submit_plan(create_flight("lost", [derive_cell()], cluster.get_time() + 3600))["session"]
        restore_backup(cluster, "first", -120)
        *early_names, late_name = cluster.list_names()
        cluster.start_nodes(early_names, waits=False)
        deadline = time.monotonic() + 60
        for name in early_names:
            while cluster.send_request("/v1/live" if IS_CONTROL else "/v1/cluster", node=name)[0] != 200:
                require(time.monotonic() < deadline, f"{name} does not answer within 60 s")
                time.sleep(0.2)
        cluster.start_nodes([late_name])
        cluster.wait_until_healthy()
        answer = cluster.send_request("/v1/state", session=session)
        require("history_lost" in str(answer), f"the first restored cluster answers {answer}")
        for name in cluster.list_names():
            print(name, cluster.send_request("/v1/cluster", node=name)[1]["lost_ranges"], "session", session)
        cluster.run_on_cluster("backup", "--output", cluster.directory / "second.backup")
        restore_backup(cluster, "second", 0)
        cluster.start_nodes()
        status, answer = cluster.send_request("/v1/state", session=session)
        return "503 history_lost", f"{status} {answer}", status == 200


run_script(check_lost_range)
