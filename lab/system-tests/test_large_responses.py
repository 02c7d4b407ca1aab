"""Answers of several megabytes over TLS and HTTP/2, read by other programs at several speeds and window sizes."""

import contextlib
import json
import math
import socket
import subprocess
import threading
import time
from collections.abc import Iterator

import pytest

from cluster_harness import Cluster, create_flight, get_slot_start
from cluster_harness.plans import CELL
from cluster_harness.ports import HOST, allocate_port

FLIGHT_COUNT = 80
RESOLUTION_5_CELL = f"{int(CELL, 16) & ~(0xF << 52) | 5 << 52 | 0o7777 << 18:x}"


@pytest.fixture(scope="module")
def cluster() -> Iterator[Cluster]:
    with Cluster(region_count=1, is_secure=True) as cluster:
        flights = [
            {"plan": create_flight(f"survey-{index}", get_slot_start(3600 + 60 * index), cells=[RESOLUTION_5_CELL])}
            for index in range(FLIGHT_COUNT)
        ]
        (cluster.directory / "batch.json").write_text(json.dumps({"flights": flights}))
        yield cluster


def forward_bytes(source: socket.socket, target: socket.socket, bytes_per_second: float) -> None:
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            target.sendall(data)
            time.sleep(len(data) / bytes_per_second)
        target.shutdown(socket.SHUT_WR)


def forward_connection(listener: socket.socket, port: int, bytes_per_second: float) -> None:
    with listener.accept()[0] as client, socket.socket() as node:
        # With the loopback device's segment size, the node's socket buffer would take the whole answer.
        node.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
        node.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16)
        node.connect((HOST, port))
        threading.Thread(target=forward_bytes, args=(client, node, math.inf), daemon=True).start()
        forward_bytes(node, client, bytes_per_second)


def check_batch_answer(cluster: Cluster, command: list[str], bytes_per_second: float) -> None:
    with socket.create_server((HOST, allocate_port())) as listener:
        arguments = (listener, cluster.nodes[cluster.names[0]]["api_port"], bytes_per_second)
        threading.Thread(target=forward_connection, args=arguments, daemon=True).start()
        header = f"authorization: Bearer {cluster.tokens['acme']}"
        url = f"https://{HOST}:{listener.getsockname()[1]}/v1/flights/batch"
        output = subprocess.check_output([*command, "--header", header, url], cwd=cluster.directory, timeout=60)
    assert len(output) > 3 << 20
    assert len(json.loads(output)["results"]) == FLIGHT_COUNT


def test_curl_and_nghttp_read_the_whole_answer(cluster: Cluster) -> None:
    curl = ["curl", "--silent", "--http2", "--data-binary", "@batch.json"]
    for bytes_per_second in (3e6, 12e6, 100e6):
        check_batch_answer(cluster, [*curl, "--cacert", str(cluster.cluster_directory / "ca.crt")], bytes_per_second)
        for bit_count in (16, 20, 30):
            options = [f"--window-bits={bit_count}", f"--connection-window-bits={bit_count}"]
            check_batch_answer(cluster, ["nghttp", "--no-verify-peer", "--data=batch.json", *options], bytes_per_second)
