#!/usr/bin/env python3
"""After a forced recovery of shard 1 loses the core of a crossing exclusion, `verify` fails.

With --control the survivor misses nothing. The harness is that of lab/known-bugs/rules.
"""

import time

from local_cluster import run_scenario
from recovery_cluster import START_SECONDS, RecoveryCluster
from shard_outage import SHARD_1_MAJORITY, create_flight, list_cells_by_shard

SURVIVOR = 1


def check_verification(is_control):
    with RecoveryCluster(shard_count=2) as cluster:
        cells = [shard_cells[0] for shard_cells in list_cells_by_shard(cluster)]
        time.sleep(1)
        cluster.stop_nodes([] if is_control else [SURVIVOR])
        cluster.submit_plan(create_flight("core", cells[1:], START_SECONDS, units=4), node=2)
        excluded = cluster.submit_plan(create_flight("crossing", cells, START_SECONDS), "excluded", node=2)
        time.sleep(1)
        cluster.stop_nodes(SHARD_1_MAJORITY + [SURVIVOR] * is_control)
        cluster.erase_data(SHARD_1_MAJORITY)
        cluster.force_recovery([SURVIVOR], SHARD_1_MAJORITY)
        cluster.wait_until_healthy(range(6))
        verification = cluster.run_command("verify", "--cluster=cluster")
        status, answer = cluster.send_request("GET", f"/v1/plans/{excluded['id']}/explanation?consistency=latest")
        if status != 200:
            raise RuntimeError(f"/explanation answers {status} {answer}, expected 200")
        return "verify exits with 0", f"verify exits with {verification.returncode}", verification.returncode != 0


run_scenario(check_verification)
