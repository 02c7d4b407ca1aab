"""A Node.js client with many streaming calls on one connection."""

import subprocess
import time
from pathlib import Path

import pytest

from cluster_harness import HOST, Cluster, derive_cell, get_slot_start, require, wait_until
from cluster_harness.grpc_api import encode_field, frame_message

CALL_COUNT = 150
PLAN_COUNT = 5000


def create_cell(index):
    return derive_cell(**{f"d{9 - digit}": index // 7**digit % 7 for digit in range(7)})


def encode_request(index, start):
    window = encode_field(1, encode_field(1, start)) + encode_field(2, encode_field(1, start + 60))
    cells = b"".join(encode_field(1, create_cell(30 * index + offset)) for offset in range(30))
    reservation = cells + encode_field(2, 1) + encode_field(3, window)
    plan = encode_field(1, "acme") + encode_field(2, f"f{index}") + encode_field(5, reservation)
    request = encode_field(1, plan) + encode_field(4, index)
    return frame_message(request)


def has_connection(port):
    return bool(subprocess.check_output(["ss", "-Htn", "state", "established", f"sport = :{port}"]).strip())


@pytest.mark.needs_idle_cores
def test_every_bulk_call_of_a_client_that_obeys_flow_control_ends_with_a_status():
    with Cluster(region_count=1, is_secure=True, heap_mib=2458, java_options="") as cluster:
        start, port = get_slot_start(3600), cluster.nodes["region0-0"]["grpc_port"]
        (cluster.directory / "messages.bin").write_bytes(
            b"".join(encode_request(index, start) for index in range(PLAN_COUNT))
        )
        arguments = [f"https://{HOST}:{port}", "cluster/ca.crt", cluster.tokens["acme"], "messages.bin", CALL_COUNT]
        client = cluster.start_process("node", Path(__file__).with_name("bulk-grpc-client.mjs"), *arguments)
        wait_until(lambda: has_connection(port), 30, "the client has connected")
        # Node.js does not always report the close, so the node's socket is polled.
        while client.poll() is None and has_connection(port):
            time.sleep(0.5)
        result = client.wait_for_result(5, check=False)
        assert result.exit_code is not None, "the node's socket is closed, and calls are unfinished"
        (outcomes,) = result.parse_json_lines()
        assert "no status" not in outcomes
        require(sum(outcomes.values()) == CALL_COUNT, f"only {outcomes} of {CALL_COUNT} calls ended within 70 s")
