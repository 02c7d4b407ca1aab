#!/usr/bin/env python3
"""A forced recovery of shard 1 loses a cancellation that made room for a crossing flight, and that shard then waits.

With --lost-target the crossing flight instead amends a lost flight. With --control the survivor misses nothing.
"""

import sys
import time
import urllib.request

from local_cluster import run_scenario
from recovery_cluster import START_SECONDS, RecoveryCluster
from shard_outage import SHARD_1_MAJORITY, create_flight, list_cells_by_shard

SURVIVOR = 1


def is_plan_in_feed(cluster, plan_id, after):
    url = f"http://127.0.0.1:{cluster.nodes[0]['api_port']}/v1/feed?after={after}"
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, timeout=30) as feed:
        return any(plan_id.encode() in line for line in feed)


def check_forced_recovery(is_control):
    with RecoveryCluster(shard_count=2) as cluster:
        cells = [shard_cells[0] for shard_cells in list_cells_by_shard(cluster)]
        first = cluster.submit_plan(create_flight("first", cells[1:], START_SECONDS, units=4))
        time.sleep(1)
        cluster.stop_nodes([] if is_control else [SURVIVOR])
        if "--lost-target" in sys.argv:
            target = cluster.submit_plan(create_flight("target", cells[1:], START_SECONDS + 120), node=2)
            plan = create_flight("crossing", cells, START_SECONDS + 120) | {"replaces": [target["id"]]}
        else:
            cluster.submit_plan({"operator": "acme", "reference": "cancel", "replaces": [first["id"]]}, node=2)
            plan = create_flight("crossing", cells, START_SECONDS, units=4)
        crossing = cluster.submit_plan(plan, node=2)
        time.sleep(1)
        cluster.stop_nodes(SHARD_1_MAJORITY + [SURVIVOR] * is_control)
        cluster.erase_data(SHARD_1_MAJORITY)
        cluster.start_nodes([SURVIVOR], False, ["--force-recovery"])
        cluster.poll_path(SURVIVOR, 60, "/v1/live")
        cluster.start_nodes(SHARD_1_MAJORITY, False)
        health = cluster.poll_path(SURVIVOR, 40)
        if health[0] != 200:
            return "shard 1 serves", health, True
        cluster.wait_until_healthy(range(6))
        cluster.run_command("backup", "--cluster=cluster", "--output=backup").check_returncode()
        outputs = ["--output=restored", "--output-data-root=restored-data"]
        restore = cluster.run_command("restore", "--backup=backup", "--cluster=cluster", *outputs)
        is_in_feed = is_plan_in_feed(cluster, crossing["id"], first["position"])
        return (
            "a backup can be restored, and the feed has the crossing flight",
            f"restore: exit {restore.returncode} {restore.stderr}; in the feed: {is_in_feed}",
            restore.returncode != 0 or not is_in_feed,
        )


run_scenario(check_forced_recovery)
