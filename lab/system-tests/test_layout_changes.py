"""Faults during and after `layout change`. The first three nodes are A, B and C."""

import contextlib
import shutil
import signal
import socket
import struct
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster_harness import (
    CELL,
    HOST,
    Cluster,
    create_flight,
    create_plan,
    create_window,
    get_slot_start,
    poll_until,
    require_trigger,
    wait_until,
)

NODE_A, NODE_B, NODE_C, NODE_D = (f"region{index}-0" for index in range(4))
# The first region checkpoints its stores at each multiple of the interval, and the next a third of it later.
ANNOUNCEMENT_SECONDS = 6
CHECKPOINT_INTERVAL_SECONDS = 5


def read_progress(cluster, node):
    return cluster.send_request("/v1/cluster/layout/progress", node=node, timeout_seconds=3).body


def wait_for_handover(cluster, timeout_seconds):
    wait_until(
        lambda: read_progress(cluster, NODE_A).get("handover_admitted"), timeout_seconds, "A has the handover", 0.01
    )


def test_added_node_with_an_empty_disk_opens_its_api_only_when_it_serves():
    """Its cluster directory is the one that it was given during the change."""
    with Cluster(region_count=1) as cluster:
        command = cluster.start_layout_change([0, 1, 2])
        given_files = shutil.copytree(cluster.cluster_directory, cluster.directory / "given")
        command.wait_for_result()
        cluster.wait_until_healthy()
        cluster.kill_nodes(NODE_C)
        cluster.erase_disk(NODE_C)
        shutil.rmtree(cluster.get_node_cluster_directory(NODE_C))
        given_files.rename(cluster.get_node_cluster_directory(NODE_C))
        cluster.launch_nodes(NODE_C)
        assert (
            wait_until(lambda: cluster.send_request("/v1/state", node=NODE_C).status, 90, "the API is open", 0.01)
            == 200
        )


def test_empty_node_makes_no_first_start_while_an_unknown_generation_connects():
    """A node of another shard connects in a later generation, and its offer of the layouts may never arrive."""
    with Cluster(region_count=1, auto_start=False) as cluster:
        cluster_version, transport_id, traffic_class = 6, 0x1234, 0
        preamble = struct.pack(
            ">4s3HqB?", b"SKYW", *[cluster_version] * 3, transport_id, traffic_class, cluster.is_secure
        )

        def connect_and_read_recovery():
            with (
                contextlib.suppress(OSError),
                socket.create_connection((HOST, cluster.nodes[NODE_A]["peer_port"])) as peer,
            ):
                peer.sendall(preamble)
            response = cluster.send_request("/v1/recovery", timeout_seconds=1)
            assert response.status != 200 or not response.body["voting"]
            return response.status == 200 and "skyway salvage" in response.body["detail"]

        cluster.launch_nodes()
        wait_until(connect_and_read_recovery, 120, "the node advises a salvage", 0.1)


def test_added_node_deletes_its_plans_after_an_abort():
    reference = "flight-that-the-new-node-copies"
    with Cluster(region_count=1) as cluster:

        def list_copies():
            files = cluster.get_data_directory(NODE_B).rglob("plans.blocks")
            return [file for file in files if reference.encode() in file.read_bytes()]

        cluster.submit_plan(create_flight(reference, cluster.get_time() + 600))
        command = cluster.start_layout_change([0, 1])
        command.wait_for_output("starting the new groups")
        command.kill()
        wait_until(list_copies, 60, "B has copied the plan", 0.5)
        cluster.run_command("layout", "abort")
        cluster.processes[NODE_B].wait(60)
        assert list_copies() == []


def test_attestation_resumes_after_all_nodes_crash_in_a_handover():
    """D replaces the failed C. The crash follows A's checkpoint of the handover, and precedes the new stores' sync."""
    names = [NODE_A, NODE_B, NODE_D]
    with Cluster() as cluster:

        def read_successor(name):
            return read_progress(cluster, name).get("successor") or {}

        def attest_and_check_health():
            cluster.run_command("cluster", "attest", check=False)
            return cluster.are_healthy(*names)

        cluster.submit_plan(create_flight("before", get_slot_start(3600)))
        cluster.kill_nodes(NODE_C)
        command = cluster.start_layout_change([0, 1, 3])
        path = "/v1/configuration?consistency=local"
        wait_until(lambda: cluster.send_request(path).body.get("version"), 90, "the handover is announced", 0.005)
        # Pausing the command only selects the instant of the handover.
        command.send_signal(signal.SIGSTOP)
        wait_until(
            lambda: all(read_successor(name).get("stage") == "following" for name in names), 60, "all nodes follow"
        )
        time.sleep(ANNOUNCEMENT_SECONDS)
        checkpoint_time = ((time.time() + 1.5) // CHECKPOINT_INTERVAL_SECONDS + 1) * CHECKPOINT_INTERVAL_SECONDS
        time.sleep(checkpoint_time - 0.95 - time.time())
        command.send_signal(signal.SIGCONT)
        wait_for_handover(cluster, 0.9)
        remaining_seconds = checkpoint_time + 0.8 - time.time()
        require_trigger(remaining_seconds > 0, "the handover was reported after the time of the crash")
        time.sleep(remaining_seconds)
        cluster.kill_nodes()
        command.kill()
        cluster.erase_restart_records()
        cluster.launch_nodes(*names)
        cluster.wait_until_live(*names)
        assert poll_until(attest_and_check_health, 45, 3), cluster.read_health(*names)


@pytest.mark.slow
def test_disk_copy_from_before_a_change_does_not_drop_an_acknowledged_plan():
    """While C is down, A and B admit a plan. Then A is erased, B gets its old disk, and all start after a reboot."""
    with Cluster() as cluster:
        start = get_slot_start(3600)
        cluster.submit_plan(create_flight("early", start + 600))
        time.sleep(2)
        cluster.signal_nodes(signal.SIGSTOP, NODE_B)
        old_copy = shutil.copytree(cluster.get_data_directory(NODE_B), cluster.directory / "old-copy")
        cluster.signal_nodes(signal.SIGCONT, NODE_B)
        cluster.run_command("layout", "change", "--partitions=2")
        cluster.wait_until_healthy()
        cluster.kill_nodes(NODE_C)
        cluster.submit_plan(create_flight("first", start, units=4))
        cluster.kill_nodes()
        cluster.erase_disk(NODE_A)
        shutil.rmtree(cluster.get_data_directory(NODE_B))
        old_copy.rename(cluster.get_data_directory(NODE_B))
        cluster.erase_restart_records()
        cluster.launch_nodes()
        cluster.wait_until_live()
        cluster.poll_until_healthy(NODE_C, timeout_seconds=30)
        response = cluster.send_request("/v1/plans", create_flight("conflicting", start, units=4), node=NODE_C)
        assert response.body.get("status") != "admitted"


def test_change_completes_when_the_only_remaining_node_crashes_in_the_handover():
    with Cluster(is_secure=True) as cluster:
        cluster.submit_plan(create_flight("before", get_slot_start(3600)))
        command = cluster.start_layout_change([0, 3, 4])
        wait_for_handover(cluster, 90)
        cluster.kill_nodes(NODE_A)
        time.sleep(2)
        plan, responses = create_flight("after", get_slot_start(3600)), {}

        def submit_to_all_nodes():
            for name in cluster.processes:
                responses[name] = cluster.send_request("/v1/plans", plan, node=name, timeout_seconds=15)
            return any(response.status == 200 for response in responses.values())

        assert poll_until(submit_to_all_nodes, 45, 1), responses
        result = command.wait_for_result(45, check=False)
        assert result.exit_code == 0, result


@pytest.mark.slow
@pytest.mark.parametrize(
    ("restarts", "attests"),
    [
        (False, False),
        pytest.param(True, False, marks=pytest.mark.known_bug("unused-disk-needs-attestation")),
        (True, True),
    ],
)
def test_new_group_resumes_when_one_node_missed_the_change_and_another_lost_its_disk(restarts, attests):
    with Cluster() as cluster:
        cluster.submit_plan(create_flight("before", get_slot_start(3600)))
        cluster.kill_nodes(NODE_C)
        cluster.run_command("layout", "change", "--partitions=2")
        cluster.submit_plan(create_flight("after", get_slot_start(3600)))
        cluster.kill_nodes(NODE_B)
        cluster.erase_disk(NODE_B)
        cluster.erase_restart_records()
        cluster.launch_nodes(NODE_C)
        time.sleep(15)
        if restarts:
            wait_until(lambda: f"voting: {NODE_A}" in str(cluster.read_health(NODE_C)), 90, "A has answered C")
            cluster.kill_nodes(NODE_C)
            cluster.launch_nodes(NODE_C)
        cluster.launch_nodes(NODE_B)
        if attests:
            cluster.wait_until_live(NODE_B, NODE_C)
            cluster.run_command("cluster", "attest")
        assert cluster.poll_until_healthy(timeout_seconds=50), cluster.read_health()


def test_node_that_missed_an_added_corridor_does_not_refuse_a_resent_plan_finally():
    def create_networks(corridor_name):
        return {"corridor_networks": [{"name": "city", "corridors": [{"name": corridor_name, "cells": [CELL]}]}]}

    with Cluster(airspace=create_networks("old")) as cluster, ThreadPoolExecutor() as executor:
        cluster.signal_nodes(signal.SIGSTOP, NODE_C)
        cluster.run_command("layout", "change", f"--add-corridors={cluster.write_json(create_networks('new'))}")
        closure = {"type": "corridor_closure", "corridors": ["new"], **create_window(get_slot_start(3600), 3600)}
        plan = create_plan("city", "works", constraints=[closure])
        session = cluster.submit_plan(plan)["session"]
        future = executor.submit(cluster.send_request, "/v1/plans", plan, node=NODE_C, session=session)
        time.sleep(0.5)
        cluster.signal_nodes(signal.SIGCONT, NODE_C)
        assert future.result().status != 400, future.result()


def test_rebalance_keeps_the_partitions_of_each_shard():
    with Cluster(region_count=1, shard_count=2, init_options=["--partitions=2"]) as cluster:
        for index in range(20):
            cluster.submit_plan(create_flight("flight", get_slot_start(3600 + 60 * index)))
        cluster.run_command("layout", "change", "--rebalance")
        assert cluster.require_answer("/v1/cluster")["shard_map"]["partition_shards"] == [0, 0, 1, 1]
