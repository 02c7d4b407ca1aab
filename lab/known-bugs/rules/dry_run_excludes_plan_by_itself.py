#!/usr/bin/env python3
"""The dry run of an acknowledged plan says `excluded`, with the plan itself as the core, although its verdict is `admitted`.

Promises: B10 and B2 (one plan has one verdict), B7 (a core has other plans) and C1 (a read reflects its applied_set).
Trigger: a flight of 40 minutes across two shards is filed with wait_ms=0, and checked at once with the answer's session,
while its verdict is pending. The round-trip times are 40 to 120 ms. --control waits 1 s before the dry run.
Running time: about 30 s.
"""

import collections
import time

from local_cluster import LocalCluster, run_scenario
from shard_outage import create_flight, list_cells_by_shard

TRIAL_COUNT = 24


def check_pending_plans(is_control):
    outcomes = collections.Counter()
    with LocalCluster(shard_count=2, round_trip_ms=[[0, 40, 120], [40, 0, 80], [120, 80, 0]]) as cluster:
        cells = [shard_cells[0] for shard_cells in list_cells_by_shard(cluster)]
        for index in range(TRIAL_COUNT):
            flight = create_flight(f"flight {index}", cells, int(time.time()) + 3600 * (index + 1), 2400, units=3)
            status, answer = cluster.send_request("POST", "/v1/plans?wait_ms=0", flight)
            if status not in (200, 202):
                time.sleep(0.5)
                continue
            time.sleep(1 if is_control else 0)
            status, check = cluster.send_request("POST", "/v1/plans/check", flight, index % 6, answer["session"])
            if status == 200:
                core = [
                    "itself" if member == answer["id"] else member
                    for member in check.get("conflict", {}).get("core", [])
                ]
                outcomes[
                    f"verdict {cluster.read_plan(answer['id'])['status']}, dry run {check['status']}, core {core}"
                ] += 1
    if not outcomes:
        raise RuntimeError("no dry run was answered")
    expected = "verdict admitted, dry run admitted, core []"
    return expected, dict(outcomes), set(outcomes) != {expected}


run_scenario(check_pending_plans)
