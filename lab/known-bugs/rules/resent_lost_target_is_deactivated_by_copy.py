#!/usr/bin/env python3
"""A lost flight that is resent after a forced recovery becomes inactive in each store that is copied later.

A restored crossing amendment, at a lower position, names the flight as its target. The trigger is a new disk for one
node, or a layout change with --layout. --control omits the trigger. The harness is that of lab/known-bugs/rules.
"""

import sys
import time

from local_cluster import run_scenario
from recovery_cluster import START_SECONDS, RecoveryCluster
from shard_outage import SHARD_1_MAJORITY, create_flight, list_cells_by_shard

SURVIVOR, REBUILT_NODE = 1, 3


def check_resent_target(is_control):
    with RecoveryCluster(shard_count=2) as cluster:
        cells = [shard_cells[0] for shard_cells in list_cells_by_shard(cluster)]
        time.sleep(1)
        cluster.stop_nodes([SURVIVOR])
        target = create_flight("target", cells[1:], START_SECONDS, units=4)
        target_id = cluster.submit_plan(target, node=2)["id"]
        cluster.submit_plan(create_flight("crossing", cells, START_SECONDS + 120) | {"replaces": [target_id]}, node=2)
        time.sleep(1)
        cluster.stop_nodes(SHARD_1_MAJORITY)
        cluster.erase_data(SHARD_1_MAJORITY)
        cluster.force_recovery([SURVIVOR], SHARD_1_MAJORITY)
        is_active = cluster.submit_plan(target, None).get("active", False)
        # The log keeps an entry for 8 s. After that a new disk is filled from a peer's store.
        time.sleep(15)
        if not is_control and "--layout" in sys.argv:
            options = ["--cluster=cluster", "--topology=topology.json", "--partitions=3"]
            cluster.run_command("layout", "change", *options).check_returncode()
        elif not is_control:
            cluster.stop_nodes([REBUILT_NODE])
            cluster.erase_data([REBUILT_NODE])
            cluster.start_nodes([REBUILT_NODE])
        rival_plan = create_flight("rival", cells[1:], START_SECONDS, units=4) | {"operator": "bolt"}
        rival = cluster.submit_plan(rival_plan, None, REBUILT_NODE)
        answers = {}
        for index in (REBUILT_NODE, SURVIVOR, 5):
            clearance = cluster.send_request("GET", f"/v1/plans/{target_id}/clearance", node=index)[1]
            verdict = cluster.send_request("GET", f"/v1/plans/{rival['id']}?consistency=latest", node=index)[1]
            answers[index] = (clearance.get("cleared", clearance), verdict.get("status", verdict))
        expected = (is_active, "excluded" if is_active else "admitted")
        return (
            f"(target cleared, rival status) is {expected} on every node",
            f"the rival's client got {rival['status']}; by node: {answers}",
            any(answer != expected for answer in answers.values()),
        )


run_scenario(check_resent_target)
