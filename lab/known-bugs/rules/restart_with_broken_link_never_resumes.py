#!/usr/bin/env python3
"""After all three nodes restart with intact disks, one broken link keeps the cluster from serving.

Trigger: the link between nodes 0 and 2 is broken; each has an unused port as the other's address. With --control it works.
"""

import json
import shutil
import subprocess
import time

from local_cluster import BASE_PORT, ORIGIN_CELL, LocalCluster, run_scenario
from shard_outage import create_flight

UNUSED_PORT = BASE_PORT + 20


def start_node(cluster, index, unreachable_index):
    name = cluster.nodes[index]["name"]
    path = shutil.copytree(cluster.directory / "cluster", cluster.directory / f"cluster-{name}") / "topology.json"
    topology = json.loads(path.read_text())
    if unreachable_index is not None:
        topology["nodes"][unreachable_index]["peer_port"] = UNUSED_PORT
    path.write_text(json.dumps(topology))
    command = [cluster.launcher, "node", f"--cluster=cluster-{name}", f"--name={name}", f"--data=data-{name}"]
    with open(cluster.directory / f"{name}.log", "ab") as log:
        cluster.processes[index] = subprocess.Popen(
            command, cwd=cluster.directory, env=cluster.create_environment(), stdout=log, stderr=log
        )


def check_restart(is_control):
    with LocalCluster() as cluster:
        cluster.submit_plan(create_flight("before", [ORIGIN_CELL], int(time.time()) + 3600))
        cluster.stop_nodes()
        for index, unreachable_index in enumerate([None] * 3 if is_control else [2, None, 0]):
            start_node(cluster, index, unreachable_index)
        deadline = time.monotonic() + 60
        while time.monotonic() < deadline:
            answers = [cluster.send_request("GET", "/v1/health", node=index) for index in range(3)]
            if any(status == 200 for status, _ in answers):
                break
            time.sleep(1)
        return "service resumes within 60 s", answers, all(status != 200 for status, _ in answers)


run_scenario(check_restart)
