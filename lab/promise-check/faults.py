"""The fault scenarios. Each one ends with all nodes healthy."""

import asyncio
import contextlib
import re
import shutil
import signal
import time

from cluster import SKYWAY, run_skyway

FAULT_SECONDS = 6
LONG_FAULT_SECONDS = 16


class Faults:
    def __init__(self, cluster, history, random):
        self.cluster = cluster
        self.history = history
        self.random = random
        self.all_nodes = list(cluster.nodes)
        self.fault_limit = (len(cluster.regions) - 1) // 2

    def choose_regions(self, region_count):
        regions = self.random.sample(self.cluster.regions, region_count)
        return [name for name, node in self.cluster.nodes.items() if node["region"] in regions]

    def choose_minority(self):
        """Returns the largest minority of each shard, not necessarily in the same regions."""
        return [
            f"{region}-{shard}"
            for shard in range(self.cluster.shard_count)
            for region in self.random.sample(self.cluster.regions, self.fault_limit)
        ]

    @contextlib.contextmanager
    def record_interval(self, **expectations):
        """The expectations are lists of nodes: 'available' must acknowledge, 'isolated' must not.

        'recovered' must acknowledge from the start, 'readable' must answer local reads, and 'terminated' must leave
        no outcome unknown.
        """
        start = time.monotonic()
        yield
        self.history.append_event("interval", sent=start, **expectations)

    async def hold_fault(self, failed_nodes, seconds=FAULT_SECONDS, **expectations):
        with self.record_interval(available=[n for n in self.all_nodes if n not in failed_nodes], **expectations):
            await asyncio.sleep(seconds)

    async def wait_until_healthy(self):
        def report_exit(node, exit_code):
            self.history.append_event("exit", node=node, exit_code=exit_code)

        await self.cluster.wait_until_healthy(list(self.cluster.processes), report_exit)

    async def run_scenario(self, name):
        self.history.append_event("scenario", name=name)
        await getattr(self, name)()
        await self.wait_until_healthy()
        await asyncio.sleep(2)
        with self.record_interval(recovered=self.all_nodes):
            await asyncio.sleep(2)

    async def print_metric(self, name):
        """Prints each running node's value, which shows whether a fault has had its effect."""
        headers = self.cluster.create_headers("authority")
        answers = [await client.send_request("GET", "/metrics", headers) for client in self.cluster.clients.values()]
        print(f"  {name}:", *(re.findall(rf"(?m)^{name} (.+)$", str(text)) for _, _, text in answers), flush=True)

    async def rejoin_nodes(self, nodes):
        """Starts nodes beside a running majority, and records the first health answer of each."""
        start = time.monotonic()
        self.cluster.start_nodes(nodes)

        async def record_first_answer(node):
            if result := await self.cluster.wait_for_first_health_answer(node):
                self.history.append_event("rejoin", node=node, sent=start, status=result[0], answer=result[1])

        await asyncio.gather(*map(record_first_answer, nodes))

    async def terminate_nodes(self, nodes):
        with self.record_interval(terminated=nodes):
            await self.cluster.stop_nodes(nodes, signal.SIGTERM)

    async def kill_minority(self):
        nodes = self.choose_minority()
        await self.cluster.stop_nodes(nodes)
        await self.hold_fault(nodes)
        await self.rejoin_nodes(nodes)

    async def terminate_minority(self):
        nodes = self.choose_minority()
        await self.terminate_nodes(nodes)
        await self.hold_fault(nodes)
        await self.rejoin_nodes(nodes)

    async def restart_with_minority_down(self):
        missing_nodes = self.choose_regions(self.fault_limit)
        other_nodes = [name for name in self.all_nodes if name not in missing_nodes]
        restarted_nodes = other_nodes[: self.cluster.shard_count]
        await self.cluster.stop_nodes(missing_nodes)
        await self.cluster.stop_nodes(restarted_nodes, signal.SIGTERM)
        self.cluster.start_nodes(restarted_nodes)
        await self.wait_until_healthy()
        await self.hold_fault(missing_nodes)
        await self.rejoin_nodes(missing_nodes)

    async def attest_majority(self):
        cluster, missing_nodes = self.cluster, self.choose_regions(self.fault_limit)
        nodes = [name for name in self.all_nodes if name not in missing_nodes]
        await cluster.stop_nodes(self.all_nodes)
        cluster.erase_restart_records()
        cluster.start_nodes(nodes)
        with self.record_interval(isolated=nodes):
            await asyncio.gather(*map(cluster.wait_for_first_health_answer, nodes))
            await asyncio.sleep(2)
        options = [f"--cluster={cluster.directory / 'cluster'}", "--no-session"]
        if cluster.is_secure:
            await asyncio.to_thread(cluster.issue_token, "administrator", "recovery")
            options.append(f"--token={cluster.tokens['administrator']}")
        await asyncio.to_thread(run_skyway, SKYWAY, "cluster", "attest", *options)
        await self.hold_fault(missing_nodes)
        await self.rejoin_nodes(missing_nodes)

    async def kill_majority(self):
        nodes = self.choose_regions(len(self.cluster.regions) - self.fault_limit)
        await self.cluster.stop_nodes(nodes)
        with self.record_interval(isolated=[name for name in self.all_nodes if name not in nodes]):
            await asyncio.sleep(3)
        self.cluster.start_nodes(nodes)

    async def kill_shard(self):
        """Lasts until the other shards' feeds send early events."""
        nodes = [f"{region}-{self.cluster.shard_count - 1}" for region in self.cluster.regions]
        await self.cluster.stop_nodes(nodes)
        await asyncio.sleep(LONG_FAULT_SECONDS)
        self.cluster.start_nodes(nodes)

    async def kill_all(self):
        await self.cluster.stop_nodes(self.all_nodes)
        self.cluster.start_nodes(self.all_nodes)

    async def kill_all_and_erase_minority(self):
        await self.cluster.stop_nodes(self.all_nodes)
        for name in self.choose_minority():
            shutil.rmtree(self.cluster.get_data_directory(name))
        self.cluster.start_nodes(self.all_nodes)

    async def kill_during_recovery(self):
        nodes = self.choose_minority()
        for _ in range(4):
            await self.cluster.stop_nodes(nodes)
            self.cluster.start_nodes(nodes)
            await asyncio.sleep(self.random.uniform(1, 3.5))

    async def pause_minority(self):
        nodes = self.choose_minority()
        self.cluster.signal_nodes(nodes, signal.SIGSTOP)
        await self.hold_fault(nodes)
        self.cluster.signal_nodes(nodes, signal.SIGCONT)

    async def pause_randomly(self):
        for _ in range(12):
            nodes = self.random.sample(self.all_nodes, self.random.randint(1, 3))
            self.cluster.signal_nodes(nodes, signal.SIGSTOP)
            await asyncio.sleep(self.random.uniform(0.1, 1))
            self.cluster.signal_nodes(nodes, signal.SIGCONT)

    async def erase_disks(self):
        nodes = self.choose_minority()
        await self.cluster.stop_nodes(nodes)
        for name in nodes:
            shutil.rmtree(self.cluster.get_data_directory(name))
        await self.rejoin_nodes(nodes)

    async def restore_old_disks(self):
        nodes = self.choose_minority()
        directories = [self.cluster.get_data_directory(name) for name in nodes]
        await self.cluster.stop_nodes(nodes)
        for directory in directories:
            await asyncio.to_thread(shutil.copytree, directory, directory.with_suffix(".old"))
        self.cluster.start_nodes(nodes)
        await self.wait_until_healthy()
        await asyncio.sleep(FAULT_SECONDS)
        await self.cluster.stop_nodes(nodes)
        for directory in directories:
            shutil.rmtree(directory)
            directory.with_suffix(".old").rename(directory)
        await self.rejoin_nodes(nodes)

    async def corrupt_log(self, pattern="log/*.log"):
        nodes = self.choose_minority()
        await self.cluster.stop_nodes(nodes)
        for name in nodes:
            for path in (self.cluster.get_data_directory(name) / "state").glob(pattern):
                with open(path, "r+b") as file:
                    for _ in range(40):
                        file.seek(self.random.randrange(max(1, path.stat().st_size - 64)))
                        file.write(self.random.randbytes(64))
        self.history.append_event("corruption", nodes=nodes)
        self.cluster.start_nodes(nodes)

    async def corrupt_store(self):
        await self.corrupt_log("store*/plans.blocks")

    async def corrupt_index(self):
        await self.corrupt_log("store*/index/*.sst")

    async def partition_minority(self, blocks_outbound=True, blocks_inbound=True):
        nodes = self.choose_regions(self.fault_limit)
        links = {(inside, outside) for inside in nodes for outside in self.all_nodes if outside not in nodes}
        outbound_links = links if blocks_outbound else set()
        self.cluster.network.set_faults(outbound_links | {link[::-1] for link in links if blocks_inbound})
        seconds = LONG_FAULT_SECONDS if blocks_outbound and blocks_inbound else FAULT_SECONDS
        await self.hold_fault(nodes, seconds, isolated=nodes, readable=nodes)
        self.cluster.network.set_faults()

    async def block_outbound(self):
        await self.partition_minority(blocks_inbound=False)

    async def block_inbound(self):
        await self.partition_minority(blocks_outbound=False)

    async def block_links_randomly(self):
        links = [(source, target) for source in self.all_nodes for target in self.all_nodes if source != target]
        for _ in range(10):
            self.cluster.network.set_faults(set(self.random.sample(links, len(links) // 3)))
            await asyncio.sleep(self.random.uniform(0.2, 1.5))
        self.cluster.network.set_faults()

    async def lose_packets(self):
        self.cluster.network.set_faults(loss_ratio=0.05)
        await self.hold_fault([], LONG_FAULT_SECONDS / 2)
        await self.print_metric("skyway_peer_retransmitted_packets_total")
        await self.kill_minority()
        self.cluster.network.set_faults()

    async def lose_many_packets(self):
        for _ in range(10):
            self.cluster.network.set_faults(loss_ratio=self.random.choice([0, 0.2, 0.4, 0.7, 1]))
            await asyncio.sleep(self.random.uniform(0.3, 1.5))
        self.cluster.network.set_faults()

    async def slow_down_node(self):
        """One node runs for a quarter of the time, so the others take over its requests. Then it is killed."""
        nodes, deadline = [self.random.choice(self.all_nodes)], time.monotonic() + LONG_FAULT_SECONDS
        while time.monotonic() < deadline:
            self.cluster.signal_nodes(nodes, signal.SIGSTOP)
            await asyncio.sleep(0.12)
            self.cluster.signal_nodes(nodes, signal.SIGCONT)
            await asyncio.sleep(0.04)
        await self.print_metric("skyway_steered_ratio")
        await self.cluster.stop_nodes(nodes)
        await self.rejoin_nodes(nodes)


SCENARIOS = [
    "kill_minority", "terminate_minority", "kill_majority", "kill_all", "kill_all_and_erase_minority",
    "kill_during_recovery", "pause_minority", "pause_randomly", "erase_disks", "restore_old_disks", "corrupt_log",
    "corrupt_store", "corrupt_index", "partition_minority", "block_outbound", "block_inbound", "block_links_randomly",
    "restart_with_minority_down", "attest_majority", "kill_shard", "lose_packets", "lose_many_packets",
    "slow_down_node",
]  # fmt: skip
