#!/usr/bin/env python3
"""Nodes are switched to a restored cluster one by one, and a plan of the old majority is lost without history_lost.

--control submits the plan before the first switch. The harness is that of lab/known-bugs/backup.
"""

import time

from maintenance_harness import IS_CONTROL, Cluster, create_flight, derive_cell, require, run_script


def check_lost_session():
    with Cluster(14800) as cluster:
        cluster.initialize_cluster()
        cluster.start_nodes()
        first_name, *other_names = cluster.list_names()
        backup = cluster.directory / "backup"
        cluster.run_on_cluster("backup", "--output", backup)
        cluster.run_on_cluster("restore", "--backup", backup, *cluster.list_successor_options("restored"))
        flight = create_flight("lost", [derive_cell()], cluster.get_time() + 3600)
        if IS_CONTROL:
            verdict = cluster.submit_plan(flight, "admitted", node=other_names[0])
        cluster.stop_nodes([first_name])
        cluster.use_successor("restored")
        cluster.start_nodes([first_name], waits=False)
        deadline = time.monotonic() + 60
        while cluster.send_request("/v1/live", node=first_name)[0] != 200:
            require(time.monotonic() < deadline, f"{first_name} does not answer within 60 s")
            time.sleep(0.2)
        if not IS_CONTROL:
            verdict = cluster.submit_plan(flight, "admitted", node=other_names[0])
        cluster.stop_nodes(other_names)
        cluster.start_nodes(other_names)
        cluster.wait_until_healthy()
        time.sleep(3)
        require(cluster.send_request(f"/v1/plans/{verdict['id']}?consistency=latest")[0] == 404, "the plan is not lost")
        statuses = [
            cluster.send_request("/v1/state", node=name, session=verdict["session"])[0] for name in cluster.list_names()
        ]
        return "503 history_lost from every node", statuses, 200 in statuses


run_script(check_lost_session)
