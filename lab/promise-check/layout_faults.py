"""Layout changes during which nodes fail. They need equal addresses on all nodes, so their runs have no partitions."""

import asyncio
import json
import shutil
import signal

from airspace import ADDED_NETWORK, create_airspace_json
from faults import Faults

MAX_ATTEMPT_COUNT = 3
RETRY_DELAY_SECONDS = 10  # The command fails at once while all nodes are down.
LAYOUT_SCENARIOS = ["add_corridors", "add_shard", "add_region", "remove_shard", "remove_region"]


async def run_layout_change(changes, option):
    for _ in range(MAX_ATTEMPT_COUNT):
        if (exit_code := await changes.run_command("layout", "change", option)) == 0:
            return
        await asyncio.sleep(RETRY_DELAY_SECONDS)
    raise RuntimeError(f"layout change {option} exited with {exit_code} in attempt {MAX_ATTEMPT_COUNT}")


class LayoutFaults(Faults):
    def __init__(self, changes, random):
        super().__init__(changes.cluster, changes.history, random)
        self.changes = changes

    async def wait_for_progress(self, text, command):
        """Returns when the first node's layout progress contains text, or the command has ended."""
        client, headers = self.cluster.clients[self.all_nodes[0]], self.cluster.create_headers("admin")
        while not command.done():
            if text in json.dumps((await client.send_request("GET", "/v1/cluster/layout/progress", headers))[2]):
                return
            await asyncio.sleep(0.05)

    async def interrupt_change(self, command, remaining_nodes):
        stage = self.random.choice(['"copying"', '"handover_admitted": true'])
        await self.wait_for_progress(stage, command)
        region_nodes = [name for name in remaining_nodes if name.startswith(self.cluster.regions[1])]
        nodes, signal_number = self.random.choice(
            [(region_nodes, signal.SIGKILL), (region_nodes, signal.SIGTERM), (remaining_nodes, signal.SIGKILL)]
        )
        self.history.append_event("layout_fault", stage=stage, nodes=nodes, is_during_change=not command.done())
        await self.cluster.stop_nodes(nodes, signal_number)
        await asyncio.sleep(self.random.uniform(0, 4))
        self.cluster.start_nodes(nodes)

    async def start_new_node(self, name, command):
        directory = self.cluster.directory
        while not (directory / f"cluster/nodes/{name}/node.crt").exists() and not command.done():
            await asyncio.sleep(0.2)
        await asyncio.sleep(2)
        shutil.copytree(directory / "cluster", directory / f"cluster-{name}", ignore=shutil.ignore_patterns("private"))
        self.cluster.start_nodes([name])

    async def change_layout(self, option, nodes):
        cluster = self.cluster
        command = asyncio.create_task(run_layout_change(self.changes, option))
        starts = [self.start_new_node(name, command) for name in nodes if name not in cluster.nodes]
        await asyncio.gather(command, self.interrupt_change(command, sorted(nodes.keys() & cluster.nodes)), *starts)
        for name in cluster.nodes.keys() - nodes:
            await asyncio.to_thread(cluster.processes[name].wait, 60)
            del cluster.processes[name]
            shutil.rmtree(cluster.get_cluster_directory(name))
            (cluster.directory / f"cluster/nodes/{name}/node.crt").unlink(missing_ok=True)
        cluster.nodes, self.all_nodes = nodes, list(nodes)
        cluster.connect_clients()

    async def resize_cluster(self, region_difference, shard_difference):
        cluster = self.cluster
        cluster.regions = [f"region{index}" for index in range(len(cluster.regions) + region_difference)]
        cluster.shard_count += shard_difference
        self.fault_limit = (len(cluster.regions) - 1) // 2
        nodes, path = cluster.create_nodes(), cluster.directory / "next-topology.json"
        path.write_text(json.dumps(cluster.create_topology(nodes)))
        await self.change_layout(f"--topology={path}", nodes)

    async def add_corridors(self):
        path = self.cluster.directory / "corridors.json"
        path.write_text(json.dumps({"corridor_networks": create_airspace_json([ADDED_NETWORK])["corridor_networks"]}))
        await self.change_layout(f"--add-corridors={path}", self.cluster.nodes)
        await self.wait_until_healthy()
        self.changes.load.generator.has_added_network = True

    async def add_shard(self):
        await self.resize_cluster(0, 1)

    async def remove_shard(self):
        await self.resize_cluster(0, -1)

    async def add_region(self):
        await self.resize_cluster(1, 0)

    async def remove_region(self):
        await self.resize_cluster(-1, 0)
