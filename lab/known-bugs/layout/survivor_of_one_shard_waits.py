#!/usr/bin/env python3
"""A shard's forced recovery waits if its only survivor missed a layout change that another shard still has.

With --control there is no layout change.
"""

import signal

from layout_cluster import CELL, IS_CONTROL, Cluster, create_flight, get_future_slot_start, run_reproduction, wait_until


def run_scenario():
    with Cluster("abc", shard_count=2) as cluster:
        cluster.start_cluster()
        start_seconds = get_future_slot_start()
        shard = cluster.send_request("a-0", "/v1/routing", {"cells": [CELL]})[1]["shards"][0]
        survivor, *lost_names = [f"{region}-{shard}" for region in "abc"]
        cluster.submit_admitted_plan(survivor, create_flight("first", start_seconds, units=4))
        cluster.stop_nodes(survivor, signal_number=signal.SIGTERM)
        if not IS_CONTROL:
            cluster.run_checked_command("layout", "change", "--partitions=2")
        cluster.stop_nodes(*lost_names)
        for name in lost_names:
            cluster.erase_disk(name)
        cluster.start_nodes(*lost_names)
        cluster.node_options = ["--force-recovery"]
        cluster.start_nodes(survivor)
        wait_until(lambda: cluster.send_request(survivor, "/v1/live")[0], 90, f"{survivor} answers")
        wait_until(lambda: cluster.is_healthy(survivor), 30)
        _, answer = cluster.send_request(survivor, "/v1/plans", create_flight("rival", start_seconds, units=4))
        has_data = (cluster.directory / f"data-{survivor}/state").exists()
        actual = f"{answer}; {cluster.send_request(survivor, '/v1/health')}; the old data exists: {has_data}"
        return "the rival is excluded", actual, answer.get("status") != "excluded"


run_reproduction(run_scenario)
