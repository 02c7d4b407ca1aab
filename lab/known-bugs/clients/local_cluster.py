"""A cluster of real nodes on the loopback interface, a command runner, and a fault-injecting HTTP proxy."""

import http.client
import http.server
import itertools
import json
import os
import shutil
import socket
import ssl
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from datetime import datetime, timezone
from pathlib import Path

HOST = "127.0.0.1"
LAUNCHER = os.path.abspath(os.environ.get("SKYWAY", "bin/skyway"))
IS_CONTROL = "--control" in sys.argv
CELL = "8926cb91287ffff"
SCOPES_BY_OPERATOR = {
    "acme": "plans",
    "city": "plans,constraints",
    "authority": "plans,constraints,authority,configuration",
}


def format_time(unix_seconds):
    return datetime.fromtimestamp(unix_seconds, timezone.utc).isoformat().replace("+00:00", "Z")


def get_slot_start(offset_seconds=0):
    return int(time.time() + offset_seconds) // 60 * 60


def derive_cell(**digits):
    """Returns CELL with H3 digits replaced: d9=5 sets the digit of resolution 9 to 5."""
    index = int(CELL, 16)
    for name, digit in digits.items():
        shift = 3 * (15 - int(name[1:]))
        index = index & ~(7 << shift) | digit << shift
    return format(index, "x")


def create_window(start, end):
    return {"start": format_time(start), "end": format_time(end)}


def create_flight(operator, reference, start, end, cells=(CELL,), layers=(1,), **fields):
    reservation = {"cells": list(cells), "layers": list(layers)} | create_window(start, end)
    return {"operator": operator, "reference": reference, "reservations": [reservation]} | fields


def create_clock_prefix(offset_seconds):
    """Preloads libfaketime. Its wrapper fails if a killed process with the same process id has left a semaphore."""
    library = "/usr/$LIB/faketime/libfaketimeMT.so.1"
    return ["env", f"LD_PRELOAD={library}", "FAKETIME_DONT_FAKE_MONOTONIC=1", f"FAKETIME={offset_seconds:+d}"]


def require(condition, message):
    if not condition:
        raise RuntimeError(message)


@dataclass
class CommandResult:
    """exit_code is None if the command was killed at its timeout."""

    exit_code: int | None
    stdout: str
    stderr: str

    def parse_objects(self):
        return [json.loads(line) for line in self.stdout.splitlines()]


class Cluster:
    java_options = "-XX:TieredStopAtLevel=1"

    def __init__(self, default_port, airspace=None, region_count=3, shard_count=1, is_secure=True, launcher=LAUNCHER):
        self.free_ports = itertools.count(int(os.environ.get("BASE_PORT", default_port)))
        self.airspace = airspace or {}
        self.is_secure = is_secure
        self.launcher = launcher
        self.regions = [{"name": f"region{index}", "lat": 30 + 3 * index, "lng": -97} for index in range(region_count)]
        self.nodes = {}
        for region, shard in itertools.product(self.regions, range(shard_count)):
            self.add_node(region["name"], shard)
        self.processes = {}
        self.tokens = {}
        self.file_numbers = itertools.count()

    def __enter__(self):
        self.directory = Path(tempfile.mkdtemp(prefix="skyway-"))
        self.cluster_directory = self.directory / "cluster"
        try:
            topology = self.write_json({"regions": self.regions, "nodes": list(self.nodes.values())})
            self.airspace_file = self.write_json(self.airspace)
            options = ["--topology", topology, "--airspace", self.airspace_file, "--output", self.cluster_directory]
            self.run_offline("init", *options, *([] if self.is_secure else ["--insecure"]))
            for name in self.nodes:
                self.start_node(name)
            if self.is_secure:
                self.tls_context = ssl.create_default_context(cafile=self.cluster_directory / "ca.crt")
                with ThreadPoolExecutor() as executor:
                    list(executor.map(self.issue_token, SCOPES_BY_OPERATOR, SCOPES_BY_OPERATOR.values()))
            self.wait_until_healthy()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *exception):
        for name in list(self.processes):
            self.kill_process(name)
        shutil.rmtree(self.directory, ignore_errors=True)

    def add_node(self, region, shard):
        name = f"{region}-{shard}"
        ports = {field: next(self.free_ports) for field in ("peer_port", "api_port", "grpc_port")}
        self.nodes[name] = {"name": name, "region": region, "shard": shard, "host": HOST} | ports
        return name

    def write_json(self, value):
        path = self.directory / f"input-{next(self.file_numbers)}.json"
        path.write_text(json.dumps(value))
        return path

    def create_environment(self, heap="512m"):
        inherited = {name: value for name, value in os.environ.items() if not name.startswith("SKYWAY_")}
        return inherited | {
            "SKYWAY_WARM_UP_SECONDS": "0",
            "SKYWAY_FLUSH_INTERVAL_US": "10000",
            "JAVA_OPTS": f"-Xmx{heap} {self.java_options} -Djava.io.tmpdir={self.directory}",
        }

    def start_process(self, name, arguments, heap="512m"):
        """Starts the launcher, with its output in NAME.log and NAME.err."""
        with open(self.directory / f"{name}.log", "ab") as out, open(self.directory / f"{name}.err", "ab") as err:
            self.processes[name] = subprocess.Popen(
                [self.launcher, *map(str, arguments)], env=self.create_environment(heap), stdout=out, stderr=err
            )
        return self.processes[name]

    def start_node(self, name):
        options = ["--cluster", self.cluster_directory, "--name", name, "--data", self.directory / f"data-{name}"]
        self.start_process(name, ["node", *options], "1g")

    def kill_process(self, name):
        process = self.processes.pop(name)
        process.kill()
        process.wait()

    def issue_token(self, operator, scope):
        options = ["--cluster", self.cluster_directory, "--operator", operator, "--scope", scope]
        self.tokens[operator] = self.run_offline("token", *options).strip()
        (self.directory / f"{operator}.jwt").write_text(self.tokens[operator])

    def wait_until_healthy(self, names=None, timeout_seconds=120):
        deadline = time.monotonic() + timeout_seconds
        for name in names or self.nodes:
            while not self.is_healthy(name):
                require(time.monotonic() < deadline, f"{name} is not healthy after {timeout_seconds} s")
                time.sleep(0.2)

    def is_healthy(self, name):
        try:
            return self.send_request("/v1/health", node=name)[0] == 200
        except OSError:
            return False

    def get_endpoint(self, name="region0-0"):
        return f"{'https' if self.is_secure else 'http'}://{HOST}:{self.nodes[name]['api_port']}"

    def open_connection(self, node, timeout_seconds=30):
        port = self.nodes[node]["api_port"]
        if self.is_secure:
            return http.client.HTTPSConnection(HOST, port, timeout=timeout_seconds, context=self.tls_context)
        return http.client.HTTPConnection(HOST, port, timeout=timeout_seconds)

    def create_headers(self, operator):
        token = self.tokens.get(operator)
        return {"Content-Type": "application/json"} | ({"Authorization": f"Bearer {token}"} if token else {})

    def send_request(self, target, body=None, operator="authority", node="region0-0", session=None):
        """Sends a GET, or a POST of body. Returns (status, parsed answer)."""
        connection = self.open_connection(node)
        try:
            content = None if body is None else json.dumps(body)
            headers = self.create_headers(operator) | ({"Skyway-Session": session} if session else {})
            connection.request("GET" if body is None else "POST", target, content, headers)
            response = connection.getresponse()
            return response.status, json.loads(response.read())
        finally:
            connection.close()

    def submit_plan(self, plan, expected_status="admitted"):
        """Returns the plan's id."""
        _, answer = self.send_request("/v1/plans", plan, plan["operator"])
        require(answer.get("status") == expected_status, f"the answer is {answer}, expected {expected_status}")
        return answer["id"]

    def read_plan(self, plan_id):
        return self.send_request(f"/v1/plans/{plan_id}?consistency=latest")[1]

    def run_launcher(self, arguments, timeout_seconds=120):
        command = [self.launcher, *map(str, arguments)]
        pipes = {"stdin": subprocess.DEVNULL, "stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
        with subprocess.Popen(command, env=self.create_environment(), text=True, **pipes) as process:
            try:
                stdout, stderr = process.communicate(timeout=timeout_seconds)
                return CommandResult(process.returncode, stdout, stderr)
            except subprocess.TimeoutExpired:
                process.kill()
                return CommandResult(None, *process.communicate())

    def run_offline(self, *arguments):
        """Runs a command that needs no connection, and returns its standard output."""
        result = self.run_launcher(arguments)
        require(result.exit_code == 0, f"{arguments[0]} failed: {result}")
        return result.stdout

    def create_java_command(self, source, *arguments):
        """Returns the command that runs the Java program source with the client library of the checkout."""
        root = Path(os.path.realpath(self.launcher)).parents[1]
        script = 'root=$1; source "$root/bin/find-jdk.sh"; echo "$JAVA_HOME"'
        java_home = subprocess.check_output(["bash", "-c", script, "bash", root], text=True).strip()
        (self.directory / "Main.java").write_text(source)
        options = [*self.create_environment()["JAVA_OPTS"].split(), "--enable-native-access=ALL-UNNAMED"]
        return [
            f"{java_home}/bin/java",
            *options,
            "-cp",
            f"{root}/target/lib/*",
            self.directory / "Main.java",
            *arguments,
        ]

    def list_connection_options(self, operator, endpoint=None):
        options = [
            "--endpoint",
            endpoint or self.get_endpoint(),
            "--session-file",
            self.directory / f"{operator}.session",
        ]
        if self.is_secure:
            options += ["--ca", self.cluster_directory / "ca.crt", "--token-file", self.directory / f"{operator}.jwt"]
        return options

    def run_command(self, operator, *arguments, endpoint=None, timeout_seconds=120):
        """Runs a command against this cluster, and prints its output."""
        result = self.run_launcher([*arguments, *self.list_connection_options(operator, endpoint)], timeout_seconds)
        words = [argument.name if isinstance(argument, Path) else str(argument) for argument in arguments]
        print(f"[{operator}] skyway {' '.join(words)[:300]} -> exit code {result.exit_code}")
        for line in (result.stdout + result.stderr).splitlines()[:20]:
            print(f"    {line[:400]}")
        return result


class PartitionableCluster(Cluster):
    """Each node reaches its peers through the proxies of lab/promise-check."""

    network = None

    def __exit__(self, *exception):
        super().__exit__()
        if self.network:
            self.network.stop_proxies()

    def start_proxies(self):
        sys.path.append(os.path.abspath("lab/promise-check"))
        from proxy import PeerNetwork

        links = []
        for source in self.nodes:
            path = shutil.copytree(self.cluster_directory, self.directory / f"cluster-{source}") / "topology.json"
            topology = json.loads(path.read_text())
            for target in topology["nodes"]:
                if target["name"] != source:
                    links.append((source, target["name"], next(self.free_ports), target["peer_port"]))
                    target["peer_port"] = links[-1][2]
            path.write_text(json.dumps(topology))
        self.network = PeerNetwork(links)

    def start_node(self, name):
        if not self.network:
            self.start_proxies()
        options = ["--cluster", self.directory / f"cluster-{name}", "--data", self.directory / f"data-{name}"]
        self.start_process(name, ["node", "--name", name, *options], "1g")

    def isolate_nodes(self, names):
        """Blocks the links between names and all other nodes, and heals the rest."""
        links = [(name, other) for name in names for other in self.nodes if other not in names]
        self.network.set_faults(links + [link[::-1] for link in links])


class ApiProxy:
    """Forwards HTTP/1.1 requests to a node of an insecure cluster.

    before_request(target, body) may sleep to delay a request. If drops_answer(target, body) is true, the request is
    forwarded and the connection is closed without the answer, after an error page if gateway_status is set. If
    before_request raises OSError, the connection is closed and the request is not forwarded.
    """

    def __init__(self, cluster, node="region0-0"):
        self.before_request = lambda target, body: None
        self.drops_answer = lambda target, body: False
        self.gateway_status = None
        self.targets = []
        proxy = self

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def forward_request(self):
                self.connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                proxy.targets.append(self.path)
                proxy.before_request(self.path, body)
                connection = cluster.open_connection(node, 90)
                try:
                    connection.request(self.command, self.path, body or None, dict(self.headers))
                    response = connection.getresponse()
                    content = response.read()
                    if proxy.drops_answer(self.path, body):
                        if proxy.gateway_status:
                            self.send_error(proxy.gateway_status, "upstream disconnect or reset before headers")
                        self.close_connection = True
                        return
                    self.send_response(response.status)
                    if response.getheader("Retry-After"):
                        self.send_header("Retry-After", response.getheader("Retry-After"))
                    self.send_header("Content-Length", str(len(content)))
                    self.end_headers()
                    self.wfile.write(content)
                except OSError:
                    self.close_connection = True
                finally:
                    connection.close()

            do_GET = do_POST = forward_request

            def log_message(self, *arguments):
                pass

        port = next(cluster.free_ports)
        self.endpoint = f"http://{HOST}:{port}"
        self.server = http.server.ThreadingHTTPServer((HOST, port), Handler)
        self.server.handle_error = lambda *arguments: None
        threading.Thread(target=self.server.serve_forever, daemon=True).start()


def run_reproduction(reproduce):
    """reproduce returns (expected, actual, is_bug). Exits with 1 for the bug, 0 without it, 2 for a harness failure."""
    try:
        expected, actual, is_bug = reproduce()
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print(f"expected: {expected}\nactual:   {actual}")
    sys.exit(1 if is_bug else 0)
