"""No node serves a history other than its cluster's. The three nodes are A, B and C."""

import json
import os
import shutil
import signal
import time
from pathlib import Path

import pytest

from cluster_harness import (
    CURRENT_LAUNCHER,
    Cluster,
    allocate_port,
    create_flight,
    get_launcher,
    get_slot_start,
    poll_until,
    wait_until,
)

NODE_A, NODE_B, NODE_C = "region0-0", "region1-0", "region2-0"


def has_health_message(cluster, name, text):
    return text in str(cluster.read_health(name)[name].body)


def recreate_machine(cluster, original_files):
    cluster.erase_disk(NODE_A)
    shutil.rmtree(cluster.get_node_cluster_directory(NODE_A))
    original_files.rename(cluster.get_node_cluster_directory(NODE_A))


def remove_start_markers(cluster, state_directory):
    cluster_id = json.loads((cluster.cluster_directory / "cluster.json").read_text())["cluster_id"]
    Path(f"/dev/shm/skyway-{os.geteuid()}/started-{cluster_id}-{NODE_A}").unlink(missing_ok=True)
    shutil.rmtree(state_directory, ignore_errors=True)


@pytest.mark.parametrize("is_new_machine", [False, True])
def test_rebuilt_first_node_waits_while_the_added_regions_are_paused(is_new_machine, tmp_path):
    """A has only the files of `init`. A new machine also lacks the start markers, and starts two hours later."""
    with Cluster(region_count=1, environment={"XDG_STATE_HOME": str(tmp_path / "state")}) as cluster:
        original_files = shutil.copytree(cluster.cluster_directory, cluster.directory / "original")
        cluster.start_layout_change([0, 1, 2]).wait_for_result()
        cluster.kill_nodes(NODE_A)
        recreate_machine(cluster, original_files)
        if is_new_machine:
            remove_start_markers(cluster, tmp_path / "state")
            cluster.clock_offset_seconds = 7200
        cluster.signal_nodes(signal.SIGSTOP, NODE_B, NODE_C)
        cluster.launch_nodes(NODE_A)
        cluster.wait_until_live(NODE_A)
        assert not cluster.poll_until_healthy(NODE_A, timeout_seconds=8)
        assert has_health_message(cluster, NODE_A, "skyway cluster bootstrap" if is_new_machine else "skyway salvage")


@pytest.mark.known_bug("recreated-machines-start-second-history")
def test_machines_that_are_all_recreated_within_an_hour_do_not_serve(tmp_path):
    with Cluster(region_count=1, environment={"XDG_STATE_HOME": str(tmp_path / "state")}) as cluster:
        original_files = shutil.copytree(cluster.cluster_directory, cluster.directory / "original")
        cluster.submit_plan(create_flight("lost", get_slot_start(3600)))
        cluster.kill_nodes()
        recreate_machine(cluster, original_files)
        remove_start_markers(cluster, tmp_path / "state")
        cluster.launch_nodes()
        assert not cluster.poll_until_healthy(timeout_seconds=120)


@pytest.mark.slow
def test_paused_process_of_a_moved_node_neither_commits_nor_answers():
    """A holds C's proxy, and is paused. C and a copy of A are attested, and admit a plan. Then only A and B run."""
    with Cluster() as cluster:
        start = get_slot_start(3600)
        cancelled_id = cluster.submit_plan(create_flight("cancelled", start + 600))["id"]
        cluster.kill_nodes(NODE_C)
        time.sleep(5)
        cluster.kill_nodes(NODE_B)
        earlier_process, earlier_node = cluster.processes.pop(NODE_A), cluster.nodes[NODE_A]
        earlier_process.send_signal(signal.SIGSTOP)

        earlier_directories = cluster.cluster_directory, cluster.data_root
        shutil.copytree(cluster.cluster_directory, cluster.directory / "moved")
        shutil.copytree(cluster.data_root, cluster.directory / "moved-data")
        cluster.use_successor("moved")
        cluster.nodes[NODE_A] = earlier_node | {key: allocate_port() for key in ("peer_port", "api_port", "grpc_port")}
        cluster.run_command("reconfigure", "addresses", f"--topology={cluster.write_topology(range(3))}")
        cluster.launch_nodes(NODE_A, NODE_C)
        for name in (NODE_A, NODE_C):
            wait_until(lambda name=name: has_health_message(cluster, name, "cluster attest"), 90, f"{name} waits")
        cluster.run_command("cluster", "attest")
        cluster.submit_plan(create_flight("first", start, units=4) | {"replaces": [cancelled_id]})
        cluster.kill_nodes(NODE_A, NODE_C)

        cluster.cluster_directory, cluster.data_root = earlier_directories
        cluster.nodes[NODE_A], cluster.processes[NODE_A] = earlier_node, earlier_process
        earlier_process.send_signal(signal.SIGCONT)
        cluster.launch_nodes(NODE_B)
        cluster.wait_until_live(NODE_A, NODE_B)
        cluster.poll_until_healthy(NODE_A, NODE_B, timeout_seconds=10)
        assert cluster.send_request("/v1/plans", create_flight("rival", start, units=4)).status == 503
        assert cluster.send_request(f"/v1/plans/{cancelled_id}").status == 503


def test_cluster_that_0_3_0_forced_opens_whole_and_refuses_the_disk_that_it_lost():
    survivor, erased_node, lost_node = (f"region{index}-1" for index in range(3))
    with Cluster(shard_count=2, launcher=get_launcher("0.3.0")) as cluster:
        cells = [shard_cells[0] for shard_cells in cluster.group_cells_by_shard()]
        start = get_slot_start(3600)
        cluster.kill_nodes(survivor)
        cluster.submit_plan(create_flight("missed by the survivor", start, cells=cells, units=4), node=NODE_B)
        cluster.kill_nodes(erased_node, lost_node)
        cluster.erase_disk(erased_node)
        lost_disk = cluster.get_data_directory(lost_node).rename(cluster.directory / "lost-disk")
        cluster.launch_nodes(survivor, options=["--force-recovery"])
        cluster.wait_until_live(survivor)
        cluster.start_nodes(erased_node, lost_node)
        cluster.submit_plan(create_flight("after", start + 600, cells=cells))
        expected_digest = cluster.require_answer("/v1/state?consistency=latest")["digest"]

        cluster.terminate_nodes()
        cluster.launcher = CURRENT_LAUNCHER
        cluster.start_nodes()
        digests = {
            cluster.require_answer("/v1/state?consistency=latest", node=name)["digest"] for name in cluster.names
        }
        assert digests == {expected_digest}
        assert cluster.submit_plan(create_flight("rival", start, cells=cells[1:]), None)["status"] == "excluded"

        cluster.kill_nodes(lost_node)
        cluster.erase_disk(lost_node)
        lost_disk.rename(cluster.get_data_directory(lost_node))
        cluster.launch_nodes(lost_node)
        assert poll_until(cluster.processes[lost_node].poll, 60) == 1
        assert "keep its data directory" in cluster.processes[lost_node].read_output()


def force_two_recoveries(cluster):
    """A and then B are forced without each other. Each leaves a disk of C as copy-of-NODE."""
    start = get_slot_start(3600)
    cluster.submit_plan(create_flight("common", start + 600))
    cluster.terminate_nodes()
    cluster.erase_disk(NODE_C)
    for survivor in (NODE_A, NODE_B):
        cluster.launch_nodes(survivor, options=["--force-recovery"])
        cluster.wait_until_live(survivor)
        cluster.start_nodes(NODE_C)
        cluster.submit_plan(create_flight(survivor, start, units=4), node=survivor)
        cluster.terminate_nodes(survivor, NODE_C)
        cluster.get_data_directory(NODE_C).rename(cluster.directory / f"copy-of-{survivor}")


@pytest.mark.parametrize("is_winner_late", [False, True])
def test_disks_of_two_forced_recoveries_of_0_3_0_do_not_mix(is_winner_late):
    """C has a disk of the recovery that the group continues."""
    with Cluster(launcher=get_launcher("0.3.0")) as cluster:
        force_two_recoveries(cluster)
        kept, refused = (NODE_A, NODE_B) if is_winner_late else (NODE_B, NODE_A)
        (cluster.directory / f"copy-of-{kept}").rename(cluster.get_data_directory(NODE_C))
        cluster.launcher = CURRENT_LAUNCHER
        cluster.launch_nodes(kept)
        if is_winner_late:
            cluster.launch_nodes(NODE_C)
            for name in (kept, NODE_C):
                state_file = cluster.get_data_directory(name) / "forced-recovery.json"
                wait_until(lambda file=state_file: file.exists() and "true" in file.read_text(), 90, f"{name} confirms")
        cluster.launch_nodes(refused)
        assert poll_until(cluster.processes[refused].poll, 90) == 1
        assert "forced another recovery" in cluster.processes[refused].read_output()

        if not is_winner_late:
            cluster.launch_nodes(NODE_C)
        cluster.erase_disk(refused)
        cluster.launch_nodes(refused)
        cluster.wait_until_healthy()
        plans = cluster.require_answer("/v1/plans?consistency=latest", node=refused)["plans"]
        assert [plan["reference"] for plan in plans] == ["common", kept]
