#!/usr/bin/env python3
"""A plan that touches a shard which has had no majority for 15 s is stamped anyway, and then blocks the healthy shard's cells.

Promise: E4 (such plans get 503 at once; other shards keep deciding).
Trigger: two of the three nodes of shard 1 are killed. A node of shard 0 that has not used shard 1 for 10 s gets a flight
across both shards, and then a flight in the same cell of shard 0 alone. --control keeps reading a cell of shard 1 through
that node meanwhile, so that the node keeps probing the shard.
Running time: about 50 s.
"""

import time

from local_cluster import LocalCluster, format_time, run_scenario
from shard_outage import SHARD_1_MAJORITY, create_flight, list_cells_by_shard


def submit_flights(is_control):
    start_seconds = time.time() // 60 * 60 + 1800
    with LocalCluster(shard_count=2) as cluster:
        healthy_cell, failed_cell = (cells[0] for cells in list_cells_by_shard(cluster))
        cluster.submit_plan(create_flight("before the outage", [healthy_cell, failed_cell], start_seconds + 600))
        cluster.stop_nodes(SHARD_1_MAJORITY)
        # The earliest reservation decides the home shard.
        crossing = create_flight("crossing", [healthy_cell], start_seconds, units=4)
        crossing["reservations"] += create_flight("", [failed_cell], start_seconds + 60)["reservations"]
        deadline = time.monotonic() + 15
        while time.monotonic() < deadline:
            time.sleep(1)
            if is_control:
                area = {
                    "cells": [failed_cell],
                    "start": format_time(start_seconds),
                    "end": format_time(start_seconds + 60),
                }
                cluster.send_request("POST", "/v1/occupancy", area)
        outcomes = []
        for plan in [crossing, create_flight("local", [healthy_cell], start_seconds)]:
            send_time = time.monotonic()
            status, answer = cluster.send_request("POST", "/v1/plans", plan)
            print(f"{plan['reference']}: {status} after {time.monotonic() - send_time:.1f} s: {answer}")
            outcomes.append(answer.get("status", status))
    return [503, "admitted"], outcomes, outcomes != [503, "admitted"]


run_scenario(submit_flights)
