#!/usr/bin/env python3
"""Shards are switched to a restored cluster one by one, and a plan of an old shard is lost without history_lost.

The clock of one restored node is 2 minutes ahead, which must not make new sessions lost. Needs libfaketime.
"""

import time

from maintenance_harness import Cluster, create_flight, derive_cell, run_script


def check_sessions():
    with Cluster(14700, shard_count=2) as cluster:
        cluster.initialize_cluster()
        cluster.start_nodes()
        cells = [derive_cell(d2=index // 7, d3=index % 7) for index in range(49)]
        cell = cells[cluster.send_request("/v1/routing", {"cells": cells})[1]["shards"].index(1)]
        first_names, last_names = cluster.list_names()[0::2], cluster.list_names()[1::2]
        backup = cluster.directory / "backup"
        cluster.run_on_cluster("backup", "--output", backup)
        cluster.run_on_cluster("restore", "--backup", backup, *cluster.list_successor_options("restored"))
        cluster.stop_nodes(first_names)
        cluster.use_successor("restored")
        cluster.start_nodes(first_names[1:], waits=False)
        cluster.clock_offset_seconds = 120
        cluster.start_nodes(first_names[:1], waits=False)
        cluster.clock_offset_seconds = 0
        time.sleep(8)
        flight = create_flight("lost", [cell], cluster.get_time() + 3600)
        lost_session = cluster.submit_plan(flight, "admitted", node=last_names[0])["session"]
        cluster.stop_nodes(last_names)
        cluster.start_nodes(last_names)
        cluster.wait_until_healthy()
        new_session = cluster.submit_plan(flight, "admitted", node=last_names[0])["session"]
        time.sleep(3)
        statuses = [
            [cluster.send_request("/v1/cluster", node=name, session=session)[0] for name in cluster.list_names()]
            for session in (lost_session, new_session)
        ]
        expected = [[503] * 6, [200] * 6]
        return expected, statuses, statuses != expected


run_script(check_sessions)
