"""Crashes and graceful stops beside a failed node. The three nodes are A, B and C."""

import json
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import pytest

from cluster_harness import (
    Cluster,
    allocate_port,
    create_clock_environment,
    create_flight,
    get_slot_start,
    poll_until,
    require,
)
from cluster_harness.disk_faults import DiskFaults
from cluster_harness.scenarios import create_indexed_flight, create_small_cluster

NODE_A, NODE_B, NODE_C = "region0-0", "region1-0", "region2-0"
# Longer than the timeout after which peers record a silent node as absent.
ABSENCE_SECONDS = 35
# A restart that takes less time needs no voter.
MAX_INTERRUPTION_SECONDS = 10

waits_for_attestation = pytest.mark.known_bug("majority-waits-for-attestation")


def assert_majority_decides(cluster, majority, node, plan, timeout_seconds):
    if cluster.poll_until_healthy(*majority, timeout_seconds=timeout_seconds):
        cluster.submit_plan(plan, None, node=node)
    response = cluster.send_request("/v1/plans", plan, node=node, timeout_seconds=12)
    assert response.status == 200, cluster.read_health(*majority)


# Each fault returns the nodes that run and are connected afterwards.


def heal_absent_node_after_crash_of_peer(cluster):
    cluster.isolate_node(NODE_A)
    time.sleep(ABSENCE_SECONDS)
    cluster.kill_nodes(NODE_B)
    cluster.heal_links()
    return NODE_A, NODE_C


def restart_node_after_crash_of_peer(cluster, signal_number):
    """Behind the proxies no connection is refused, so only a SIGTERM leads to a suspension."""
    (cluster.terminate_nodes if signal_number == signal.SIGTERM else cluster.kill_nodes)(NODE_A)
    time.sleep(5)
    cluster.kill_nodes(NODE_B)
    cluster.launch_nodes(NODE_A)
    return NODE_A, NODE_C


def crash_beside_isolated_node(cluster, isolation_seconds=ABSENCE_SECONDS, reboots=False, clock_step_seconds=0):
    cluster.isolate_node(NODE_A)
    time.sleep(isolation_seconds)
    cluster.kill_nodes(NODE_B)
    if reboots:
        cluster.erase_restart_records()
    cluster.launch_nodes(NODE_B, environment=create_clock_environment(clock_step_seconds))
    return NODE_B, NODE_C


def restart_majority_after_long_full_stop(cluster):
    cluster.kill_nodes()
    time.sleep(MAX_INTERRUPTION_SECONDS)
    cluster.launch_nodes(NODE_B, NODE_C)
    return NODE_B, NODE_C


def restart_majority_after_short_full_stop(cluster):
    start = time.monotonic()
    cluster.kill_nodes()
    cluster.launch_nodes(NODE_B, NODE_C)
    cluster.wait_until_live(NODE_B, NODE_C)
    is_fast = time.monotonic() - start < MAX_INTERRUPTION_SECONDS - 2
    require(is_fast or cluster.poll_until_healthy(NODE_B, NODE_C, timeout_seconds=40), "the nodes started too slowly")
    return NODE_B, NODE_C


@pytest.mark.slow
@pytest.mark.parametrize(
    ("cause_fault", "timeout_seconds"),
    [
        pytest.param(partial(crash_beside_isolated_node, reboots=True), 40, id="reboot", marks=waits_for_attestation),
        pytest.param(heal_absent_node_after_crash_of_peer, 40, id="suspended"),
        pytest.param(
            partial(crash_beside_isolated_node, clock_step_seconds=3), 45, id="clock-step", marks=waits_for_attestation
        ),
        pytest.param(crash_beside_isolated_node, 40, id="late-crash"),
        pytest.param(partial(crash_beside_isolated_node, isolation_seconds=3), 40, id="crash"),
        pytest.param(restart_majority_after_long_full_stop, 40, id="full-stop", marks=waits_for_attestation),
        pytest.param(restart_majority_after_short_full_stop, 40, id="short-stop", marks=pytest.mark.needs_idle_cores),
        pytest.param(partial(restart_node_after_crash_of_peer, signal_number=signal.SIGKILL), 40, id="killed"),
        pytest.param(
            partial(restart_node_after_crash_of_peer, signal_number=signal.SIGTERM),
            40,
            id="terminated",
            marks=waits_for_attestation,
        ),
    ],
)
def test_connected_majority_decides_without_operator(cause_fault, timeout_seconds):
    with create_small_cluster(has_proxies=True) as cluster:
        cluster.submit_plan(create_indexed_flight("before", 0), node=NODE_C)
        assert_majority_decides(
            cluster, cause_fault(cluster), NODE_C, create_indexed_flight("after", 1), timeout_seconds
        )


@pytest.mark.slow
def test_half_of_group_recovers_node_only_if_earlier_process_has_stopped():
    """One of four regions is silent. A copy of the node's cluster directory stands for a new machine."""
    with create_small_cluster(region_count=4, has_proxies=True) as cluster:
        majority = [NODE_A, NODE_B, NODE_C]
        plan = cluster.submit_plan(create_indexed_flight("before", 0))
        cluster.isolate_node("region3-0")
        cluster.kill_nodes(NODE_A)
        cluster.erase_disk(NODE_A)
        cluster.launch_nodes(NODE_A)
        assert_majority_decides(cluster, majority, NODE_A, create_indexed_flight("same-machine", 1), 90)

        cluster.kill_nodes(NODE_A)
        cluster.erase_disk(NODE_A)
        directory = cluster.get_node_cluster_directory(NODE_A)
        shutil.copytree(directory.rename(cluster.directory / "earlier-machine"), directory)
        cluster.launch_nodes(NODE_A)
        assert poll_until(lambda: "earlier process may still run" in str(cluster.read_health(NODE_A)), 90, 0.5)
        assert not cluster.poll_until_healthy(NODE_A, timeout_seconds=3)

        assert f"no earlier process of {NODE_A}" in cluster.run_command("cluster", "attest").stdout
        assert_majority_decides(cluster, majority, NODE_A, create_indexed_flight("new-machine", 2), 90)
        assert cluster.read_plan(plan["id"], node=NODE_A)["status"] == "admitted"


def test_full_restart_resumes_with_one_broken_link():
    with Cluster() as cluster:
        cluster.submit_plan(create_indexed_flight("before", 0))
        cluster.kill_nodes()
        unused_port = allocate_port()
        cluster.set_peer_port(NODE_A, NODE_C, unused_port)
        cluster.set_peer_port(NODE_C, NODE_A, unused_port)
        cluster.launch_nodes()
        assert poll_until(lambda: any(map(cluster.are_healthy, cluster.names)), 60, 1), cluster.read_health()


def stall_node(cluster, name):
    cluster.signal_nodes(signal.SIGSTOP, name)
    time.sleep(1)
    cluster.signal_nodes(signal.SIGCONT, name)


def test_node_rejoins_after_sigterm_just_after_a_stall():
    """C is paused. B stalls for 1 s, and gets SIGTERM 20 ms later. This is a race, so it runs three times."""
    with create_small_cluster(round_trip_ms=120) as cluster:
        for index in range(3):
            cluster.wait_until_healthy()
            cluster.submit_plan(create_indexed_flight(f"before-{index}", 2 * index))
            time.sleep(2)
            cluster.signal_nodes(signal.SIGSTOP, NODE_C)
            time.sleep(2)
            stall_node(cluster, NODE_B)
            time.sleep(0.02)
            cluster.terminate_nodes(NODE_B)
            cluster.launch_nodes(NODE_B)
            plan = create_indexed_flight(f"after-{index}", 2 * index + 1)
            assert_majority_decides(cluster, [NODE_A, NODE_B], NODE_A, plan, 45)
            cluster.signal_nodes(signal.SIGCONT, NODE_C)


def test_node_rejoins_after_sigterm_while_its_stream_has_a_surrogate():
    with create_small_cluster() as cluster:
        for index, name in enumerate(cluster.names):
            cluster.submit_plan(create_indexed_flight(f"before-{index}", index), node=name)
        time.sleep(3)
        stall_node(cluster, NODE_B)
        time.sleep(0.15)
        cluster.signal_nodes(signal.SIGSTOP, NODE_C)
        cluster.terminate_nodes(NODE_B)
        cluster.launch_nodes(NODE_B)
        assert_majority_decides(cluster, [NODE_A, NODE_B], NODE_A, create_indexed_flight("after", 3), 45)


def test_node_rejoins_after_sigterm_on_a_slow_disk_and_a_reboot():
    with create_small_cluster(auto_start=False) as cluster:
        faults = DiskFaults(cluster.directory)
        cluster.launch_nodes(NODE_A, NODE_C)
        cluster.launch_nodes(NODE_B, environment=faults.environment)
        cluster.wait_until_healthy()
        cluster.signal_nodes(signal.SIGSTOP, NODE_C)
        time.sleep(3)
        faults.delay_writes(".log", 2500)
        time.sleep(3)
        cluster.terminate_nodes(NODE_B)
        cluster.erase_restart_records()
        cluster.launch_nodes(NODE_B)
        assert_majority_decides(cluster, [NODE_A, NODE_B], NODE_A, create_indexed_flight("after", 0), 45)


def test_one_of_two_processes_with_the_same_name_exits():
    """The second process runs as the last node, with its own data and ports, which its peers do not know."""
    with create_small_cluster() as cluster:
        first_process = cluster.processes[NODE_C]
        topology_path = shutil.copytree(cluster.cluster_directory, cluster.directory / "second") / "topology.json"
        topology = json.loads(topology_path.read_text())
        topology["nodes"][2] |= {field: allocate_port() for field in ("peer_port", "api_port", "grpc_port")}
        topology_path.write_text(json.dumps(topology))
        cluster.use_successor("second")
        cluster.launch_nodes(NODE_C)
        processes = [first_process, cluster.processes[NODE_C]]
        exited_processes = poll_until(lambda: [process for process in processes if process.poll() is not None], 45)
        assert exited_processes
        assert "another process runs as node" in exited_processes[0].read_output()


def test_sigterm_completes_requests_with_several_steps():
    """SIGTERM follows 0.1 s after the last of 10 flights that must be delayed."""
    with Cluster(is_secure=True, round_trip_ms=200) as cluster, ThreadPoolExecutor(10) as executor:
        start = get_slot_start(1800)

        def send_flight(reference):
            body = {"plan": create_flight(reference, start)}
            return cluster.send_request("/v1/flights?max_delay_seconds=600", body, operator="acme")

        cluster.submit_plan(create_flight("conflicting", start, 120, operator="city", units=4))
        require(send_flight("warm-up").status == 200, "the first flight has no verdict")
        futures = []
        for index in range(10):
            futures.append(executor.submit(send_flight, f"order-{index}"))
            time.sleep(0.1)
        cluster.signal_nodes(signal.SIGTERM, NODE_A)
        for future in futures:
            status, answer = future.result()
            assert status != 504 or "shutting down" not in answer["error"]["message"]
