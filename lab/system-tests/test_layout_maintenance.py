"""Layout changes beside a failed region, and commands that edit the cluster directory at the same time."""

import fcntl
import itertools
import json
import re
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest

from cluster_harness import (
    Cluster,
    allocate_port,
    create_flight,
    derive_cell,
    get_slot_start,
    poll_until,
    require,
    wait_until,
)
from cluster_harness.http_servers import QuietHandler, run_http_server

NODE_A, NODE_B, NODE_C = (f"region{index}-0" for index in range(3))
PROGRESS_PATH = "/v1/cluster/layout/progress"


@contextmanager
def replace_with_stalled_api(cluster, name):
    """Acts like a node that is cut off from its peers: it repeats its last report, and refuses all else with 503."""
    report = cluster.require_answer(PROGRESS_PATH, node=name)

    class StalledHandler(QuietHandler):
        def send_answer(self):
            self.rfile.read(int(self.headers.get("Content-Length", 0)))
            is_report = self.path == PROGRESS_PATH
            content = json.dumps(report if is_report else {"error": "unavailable", "message": "no majority"}).encode()
            self.send_response(200 if is_report else 503)
            self.send_header("Content-Length", str(len(content)))
            self.end_headers()
            self.wfile.write(content)

        do_GET = do_POST = send_answer

    cluster.kill_nodes(name)
    with run_http_server(StalledHandler, port=cluster.nodes[name]["api_port"]):
        yield


def move_node(cluster, name, region_count):
    cluster.nodes[name] |= {field: allocate_port() for field in ("peer_port", "api_port", "grpc_port")}
    cluster.run_command("reconfigure", "addresses", f"--topology={cluster.write_topology(range(region_count))}")
    restart_with_latest_files(cluster, name)


def restart_with_latest_files(cluster, name):
    cluster.terminate_nodes(name)
    cluster.copy_cluster_directory(name)
    cluster.start_nodes(name)


def read_recorded_node(cluster, name):
    nodes = json.loads((cluster.cluster_directory / "topology.json").read_text())["nodes"]
    return next(node for node in nodes if node["name"] == name)


def test_change_removes_a_region_whose_node_answers_but_has_stalled():
    with Cluster() as cluster, replace_with_stalled_api(cluster, NODE_C):
        cluster.run_command("layout", "change", f"--topology={cluster.write_topology([0, 1])}", timeout_seconds=90)
        assert cluster.require_answer("/v1/cluster")["generation"] == 1


def test_shard_splits_while_a_region_is_down_and_that_region_joins_later():
    with Cluster() as cluster:
        verdict = cluster.submit_plan(create_flight("before", get_slot_start(3600)))
        cluster.kill_nodes(NODE_C)
        command = cluster.start_command("layout", "change", f"--topology={cluster.write_topology(range(3), 2)}")
        command.wait_for_output("start them")
        cluster.launch_nodes("region0-1", "region1-1")
        assert f"reach their peers: {NODE_C}, region2-1" in command.wait_for_result(120).stdout

        cluster.start_nodes(NODE_C, "region2-1")
        assert cluster.read_plan(verdict["id"], node="region2-1")["position"] == verdict["position"]


@pytest.mark.known_bug("layout-change-waits-for-minority")
def test_change_completes_without_the_node_of_an_added_region():
    with Cluster(region_count=2, init_options=["--partitions=1"]) as cluster:
        command = cluster.start_command("layout", "change", f"--topology={cluster.write_topology(range(3))}")
        command.wait_for_output("start them")

        result = command.wait_for_result(30, check=False)

        require(result.exit_code in (0, None), f"the command failed: {result}")
        assert result.exit_code == 0, result


def test_change_keeps_a_move_that_is_recorded_while_it_runs():
    with Cluster() as cluster:
        command = cluster.start_command("layout", "change", f"--topology={cluster.write_topology(range(4))}")
        command.wait_for_output("start them")
        move_node(cluster, NODE_B, 3)
        cluster.launch_nodes("region3-0")
        command.wait_for_result(120)

        assert read_recorded_node(cluster, NODE_B) == cluster.nodes[NODE_B]
        restart_with_latest_files(cluster, NODE_B)


def test_node_moves_after_the_nodes_have_completed_an_interrupted_change():
    with Cluster(region_count=1, init_options=["--partitions=1"]) as cluster:
        command = cluster.start_command("layout", "change", "--partitions=2")
        command.wait_for_output("the handover is decided")
        command.kill()
        wait_until(lambda: cluster.require_answer(PROGRESS_PATH)["layouts"]["generation"] == 1, 60, "the change ends")

        move_node(cluster, NODE_A, 1)

        assert cluster.run_command("layout", "change", "--partitions=2").stdout == "The change is complete.\n"
        assert read_recorded_node(cluster, NODE_A) == cluster.nodes[NODE_A]


def test_simultaneous_commands_share_one_change():
    with Cluster(region_count=1) as cluster:
        arguments = ("layout", "change", f"--topology={cluster.write_topology(range(2))}")
        commands = [cluster.start_command(*arguments) for _ in range(2)]
        for command in commands:
            command.wait_for_output("start them")
        assert sum("already in progress" in command.read_output() for command in commands) == 1
        cluster.launch_nodes(NODE_B)
        for command in commands:
            command.wait_for_result(120)


def test_abort_abandons_the_rival_successor_of_a_new_node():
    """The new node gets its files from a second copy of the cluster directory, with another successor."""
    with Cluster(region_count=1) as cluster:
        arguments = ("layout", "change", f"--topology={cluster.write_topology(range(3))}")
        copy = shutil.copytree(cluster.cluster_directory, cluster.get_node_cluster_directory(NODE_B))
        for directory in (copy, cluster.cluster_directory):
            command = cluster.start_launcher(*arguments, f"--cluster={directory}")
            command.wait_for_output("start them")
            command.kill()
        restart_with_latest_files(cluster, NODE_A)
        cluster.launch_nodes(NODE_B)
        cluster.wait_until_live(NODE_B)

        cluster.run_command("layout", "abort")

        assert len(cluster.require_answer("/v1/cluster/layout")["abandoned_ids"]) == 2
        cluster.processes[NODE_B].wait(60)


@pytest.mark.parametrize("arguments", [("config", "token-keys"), ("reconfigure", "token-keys")])
def test_key_rotation_waits_for_the_lock_and_then_reads_the_keys(arguments):
    with Cluster(region_count=1, is_secure=True, auto_start=arguments[0] == "config") as cluster:
        key_set_file = cluster.cluster_directory / "token-keys.json"
        key_count = len(json.loads(key_set_file.read_text())["keys"])
        with (cluster.cluster_directory / ".lock").open("w") as lock_file:
            fcntl.lockf(lock_file, fcntl.LOCK_EX)
            commands = [cluster.start_command(*arguments) for _ in range(2)]
            for command in commands:
                command.wait_for_output("waiting for another command")
        for command in commands:
            command.wait_for_result()
        assert len(json.loads(key_set_file.read_text())["keys"]) == key_count + 2


def test_node_that_missed_a_change_frees_its_disk_once_a_majority_has_the_plans():
    """A sparse file makes the old generation larger than the free space."""
    message = "the disk cannot hold two generations"
    with Cluster() as cluster:
        verdict = cluster.submit_plan(create_flight("before", get_slot_start(3600)))
        wait_until((cluster.get_data_directory(NODE_C) / "data-layout").exists, 30, "C has recorded its history")
        cluster.kill_nodes(NODE_C)
        padding = cluster.get_data_directory(NODE_C) / "state/padding"
        with padding.open("wb") as file:
            file.truncate(shutil.disk_usage(padding).total)
        cluster.run_command("layout", "change", "--partitions=2")
        cluster.kill_nodes(NODE_B)

        cluster.launch_nodes(NODE_C)
        cluster.processes[NODE_C].wait_for_output("the layouts have changed")
        time.sleep(3)
        assert padding.exists()

        cluster.kill_nodes(NODE_C)
        cluster.launch_nodes(NODE_B)
        cluster.wait_until_live(NODE_B)
        cluster.launch_nodes(NODE_C)
        cluster.wait_until_healthy()
        assert message in cluster.processes[NODE_C].read_output()
        assert not padding.exists()
        assert cluster.read_plan(verdict["id"], node=NODE_C)["position"] == verdict["position"]


@pytest.mark.slow
@pytest.mark.known_bug("missed-layout-change-fills-disk")
def test_node_that_missed_a_change_copies_only_with_enough_space_while_another_shard_is_down():
    """By the sparse file, the disk cannot hold both generations. A finished copy deletes that file too."""
    with Cluster(shard_count=2, init_options=["--partitions=1"]) as cluster:
        wait_until((cluster.get_data_directory(NODE_C) / "data-layout").exists, 30, "C has recorded its history")
        cluster.kill_nodes(NODE_C)
        padding = cluster.get_data_directory(NODE_C) / "state/padding"
        with padding.open("wb") as file:
            file.truncate(shutil.disk_usage(padding).total)
        cluster.run_command("layout", "change", "--partitions=2")
        cluster.kill_nodes("region0-1", "region1-1")

        cluster.launch_nodes(NODE_C)

        if poll_until(lambda: not padding.exists(), 120):
            assert "the disk cannot hold two generations" in cluster.processes[NODE_C].read_output()


@pytest.mark.known_bug("partitions-replace-balanced-map")
def test_new_shard_map_has_the_traffic_of_a_stopped_node():
    with Cluster(init_options=["--partitions=1"]) as cluster:

        def count_sampled_plans():
            output = cluster.run_command("layout", "change", "--partitions=2", "--dry-run").stdout
            return int(re.search(r"a sample of (\d+) plans", output)[1])

        for index in range(20):
            cluster.submit_plan(create_flight("flight", get_slot_start(3600 + 60 * index)), None, node=NODE_C)
        expected_count = wait_until(count_sampled_plans, 60, "the nodes have sampled plans")
        cluster.kill_nodes(NODE_C)

        assert count_sampled_plans() >= expected_count


def test_new_partitions_without_sampled_traffic_do_not_replace_a_balanced_map():
    with Cluster(region_count=1, shard_count=2) as cluster:
        cluster.run_command("layout", "change", "--partitions=2", "--dry-run")
        for index in range(20):
            cells = [derive_cell(d2=index % 7)]
            cluster.submit_plan(create_flight("flight", get_slot_start(3600 + 60 * index), cells=cells))
        cluster.run_command("layout", "change", "--rebalance")
        cluster.terminate_nodes()
        for name in cluster.names:
            (cluster.get_data_directory(name) / "traffic-sample.json.gz").unlink(missing_ok=True)
        cluster.start_nodes()

        result = cluster.run_command("layout", "change", "--partitions=2", check=False)

        assert result.exit_code == 1
        assert "would lose the balance" in result.stderr


def test_metrics_have_the_histogram_buckets_of_an_earlier_layout():
    with Cluster() as cluster:
        start, indexes = get_slot_start(3600), itertools.count()

        def submit_rival(index):
            return cluster.submit_plan(create_flight(f"rival-{index}", start + 60 * (index // 10), 120), None)

        def list_depth_series():
            return [series for series in cluster.read_metrics() if series.startswith("skyway_dependency_chains")]

        def has_deep_chain():
            with ThreadPoolExecutor(32) as executor:
                list(executor.map(submit_rival, itertools.islice(indexes, 200)))
            return len(list_depth_series()) > 1

        wait_until(has_deep_chain, 60, "plans have waited for each other", 1)
        cluster.run_command("layout", "change", "--partitions=2")
        cluster.wait_until_healthy()

        assert [cluster.send_request("/metrics", node=name).status for name in cluster.names] == [200] * 3
