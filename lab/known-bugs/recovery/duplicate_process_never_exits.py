#!/usr/bin/env python3
"""Two processes run under one node name, and neither exits.

Promise: D14. Of two processes under one node name, one exits.
Trigger: a second process starts as the LAST node of the topology, with its own data directory and ports, as on a
replacement machine whose address the peers do not have yet.
Control: it starts as the first node.
Running time: about 60 s.
"""

import asyncio
import json
import shutil

from harness import IS_CONTROL, TestCluster, get_option, run_reproduction

TIMEOUT_SECONDS = 45


async def run_scenario(directory):
    async with TestCluster(directory, 3, 12650) as cluster:
        node_index = 0 if IS_CONTROL else get_option("node-index", 2)
        name = cluster.names[node_index]
        await cluster.require_healthy()
        topology_path = shutil.copytree(directory / "cluster", directory / "cluster-second") / "topology.json"
        topology = json.loads(topology_path.read_text())
        for field in ("peer_port", "api_port", "grpc_port"):
            topology["nodes"][node_index][field] = next(cluster.free_ports)
        topology_path.write_text(json.dumps(topology))
        cluster.start_process("second", name)
        exited_labels = []
        for _ in range(TIMEOUT_SECONDS):
            await asyncio.sleep(1)
            if exited_labels := [label for label in (name, "second") if cluster.processes[label].poll() is not None]:
                break
        for label in (name, "second"):
            print(f"{label}: {(directory / f'{label}.log').read_text().splitlines()[-1][:400]}")
        return (
            not exited_labels,
            "one process exits with `another process runs as node`",
            f"exited within {TIMEOUT_SECONDS} s: {exited_labels}",
        )


if __name__ == "__main__":
    run_reproduction(run_scenario)
