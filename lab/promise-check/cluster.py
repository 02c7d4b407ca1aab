"""The asynchronous cluster of the recorder, whose load continues during faults. It keeps its directory and logs."""

import asyncio
import itertools
import json
import os
import shutil
import signal
import ssl
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from airspace import NETWORKS, create_airspace_json
from cluster_harness.deployment import erase_restart_records
from cluster_harness.topology import create_nodes, create_topology, set_peer_ports, start_proxies
from http2_client import Http2Client
from http_client import HOST, NO_ANSWER, NOT_CONNECTED, HttpClient

SKYWAY = Path(__file__).resolve().parents[2] / "bin" / "skyway"
OPERATOR_SCOPES = {
    "acme": "plans",
    "bolt": "plans",
    "city": "plans,constraints",
    "authority": "plans,constraints,authority",
}


def run_skyway(launcher, *arguments):
    return subprocess.run(
        [launcher, *map(str, arguments)], check=True, stdout=subprocess.PIPE, text=True
    ).stdout.strip()


class Cluster:
    """Each node has its own copy of the cluster directory, in which its peers' ports are proxies."""

    def __init__(self, directory, region_count, shard_count, is_secure, base_port, is_http2=False, launcher=SKYWAY):
        self.directory = directory
        self.is_secure = is_secure
        self.base_port = base_port
        self.free_ports = itertools.count(base_port)
        self.shard_count = shard_count
        self.regions = [f"region{index}" for index in range(region_count)]
        self.nodes = {}
        self.nodes = self.create_nodes()
        self.network_names = list(NETWORKS)
        self.network = None
        self.processes = {}
        self.clients = {}
        self.tokens = {}
        self.client_type = Http2Client if is_http2 else HttpClient
        self.launcher = launcher
        self.launcher_by_node = {}
        self.directory_label_by_node = {}
        self.command_prefix = []
        self.heap_mib_by_node = {}
        self.has_warm_up = False
        self.has_proxies = True
        self.proxy_ports = {}
        self.forwards_datagrams = False

    async def __aenter__(self):
        self.create_cluster_directory()
        links = itertools.permutations(self.nodes, 2) if self.has_proxies else []
        self.proxy_ports = {link: next(self.free_ports) for link in links}
        for name in self.nodes:
            self.copy_cluster_directory(name)
        self.network = start_proxies(self.nodes, self.proxy_ports, forwards_datagrams=self.forwards_datagrams)
        self.start_nodes(self.nodes)
        return self

    async def __aexit__(self, *exception):
        await self.stop_nodes(list(self.processes))
        self.network.stop_proxies()

    def copy_cluster_directory(self, name):
        directory = shutil.copytree(self.directory / "cluster", self.get_cluster_directory(name), dirs_exist_ok=True)
        set_peer_ports(directory, name, self.proxy_ports)

    def create_nodes(self):
        return create_nodes(self.regions, self.shard_count, self.nodes, lambda: next(self.free_ports))

    def create_topology(self, nodes):
        return create_topology(self.regions, nodes)

    def create_cluster_directory(self):
        indexes = range(len(self.regions) + 1)  # A layout change may add a region.
        round_trips = [[0 if row == column else 25 + 15 * abs(row - column) for column in indexes] for row in indexes]
        files = {
            "topology": self.create_topology(self.nodes),
            "airspace": create_airspace_json(self.network_names),
            "delays": {"regions": [{"name": f"region{index}"} for index in indexes], "rtt_ms": round_trips},
        }
        (self.directory / "tmp").mkdir(parents=True)
        for name, content in files.items():
            (self.directory / f"{name}.json").write_text(json.dumps(content))
        output = self.directory / "cluster"
        inputs = [f"--{name}={self.directory / name}.json" for name in ("topology", "airspace")]
        security_options = [] if self.is_secure else ["--insecure"]
        run_skyway(self.launcher, "init", *inputs, f"--output={output}", *security_options)
        if self.is_secure:
            with ThreadPoolExecutor() as executor:
                list(executor.map(self.issue_token, OPERATOR_SCOPES, OPERATOR_SCOPES.values()))
        self.connect_clients()

    def connect_clients(self):
        tls_context = ssl.create_default_context(cafile=self.directory / "cluster/ca.crt") if self.is_secure else None
        for name, node in self.nodes.items():
            if name not in self.clients or self.clients[name].port != node["api_port"]:
                self.clients[name] = self.client_type(node["api_port"], tls_context, node["host"])

    def issue_token(self, operator, scope, hours=24, generation=0):
        options = [f"--cluster={self.directory / 'cluster'}", f"--operator={operator}", f"--scope={scope}"]
        options += [f"--generation={generation}"] if generation else []
        self.tokens[operator] = run_skyway(self.launcher, "token", *options, f"--hours={hours}")

    def get_endpoint(self, name):
        return f"{'https' if self.is_secure else 'http'}://{HOST}:{self.nodes[name]['api_port']}"

    def create_headers(self, operator, session=None, token=None):
        headers = {"Authorization": f"Bearer {token or self.tokens[operator]}"} if self.is_secure else {}
        return headers | ({"Skyway-Session": session} if session else {})

    def get_cluster_directory(self, name):
        return self.directory / f"cluster-{self.directory_label_by_node.get(name, name)}"

    def get_data_directory(self, name):
        return self.directory / f"data-{self.directory_label_by_node.get(name, name)}"

    def create_environment(self, name):
        java_options = f"-Xmx{self.heap_mib_by_node.get(name, 1024)}m -Djava.io.tmpdir={self.directory / 'tmp'}"
        if self.has_warm_up:
            return os.environ | {"JAVA_OPTS": java_options}
        return os.environ | {
            "SKYWAY_WARM_UP_SECONDS": "0",
            "SKYWAY_FLUSH_INTERVAL_US": os.environ.get("SKYWAY_FLUSH_INTERVAL_US", "10000"),
            "JAVA_OPTS": f"{java_options} -XX:TieredStopAtLevel=1",
        }

    def start_nodes(self, names, *options):
        for name in names:
            self.start_process(name, name, *options)

    def start_process(self, label, name, *options):
        """Starts the node called name, with the directories and the log of label."""
        command = [
            *self.command_prefix,
            self.launcher_by_node.get(name, self.launcher),
            "node",
            "--name",
            name,
            *options,
        ]
        command += ["--cluster", self.get_cluster_directory(label), "--data", self.get_data_directory(label)]
        command += ["--link-delays", self.directory / "delays.json"]
        with open(self.directory / f"{label}.log", "ab") as log:
            self.processes[label] = subprocess.Popen(command, env=self.create_environment(name), stdout=log, stderr=log)

    def signal_nodes(self, names, signal_number):
        for name in names:
            self.processes[name].send_signal(signal_number)

    async def stop_nodes(self, names, signal_number=signal.SIGKILL):
        self.signal_nodes(names, signal_number)
        for process in [self.processes.pop(name) for name in names]:
            await asyncio.to_thread(process.wait)

    def erase_restart_records(self):
        erase_restart_records(self.directory / "cluster")

    async def wait_for_first_health_answer(self, name, timeout_seconds=90):
        """Returns (status, body), or None if the process exits first."""
        async with asyncio.timeout(timeout_seconds):
            while self.processes[name].poll() is None:
                status, _, answer = await self.clients[name].send_request("GET", "/v1/health", {})
                if status not in (NOT_CONNECTED, NO_ANSWER):
                    return status, answer
                await asyncio.sleep(0.02)
        return None

    async def wait_until_healthy(self, names, report_exit, timeout_seconds=90):
        """Restarts a node that has exited by itself, after it calls report_exit(name, exit_code)."""
        deadline = time.monotonic() + timeout_seconds
        for name in names:
            while (answer := await self.clients[name].send_request("GET", "/v1/health", {}))[0] != 200:
                if name in self.processes and (exit_code := self.processes[name].poll()) is not None:
                    report_exit(name, exit_code)
                    self.start_nodes([name])
                if time.monotonic() > deadline:
                    raise TimeoutError(f"{name} is not healthy after {timeout_seconds} s: {answer}")
                await asyncio.sleep(0.2)


class ExternalCluster(Cluster):
    """Only creates the cluster directory. The caller runs the nodes on other machines, and causes their faults."""

    async def __aenter__(self):
        self.create_cluster_directory()
        return self

    async def __aexit__(self, *exception):
        pass
