"""The directories, processes and network of a cluster, controlled only through bin/skyway and signals."""

import itertools
import json
import os
import shutil
import signal
import ssl
import tempfile
from collections.abc import Iterable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path

from .clocks import create_clock_environment
from .peer_network import PeerNetwork
from .plans import Json
from .ports import allocate_port
from .processes import CommandResult, Process
from .releases import CURRENT_LAUNCHER
from .topology import create_nodes, create_topology, set_peer_ports, start_proxies

SCOPES_BY_OPERATOR = {
    "acme": "plans",
    "bolt": "plans",
    "city": "plans,constraints",
    "authority": "plans,constraints,authority,configuration",
}
RECOVERY_COMMANDS = [("cluster", name) for name in ("attest", "bootstrap", "confirm-time")]
# A node's thread counts depend on its processor count, and the tests were written for four.
PROCESSOR_COUNT = min(4, len(os.sched_getaffinity(0)))


def erase_restart_records(cluster_directory: Path) -> None:
    """Makes the next start of each node one after a reboot."""
    cluster_id = json.loads((cluster_directory / "cluster.json").read_text())["cluster_id"]
    for path in Path(f"/dev/shm/skyway-{os.geteuid()}").glob(f"{cluster_id}-*"):
        path.unlink()


@dataclass(kw_only=True)
class Deployment:
    """Node regionR-S is that of region R and shard S. Each node has its own copy of the cluster directory.

    launcher, heap_mib, java_options, clock_offset_seconds and environment apply to all processes that start later.
    A method that takes node names applies to all nodes if it gets none.
    """

    region_count: int = 3
    shard_count: int = 1
    airspace: Json = field(default_factory=dict)
    is_secure: bool = False
    init_options: Sequence[str] = ()
    # The round trip that the nodes add: one for all pairs of regions, or a matrix.
    round_trip_ms: int | Sequence[Sequence[int]] = 0
    # Link faults need proxies. A layout change needs equal addresses on all nodes, so it cannot use them.
    has_proxies: bool = False
    proxy_delay_seconds: float = 0
    launcher: Path = CURRENT_LAUNCHER
    heap_mib: int = 1024
    java_options: str = "-XX:TieredStopAtLevel=1"
    clock_offset_seconds: int = 0
    environment: Mapping[str, str] = field(default_factory=dict)

    def __post_init__(self) -> None:
        self.directory = Path(tempfile.mkdtemp(prefix="skyway-test-"))
        self.cluster_directory = self.directory / "cluster"
        self.data_root = self.directory / "cluster-data"
        self.nodes: dict[str, Json] = {}
        self.processes: dict[str, Process] = {}
        self.tokens: dict[str, str] = {}
        self.tls_context: ssl.SSLContext | None = None
        self._network: PeerNetwork | None = None
        self._proxy_ports: dict[tuple[str, str], int] = {}
        self._all_processes: list[Process] = []
        self._file_numbers = itertools.count()
        self._topology_file = self.write_topology(range(self.region_count), self.shard_count)

    @property
    def names(self) -> list[str]:
        return list(self.nodes)

    @property
    def network(self) -> PeerNetwork:
        if self._network is None:
            raise ValueError("link faults need has_proxies=True")
        return self._network

    def release_resources(self) -> None:
        for process in self._all_processes:
            process.kill()
        for process in self._all_processes:
            process.wait()
        if self._network:
            self._network.stop_proxies()
        for path in self.directory.glob("*/cluster.json"):
            erase_restart_records(path.parent)
        if "KEEP_DIRECTORY" in os.environ:
            print(f"kept {self.directory}")
        else:
            shutil.rmtree(self.directory)

    def print_logs(self) -> None:
        for process in self._all_processes:
            print(f"--- {' '.join(process.command)[:300]} (exit code {process.poll()})")
            for line in process.read_output().splitlines()[-12:]:
                print(line[:400])

    # Files

    def write_json(self, value: object) -> Path:
        path = self.directory / f"input-{next(self._file_numbers)}.json"
        path.write_text(json.dumps(value))
        return path

    def write_topology(self, region_indexes: Iterable[int], shard_count: int = 1) -> Path:
        """Adds new nodes to self.nodes. A node keeps its ports in every topology."""
        regions = [f"region{index}" for index in region_indexes]
        nodes = create_nodes(regions, shard_count, self.nodes, allocate_port)
        self.nodes |= nodes
        return self.write_json(create_topology(regions, nodes))

    def initialize_cluster(self) -> None:
        """Runs `skyway init`, issues the tokens of SCOPES_BY_OPERATOR, and starts the proxies."""
        options = [f"--topology={self._topology_file}", f"--airspace={self.write_json(self.airspace)}"]
        options += [*self.init_options, *([] if self.is_secure else ["--insecure"])]
        self.start_launcher("init", f"--output={self.cluster_directory}", *options).wait_for_result()
        if self.is_secure:
            self.tls_context = ssl.create_default_context(cafile=self.cluster_directory / "ca.crt")
            with ThreadPoolExecutor() as executor:
                list(executor.map(self.issue_token, SCOPES_BY_OPERATOR, SCOPES_BY_OPERATOR.values()))
        if self.has_proxies:
            self._proxy_ports = {link: allocate_port() for link in itertools.permutations(self.nodes, 2)}
            self._network = start_proxies(self.nodes, self._proxy_ports, self.proxy_delay_seconds)

    def get_data_directory(self, name: str) -> Path:
        return self.data_root / name

    def get_node_cluster_directory(self, name: str) -> Path:
        return Path(f"{self.cluster_directory}-{name}")

    def copy_cluster_directory(self, name: str) -> None:
        """Gives the node the current files of the cluster directory."""
        destination, ignore = self.get_node_cluster_directory(name), shutil.ignore_patterns("private")
        shutil.copytree(self.cluster_directory, destination, ignore=ignore, dirs_exist_ok=True)
        set_peer_ports(destination, name, self._proxy_ports)

    def set_peer_port(self, source: str, target: str, port: int) -> None:
        """Sets the port at which the next process of node source connects to node target."""
        set_peer_ports(self.get_node_cluster_directory(source), source, {(source, target): port})

    def erase_disk(self, name: str) -> None:
        shutil.rmtree(self.get_data_directory(name))

    def erase_restart_records(self) -> None:
        erase_restart_records(self.cluster_directory)

    def list_successor_options(self, label: str) -> list[str]:
        """Returns the output options of a command that creates a new cluster, such as `restore`."""
        return [f"--output={self.directory / label}", f"--output-data-root={self.directory / label}-data"]

    def use_successor(self, label: str) -> None:
        """Makes later nodes and commands use the directories of list_successor_options(label)."""
        self.cluster_directory, self.data_root = self.directory / label, self.directory / f"{label}-data"

    # Processes

    def start_process(self, *command: object, environment: Mapping[str, str] | None = None) -> Process:
        """Starts any program in self.directory. It is killed with the cluster."""
        variables = {name: value for name, value in os.environ.items() if not name.startswith("SKYWAY_")}
        variables |= {
            "SKYWAY_SKIP_TRAINING": "1",
            "SKYWAY_WARM_UP_SECONDS": "0",
            "SKYWAY_FLUSH_INTERVAL_US": "10000",
            "SKYWAY_SESSION_FILE": str(self.directory / "sessions"),
            "JAVA_OPTS": f"-Xmx{self.heap_mib}m -XX:ActiveProcessorCount={PROCESSOR_COUNT} "
            f"-Djava.io.tmpdir={self.directory} {self.java_options}",
        }
        variables |= {**create_clock_environment(self.clock_offset_seconds), **self.environment, **(environment or {})}
        process = Process(command, variables, self.directory / f"process-{next(self._file_numbers)}")
        self._all_processes.append(process)
        return process

    def start_launcher(self, *arguments: object, environment: Mapping[str, str] | None = None) -> Process:
        """Starts `skyway` with exactly these arguments."""
        return self.start_process(self.launcher, *arguments, environment=environment)

    def start_command(
        self, *arguments: object, operator: str = "authority", environment: Mapping[str, str] | None = None
    ) -> Process:
        """Starts `skyway` with --cluster, and with the token and the session file of operator.

        A recovery command gets its own token, unless an earlier release runs it.
        """
        if self.is_secure and arguments[:2] in RECOVERY_COMMANDS and self.launcher == CURRENT_LAUNCHER:
            operator = "administrator"
            self.issue_token(operator, "recovery")
        variables = {"SKYWAY_SESSION_FILE": str(self.directory / f"{operator}.sessions"), **(environment or {})}
        if operator in self.tokens:
            variables["SKYWAY_TOKEN"] = self.tokens[operator]
        return self.start_launcher(*arguments, f"--cluster={self.cluster_directory}", environment=variables)

    def run_command(
        self,
        *arguments: object,
        operator: str = "authority",
        environment: Mapping[str, str] | None = None,
        check: bool = True,
        timeout_seconds: float = 180,
    ) -> CommandResult:
        process = self.start_command(*arguments, operator=operator, environment=environment)
        return process.wait_for_result(timeout_seconds, check=check)

    def issue_token(self, operator: str, scopes: str) -> str:
        """Returns a new token, which later requests and commands of operator use."""
        options = [f"--cluster={self.cluster_directory}", f"--operator={operator}", f"--scope={scopes}"]
        self.tokens[operator] = self.start_launcher("token", *options).wait_for_result().stdout.strip()
        return self.tokens[operator]

    def launch_nodes(
        self, *names: str, options: Sequence[str] = (), environment: Mapping[str, str] | None = None
    ) -> None:
        """Starts the processes without waiting. Only a node that has no cluster directory gets a copy."""
        if self.round_trip_ms:
            options = [*options, f"--link-delays={self._write_link_delays()}"]
        for name in names or self.names:
            if not self.get_node_cluster_directory(name).exists():
                self.copy_cluster_directory(name)
            paths = [f"--cluster={self.get_node_cluster_directory(name)}", f"--data={self.get_data_directory(name)}"]
            self.processes[name] = self.start_launcher(
                "node", f"--name={name}", *paths, *options, environment=environment
            )

    def _write_link_delays(self) -> Path:
        regions = list(dict.fromkeys(node["region"] for node in self.nodes.values()))
        matrix = self.round_trip_ms
        if isinstance(matrix, int):
            matrix = [[0 if row == column else matrix for column in regions] for row in regions]
        return self.write_json({"regions": [{"name": name} for name in regions], "rtt_ms": matrix})

    def signal_nodes(self, signal_number: int, *names: str) -> None:
        for name in names or self.processes:
            self.processes[name].send_signal(signal_number)
        if signal_number == signal.SIGSTOP:
            for name in names or self.processes:
                self.processes[name].wait_until_stopped()

    def kill_nodes(self, *names: str) -> None:
        self._stop_nodes(signal.SIGKILL, names)

    def terminate_nodes(self, *names: str) -> None:
        self._stop_nodes(signal.SIGTERM, names)

    def _stop_nodes(self, signal_number: int, names: Sequence[str]) -> None:
        self.signal_nodes(signal_number, *names)
        for name in names or list(self.processes):
            self.processes.pop(name).wait(40)

    # Link faults. Each call replaces the earlier ones.

    def block_links(self, names: Iterable[str], other_names: Iterable[str]) -> None:
        links = set(itertools.product(names, other_names))
        self.network.set_faults(links | {(target, source) for source, target in links})

    def isolate_node(self, name: str) -> None:
        self.block_links([name], self.names)

    def heal_links(self) -> None:
        self.network.set_faults()
