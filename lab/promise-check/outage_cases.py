"""Outages and wrong answers that release 0.1.0 had under faults, on three regions of one shard."""

import asyncio
import contextlib
import json
import resource
import shutil
import signal
import socket
import subprocess
import time

from cases import Cases, create_cancellation, create_full_flight, create_rival, wait_until
from cluster import SKYWAY
from edges import CELL
from http_client import HOST

FAKETIME = ["env", "LD_PRELOAD=/usr/lib/x86_64-linux-gnu/faketime/libfaketimeMT.so.1"]
FAKETIME += ["FAKETIME_DONT_FAKE_MONOTONIC=1", "FAKETIME_FORCE_MONOTONIC_FIX=0"]


class OutageCases(Cases):
    @contextlib.asynccontextmanager
    async def run_watch(self, verdict):
        """Yields a function that expects a verdict in the output of `skyway watch`, connected to the first node."""

        async def expect_event(description, verdict):
            is_printed = await wait_until(lambda: verdict["position"] in self.read_log("watch"), 15)
            self.report_result(description, is_printed, self.read_log("watch")[-200:])

        with open(self.directory / "watch.log", "w") as log:
            command, environment = [SKYWAY, "watch", "--after=start"], self.create_command_environment("acme")
            process = subprocess.Popen(command, env=environment, stdout=log, stderr=log)
        try:
            await expect_event("watch has started", verdict)
            yield expect_event
        finally:
            process.kill()
            process.wait()

    async def check_isolated_node(self):
        flight = await self.expect_verdict("a flight", "admitted", create_full_flight())
        async with self.run_watch(flight) as expect_event:
            with self.isolate_node(self.nodes[0]):
                unseen = await self.expect_verdict("a flight elsewhere", "admitted", create_full_flight(), 1)
                cancellation = create_cancellation(unseen)
                await self.expect_verdict("its cancellation", "admitted", cancellation, 1)
                await self.expect_verdict("the same on the isolated node", "", cancellation, 0, 503)
                verdict = await self.expect_verdict("a withdrawal", "", create_cancellation(flight, "authority"), 1)
                state = await self.expect_answer("state", 200, "", "/v1/state?consistency=latest", node=1)
                await asyncio.gather(
                    self.write_backup(state["digest"], [*FAKETIME, "FAKETIME=-60", SKYWAY]),
                    expect_event("watch reports the withdrawal during the partition", verdict),
                )
        await self.wait_until_healthy()

    async def check_watch_during_restart(self):
        async with self.run_watch(await self.expect_verdict("a flight", "", create_full_flight())) as expect_event:
            await self.cluster.stop_nodes(self.nodes[:1], signal.SIGTERM)
            await expect_event("watch resumes", await self.expect_verdict("a flight", "", create_full_flight(), 1))
        await self.start_nodes(self.nodes[:1])

    async def check_applied_set_with_paused_region(self):
        self.cluster.signal_nodes(self.nodes[2:], signal.SIGSTOP)
        await self.expect_dependencies_in_reads(CELL)
        self.cluster.signal_nodes(self.nodes[2:], signal.SIGCONT)
        await self.wait_until_healthy()

    async def check_silent_connections(self):
        self.cluster.network.set_faults(stall_times={self.nodes[0]: time.monotonic()})
        await asyncio.sleep(6)
        await self.expect_verdict("a flight 6 s after its node's connections stall", "admitted", create_full_flight())

    async def check_duplicate_process(self):
        """A replacement on other ports gets the first node's new connections, while the original runs."""
        cluster, name = self.cluster, self.nodes[0]
        directory = shutil.copytree(self.directory / f"cluster-{name}", self.directory / "cluster-duplicate")
        topology, port = json.loads((directory / "topology.json").read_text()), cluster.base_port + 90
        topology["nodes"][0] |= {"peer_port": port, "api_port": port + 1, "grpc_port": port + 2}
        (directory / "topology.json").write_text(json.dumps(topology))
        cluster.network.set_faults(redirected_ports={name: port})
        cluster.start_process("duplicate", name)
        await cluster.stop_nodes(self.nodes[1:2], signal.SIGTERM)
        cluster.start_nodes(self.nodes[1:2])

        def list_exited():
            return [label for label in (name, "duplicate") if cluster.processes[label].poll() is not None]

        await wait_until(list_exited, 40)
        is_reported = ["another process runs as node" in self.read_log(label) for label in list_exited()]
        self.report_result("one of the two exits and says why", is_reported == [True], list_exited())
        original_client = cluster.clients[name]
        if list_exited() == [name]:
            cluster.processes |= {name: cluster.processes["duplicate"], "duplicate": cluster.processes[name]}
            cluster.clients[name] = cluster.client_type(port + 1, original_client.tls_context)
        await cluster.stop_nodes(["duplicate"])
        await self.wait_until_healthy()
        await self.expect_verdict("a flight on the remaining process", "admitted", create_full_flight())
        cluster.clients[name] = original_client
        await cluster.stop_nodes([name])
        cluster.network.set_faults()
        await self.start_nodes([name])
        await self.expect_verdict("a flight in that region", "admitted", create_full_flight())

    async def check_stray_file_idle_connections_and_clock_step(self):
        """These share one restart of all nodes."""
        cluster, plan, offset_file = self.cluster, create_full_flight(), self.directory / "clock-offset"
        verdict = await self.expect_verdict("a flight", "admitted", plan)

        async def expect_service(description):
            for node in range(len(self.nodes)):
                await self.expect_verdict(
                    description, verdict["id"], plan | {"reference": f"{description} {node}"}, node
                )

        await cluster.stop_nodes(self.nodes, signal.SIGTERM)
        for name in self.nodes:
            (cluster.get_data_directory(name) / "state/log/gc.log").write_text("stray\n")
        offset_file.write_text("+0")
        cluster.command_prefix = ["prlimit", "--nofile=4096", *FAKETIME, "FAKETIME_CACHE_DURATION=1"]
        cluster.command_prefix += [f"FAKETIME_TIMESTAMP_FILE={offset_file}"]
        await self.start_nodes(self.nodes)
        cluster.command_prefix = []
        await expect_service("a rival after a stray file")

        resource.setrlimit(resource.RLIMIT_NOFILE, 2 * resource.getrlimit(resource.RLIMIT_NOFILE)[1:])
        with contextlib.ExitStack() as stack:
            for node in 4200 * [*cluster.nodes.values()]:
                connection = stack.enter_context(socket.socket())
                connection.setblocking(False)
                connection.connect_ex((HOST, node["api_port"]))
                await asyncio.sleep(0)
            for second in range(9):
                await asyncio.sleep(1)
                await expect_service(f"a rival beside 4,200 idle connections, second {second}")
            for client in cluster.clients.values():
                client.idle_connections.clear()
            await expect_service("a rival on a new connection")

        offset_file.write_text("+365d")
        await asyncio.sleep(2.5)
        await self.expect_answer("a brief clock step expires no token", 200, "", "/v1/state", operator="bolt")
        offset_file.write_text("+0")
        await asyncio.sleep(4)
        await expect_service("a rival after all clocks were a year ahead")

        # The service time, which judges tokens, adopts a step after 10 s.
        offset_file.write_text("+365d")
        await asyncio.sleep(14)
        await self.expect_answer(
            "the clocks are ahead, so the token has expired", 401, "", "/v1/state", operator="bolt"
        )
        offset_file.write_text("+0")
        await asyncio.sleep(14)
        await expect_service("a rival after the service time was a year ahead")

    async def check_restart_with_minority_down(self):
        await self.cluster.stop_nodes(self.nodes[2:])
        await self.cluster.stop_nodes(self.nodes[:1], signal.SIGTERM)
        await self.start_nodes(self.nodes[:1])
        await self.expect_verdict("a flight on the restarted node", "admitted", create_full_flight())
        await self.start_nodes(self.nodes[2:])

    async def check_corrupt_majority(self):
        plan = create_full_flight()
        await self.cluster.stop_nodes(self.nodes[2:], signal.SIGTERM)
        await self.expect_verdict("a flight", "admitted", plan)
        await self.cluster.stop_nodes(self.nodes[:2], signal.SIGTERM)
        for name in self.nodes[:2]:
            self.flip_store_bit(name)
            self.flip_log_bits(name)
        await self.expect_no_service("two of three disks are corrupt", create_rival(plan))
