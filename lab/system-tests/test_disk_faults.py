"""Slow disks and I/O errors."""

import collections
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster_harness import NO_ANSWER, Cluster, create_flight, poll_until, require, wait_until
from cluster_harness.disk_faults import DiskFaults
from cluster_harness.scenarios import DAY_SECONDS, advance_clocks, create_indexed_flight, create_small_cluster


@pytest.mark.parametrize("write_seconds", [2, 4, 8])
def test_bare_majority_decides_every_plan_while_log_writes_are_slow(write_seconds):
    with create_small_cluster(auto_start=False) as cluster, ThreadPoolExecutor(100) as executor:
        slow_node, client_node, failed_node = cluster.names
        faults = DiskFaults(cluster.directory)
        cluster.launch_nodes(client_node, failed_node)
        cluster.launch_nodes(slow_node, environment=faults.environment)
        cluster.wait_until_healthy()
        cluster.kill_nodes(failed_node)
        time.sleep(3)
        faults.delay_writes(".log", 1000 * write_seconds)
        time.sleep(3)
        futures = []
        for index in range(100):
            flight = create_indexed_flight(f"flight-{index}", index)
            futures.append(executor.submit(cluster.send_request, "/v1/plans?wait_ms=25000", flight, node=client_node))
            time.sleep(0.2)
        count_by_status = collections.Counter(future.result().status for future in futures)
        assert count_by_status[200] == 100, count_by_status


@pytest.mark.parametrize(
    "pattern", ["state/store/plans.blocks", "state/store/plans.descriptors", "state/store/index/*.sst", "identity.*"]
)
def test_node_with_an_unreadable_file_recovers_from_its_peers(pattern):
    with create_small_cluster(init_options=["--partitions=1"]) as cluster:
        node = cluster.names[0]
        cluster.submit_plan(create_indexed_flight("first", 0))
        cluster.terminate_nodes(node)
        faults = DiskFaults(cluster.directory)
        faults.fail_reads(max(cluster.get_data_directory(node).glob(pattern)))

        def has_exited():
            return cluster.processes[node].poll() is not None

        def try_start():
            cluster.launch_nodes(node, environment=faults.environment)
            wait_until(
                lambda: has_exited() or cluster.send_request("/v1/health").status != NO_ANSWER,
                90,
                f"{node} answers or exits",
            )
            return not has_exited()

        assert any(try_start() for _ in range(4)), "the node exited at four starts"
        assert cluster.poll_until_healthy(node, timeout_seconds=90), cluster.read_health()


def test_scrub_repairs_an_unreadable_block_whose_page_is_cached():
    with Cluster(init_options=["--partitions=1"], auto_start=False) as cluster:
        faults = DiskFaults(cluster.directory)
        cluster.environment = faults.environment
        cluster.start_nodes()
        cluster.submit_plan(create_indexed_flight("first", 0))

        faults.fail_direct_reads(cluster.get_data_directory(cluster.names[0]) / "state/store/plans.blocks")

        assert poll_until(lambda: cluster.read_metrics()["skyway_repaired_blocks_total"], 90, 1)


@pytest.mark.parametrize("finder", ["scrub", "start"])
def test_outage_of_a_disk_is_no_damage(finder):
    with Cluster(init_options=["--partitions=1"], auto_start=False) as cluster:
        faults, node = DiskFaults(cluster.directory), cluster.names[0]
        directory = cluster.get_data_directory(node)
        cluster.environment = faults.environment
        cluster.start_nodes()
        plan_id = cluster.submit_plan(create_indexed_flight("first", 0))["id"]
        wait_until(lambda: (directory / "state/store/plans.blocks").stat().st_size, 30, "the plan is stored")
        if finder == "start":
            cluster.terminate_nodes(node)

        faults.fail_all_reads(directory)
        if finder == "start":
            cluster.launch_nodes(node)
        process = cluster.processes[node]
        wait_until(
            lambda: process.poll() is not None or "a scrub has failed" in process.read_output(), 120, "a read fails"
        )
        time.sleep(5)
        faults.clear_fault()

        assert "replacing a damaged log segment" not in process.read_output()
        cluster.kill_nodes(node)
        cluster.start_nodes(node)
        assert not list(directory.glob("corrupt-*"))
        assert cluster.read_plan(plan_id)["active"]


def test_scrub_checks_tables_without_direct_io():
    with Cluster(init_options=["--partitions=1"], auto_start=False) as cluster:
        faults, node = DiskFaults(cluster.directory), cluster.names[0]
        store = cluster.get_data_directory(node) / "state/store"
        faults.refuse_direct_io("/state/store/")
        cluster.environment = faults.environment
        cluster.start_nodes()
        cluster.submit_plan(create_indexed_flight("first", 0))
        wait_until(lambda: len(list(store.glob("index/*.sst"))) > 1, 30, "the first table is committed")

        with min(store.glob("index/*.sst")).open("r+b") as table:
            table.write(b"damage")

        assert poll_until((store / "corruption.txt").exists, 90, 1), cluster.processes[node].read_output()[-1500:]


def test_repeated_archive_completes_after_a_failed_stub_write():
    with Cluster(region_count=1, clock_offset_seconds=-3 * DAY_SECONDS) as cluster:
        cluster.submit_plan(create_flight("flight", cluster.get_time() + 600))
        faults = DiskFaults(cluster.directory)
        cluster.environment = faults.environment
        advance_clocks(cluster, 3 * DAY_SECONDS)
        faults.fail_next_write("*/stubs/*.sst*")
        arguments = ["archive", "--older-than-days=1", f"--directory={cluster.directory / 'archive'}"]
        output = cluster.run_command(*arguments, "--wait-minutes=0", check=False).output
        require("Archived 1 plans" in output, output)
        wait_until(lambda: not faults.has_fault(), 60, "the node has written a table file in stubs")
        result = cluster.run_command(*arguments, "--wait-minutes=1", check=False)
        assert result.exit_code == 0, result
        cluster.wait_until_healthy()
