"""The online maintenance of docs/maintenance.md and docs/deployment.md, during which no other node may refuse a plan."""

import asyncio
import json
import os
import shutil
import signal

from cluster import SKYWAY
from layout_faults import LayoutFaults

FILE_ADOPTION_SECONDS = 3
MAX_ATTEMPT_COUNT = 30
MAINTENANCE_SCENARIOS = [
    "upgrade_nodes", "upgrade_half", "roll_back_nodes", "finalize_upgrade", "replace_ca", "move_nodes", "damage_blocks",
    "damage_stopped_nodes",
]  # fmt: skip


class MaintenanceFaults(LayoutFaults):
    def __init__(self, changes, random):
        super().__init__(changes, random)
        self.first_launcher = self.cluster.launcher

    async def repeat_command(self, *arguments):
        for _ in range(MAX_ATTEMPT_COUNT):
            if await self.changes.run_command(*arguments) == 0:
                return
        raise RuntimeError(f"skyway {arguments} failed {MAX_ATTEMPT_COUNT} times")

    def list_other_nodes(self, nodes):
        return [name for name in self.all_nodes if name not in nodes]

    async def restart_regions(self, launcher, region_count=None):
        """Restarts one region after another. Later faults start its nodes with the same launcher."""
        for region in self.cluster.regions[:region_count]:
            nodes = [name for name, node in self.cluster.nodes.items() if node["region"] == region]
            await asyncio.gather(*(self.repeat_command("cluster", "can-stop", name) for name in nodes))
            self.cluster.launcher_by_node |= dict.fromkeys(nodes, launcher)
            with self.record_interval(recovered=self.list_other_nodes(nodes)):
                await self.terminate_nodes(nodes)
                await self.rejoin_nodes(nodes)

    async def upgrade_nodes(self):
        await self.restart_regions(SKYWAY)

    async def upgrade_half(self):
        await self.restart_regions(SKYWAY, len(self.cluster.regions) // 2)

    async def roll_back_nodes(self):
        await self.restart_regions(self.first_launcher)

    async def finalize_upgrade(self):
        self.cluster.launcher = SKYWAY
        with self.record_interval(recovered=self.all_nodes):
            await self.repeat_command("cluster", "finalize")
            await asyncio.sleep(1)
        self.changes.load.generator.has_latest_fields = True

    async def replace_ca(self):
        """A region restarts in each step, so that its peers and the clients verify the certificates of that step."""
        cluster = self.cluster
        for step in ("add", "switch", "finish"):
            with self.record_interval(recovered=self.all_nodes):
                await self.repeat_command("reconfigure", "ca", step)
                for client in cluster.clients.values():
                    client.tls_context.load_verify_locations(cluster.directory / "cluster/ca.crt")
                for name in self.all_nodes:
                    cluster.copy_cluster_directory(name)
                await asyncio.sleep(FILE_ADOPTION_SECONDS)
            await self.restart_regions(cluster.launcher, 1)

    async def move_nodes(self):
        """Gives a minority new ports and empty disks. Their earlier processes run or are paused, and must exit."""
        cluster, nodes = self.cluster, self.choose_minority()
        for name in nodes:
            cluster.nodes[name] |= {field: next(cluster.free_ports) for field in ("peer_port", "api_port", "grpc_port")}
        path = cluster.directory / "next-topology.json"
        path.write_text(json.dumps(cluster.create_topology(cluster.nodes)))
        await self.repeat_command("reconfigure", "addresses", f"--topology={path}")
        labels = [f"{name}-before-{cluster.nodes[name]['api_port']}" for name in nodes]
        for name, label in zip(nodes, labels, strict=True):
            cluster.processes[label] = cluster.processes.pop(name)
            cluster.directory_label_by_node[name] = label.replace("-before-", "-at-")
            cluster.copy_cluster_directory(name)
        cluster.signal_nodes(labels[::2], signal.SIGSTOP)
        cluster.start_nodes(nodes)
        cluster.connect_clients()
        # A running process ends meanwhile. As in a crash, the plans that were forwarded to it can get 504.
        await cluster.wait_until_healthy(nodes, None)
        with self.record_interval(recovered=self.all_nodes):
            cluster.signal_nodes(labels, signal.SIGCONT)
            await asyncio.sleep(2)
            for label in labels:
                await asyncio.to_thread(cluster.processes[label].wait, 60)
                del cluster.processes[label]
        for name in self.list_other_nodes(nodes):
            cluster.copy_cluster_directory(name)

    def flip_bits(self):
        """Damages another block on each node. No node may exit, and the final listing reads all blocks."""
        for index, name in enumerate(self.all_nodes):
            for path in self.cluster.get_data_directory(name).glob("**/store*/plans.blocks"):
                if "corrupt-" not in str(path) and (size := path.stat().st_size) > 100_000:
                    with open(path, "r+b") as file:
                        offset = int(size * 0.8 * (index + 0.5) / len(self.all_nodes))
                        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]), offset)

    async def damage_blocks(self):
        self.flip_bits()
        await self.hold_fault([], 16)
        await self.print_metric("skyway_repaired_blocks_total")

    async def damage_stopped_nodes(self):
        """Without its image, a starting node reads every block. The starts are staggered."""
        await self.cluster.stop_nodes(self.all_nodes)
        self.flip_bits()
        for name in self.random.sample(self.all_nodes, len(self.all_nodes)):
            for path in list(self.cluster.get_data_directory(name).glob("**/store*/image")):
                shutil.rmtree(path)
            self.cluster.start_nodes([name])
            await asyncio.sleep(self.random.choice([0, 0, 2, 6]))
        await self.wait_until_healthy()
        await self.print_metric("skyway_repaired_blocks_total")
