#!/usr/bin/env python3
"""A node that was removed in its absence deletes the last copy of the history if it saw the change begin.

Trigger: node 0 stops after the change has begun. With --control it stops before.
Harness: lab/known-bugs/rules.
"""

import json
import signal
import time

from local_cluster import run_scenario
from recovery_cluster import RecoveryCluster, create_full_flight


def has_stored_plan(cluster):
    return any(b"first" in path.read_bytes() for path in cluster.directory.rglob("plans.blocks"))


def check_removed_survivor(is_control):
    with RecoveryCluster() as cluster:
        cluster.submit_plan(create_full_flight("first", 0))
        added_node = cluster.add_node(3, 0)
        topology = json.loads((cluster.directory / "new-topology.json").read_text())
        cluster.write_json("new-topology.json", {key: values[1:] for key, values in topology.items()})
        if is_control:
            cluster.stop_nodes([0], signal.SIGTERM)
        change = cluster.start_layout_change("--topology=new-topology.json")
        cluster.start_nodes([added_node], False)
        if not is_control:
            while not (cluster.get_data_directory(0) / "layout.json").exists() and change.poll() is None:
                time.sleep(0.02)
            cluster.stop_nodes([0], signal.SIGTERM)
        cluster.finish_layout_change()
        time.sleep(2)
        cluster.stop_nodes()
        cluster.erase_data([1, 2, added_node])
        if not has_stored_plan(cluster):
            raise RuntimeError("the store of node 0 lacks the plan before its restart")
        cluster.start_nodes([1, 2], False)
        cluster.poll_path(1, 60, "/v1/live")
        cluster.start_nodes([0], False, ["--force-recovery"])
        health = cluster.poll_path(0, 25)
        has_copy = has_stored_plan(cluster)
        return "node 0 keeps its data", f"a store holds the plan: {has_copy}; {health}", not has_copy


run_scenario(check_removed_survivor)
