#!/usr/bin/env python3
"""While one attempt is deferred, `close-area --withdraw` fails in an unrelated area of the healthy shard, and withdraws nothing.

Promises: E4 (only plans that depend on a deferred attempt wait), F9, G15 and B12 (400, not 503).
Trigger: shard 1 loses its majority while a flight across both shards is in progress. In another cell of shard 0, one
flight starts during the outage, and 3 have not started. --control has the same outage without the crossing flight.
Running time: about 45 s.
"""

import signal
import time

from local_cluster import LocalCluster, run_scenario
from shard_outage import SHARD_1_MAJORITY, create_flight, list_cells_by_shard


def close_area(is_control):
    with LocalCluster(shard_count=2) as cluster:
        healthy_cells, failed_cells = list_cells_by_shard(cluster)
        start_seconds = int(time.time()) + 1800
        waiting_ids = [
            cluster.submit_plan(create_flight(f"waiting {index}", healthy_cells[1:2], start_seconds))["id"]
            for index in range(3)
        ]
        crossing = create_flight("crossing", healthy_cells[:1], start_seconds)
        crossing["reservations"] += create_flight("", failed_cells[:1], start_seconds + 60)["reservations"]
        for index in SHARD_1_MAJORITY:
            cluster.processes[index].send_signal(signal.SIGSTOP)
        if not is_control:
            print("crossing:", cluster.send_request("POST", "/v1/plans?wait_ms=1000", crossing))
        cluster.stop_nodes(SHARD_1_MAJORITY)
        started = cluster.submit_plan(create_flight("started", healthy_cells[1:2], int(time.time()) + 1, 600))
        time.sleep(4)
        withdrawal = {
            "operator": "authority",
            "reference": "withdrawal",
            "replaces": [started["id"]],
            "unless_started": True,
        }
        status, answer = cluster.send_request("POST", "/v1/plans", withdrawal)
        result = cluster.run_command(
            "close-area", f"--cells={healthy_cells[1]}", "--end=+2h", "--withdraw", "--timeout-s=15"
        )
        print(answer, result.stdout, result.stderr, sep="\n")
        actual = (status, result.returncode, [cluster.read_plan(plan_id)["active"] for plan_id in waiting_ids])
    expected = (400, 0, [False] * 3)
    text = "unless_started gets {}; close-area exits with {}; the flights that have not started are active: {}"
    return text.format(*expected), text.format(*actual), actual != expected


run_scenario(close_area)
