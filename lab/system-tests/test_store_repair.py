"""Damaged files, also on a majority of the nodes."""

import os
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from cluster_harness import (
    CELL,
    Cluster,
    Json,
    allocate_port,
    create_flight,
    create_plan,
    create_window,
    derive_cell,
    format_time,
    get_slot_start,
    poll_until,
    require,
    wait_until,
)
from cluster_harness.damage_sweep import select_cases, start_sweep
from cluster_harness.scenarios import create_indexed_flight, create_small_cluster

PLAN_COUNT = 120


def flip_bit(file: Path, fraction: float) -> None:
    with file.open("r+b") as stream:
        offset = int(fraction * file.stat().st_size)
        os.pwrite(stream.fileno(), bytes([os.pread(stream.fileno(), 1, offset)[0] ^ 1]), offset)


def get_store_file(cluster: Cluster, name: str, file_name: str) -> Path:
    return cluster.get_data_directory(name) / "state/store" / file_name


def store_plans(cluster: Cluster) -> list[tuple[Json, Json]]:
    """Returns the plans with their verdicts, once they are in the stores and no longer in the logs."""
    plans = [create_indexed_flight(f"flight-{index}", index) for index in range(PLAN_COUNT)]
    verdicts = [cluster.submit_plan(plan) for plan in plans]
    time.sleep(15)
    return list(zip(plans, verdicts, strict=True))


def check_plans(cluster: Cluster, history: list[tuple[Json, Json]]) -> None:
    for name in cluster.names:
        for plan, verdict in history:
            assert cluster.submit_plan(plan, node=name)["position"] == verdict["position"]
    assert cluster.submit_plan(history[1][0] | {"reference": "rival"}, None)["status"] == "excluded"
    states = [cluster.require_answer("/v1/state?consistency=latest", node=name) for name in cluster.names]
    assert {(state["admitted"], state["digest"]) for state in states} == {(PLAN_COUNT, states[0]["digest"])}


def count_repairs(cluster: Cluster, name: str) -> float:
    return cluster.read_metrics(name)["skyway_repaired_blocks_total"]


@pytest.mark.parametrize("finder", ["scrub", "read", "start"])
def test_every_node_repairs_a_damaged_block(finder: str) -> None:
    with create_small_cluster(init_options=["--partitions=1"], is_secure=True) as cluster:
        history = store_plans(cluster)
        damaged_names = cluster.names[:2] if finder == "start" else cluster.names
        if finder == "start":
            cluster.terminate_nodes(*damaged_names)
            for name in damaged_names:
                shutil.rmtree(get_store_file(cluster, name, "image"))
        for name, fraction in zip(damaged_names, (0.1, 0.5, 0.9), strict=False):
            flip_bit(get_store_file(cluster, name, "plans.blocks"), fraction)

        if finder == "start":
            cluster.start_nodes(*damaged_names)
        elif finder == "scrub":
            assert poll_until(lambda: all(count_repairs(cluster, name) for name in damaged_names), 45)

        check_plans(cluster, history)
        for name in damaged_names:
            assert count_repairs(cluster, name) == 1
            assert not list(cluster.get_data_directory(name).glob("corrupt-*"))


def test_majority_with_damaged_descriptors_keeps_its_logs_and_recovers() -> None:
    with create_small_cluster(init_options=["--partitions=1"]) as cluster:
        history = store_plans(cluster)
        damaged_names = cluster.names[:2]
        for name in damaged_names:
            flip_bit(get_store_file(cluster, name, "plans.descriptors"), 0.2)
        wait_until(
            lambda: all(cluster.processes[name].poll() for name in damaged_names), 45, "the scrubs end the nodes"
        )

        cluster.launch_nodes(*damaged_names)

        assert cluster.poll_until_healthy(timeout_seconds=60), cluster.read_health()
        check_plans(cluster, history)
        for name in damaged_names:
            assert [path.name for path in cluster.get_data_directory(name).glob("corrupt-1/*")] == ["store"]


def test_nodes_that_start_together_repair_each_other() -> None:
    with create_small_cluster(init_options=["--partitions=1"]) as cluster:
        history = store_plans(cluster)
        cluster.terminate_nodes(*cluster.names)
        for name, fraction in zip(cluster.names, (0.1, 0.5, 0.9), strict=True):
            shutil.rmtree(get_store_file(cluster, name, "image"))
            flip_bit(get_store_file(cluster, name, "plans.blocks"), fraction)

        cluster.launch_nodes(*cluster.names)

        assert cluster.poll_until_healthy(timeout_seconds=45), cluster.read_health()
        check_plans(cluster, history)


def test_node_replaces_its_damaged_layout_files() -> None:
    with Cluster(region_count=1) as cluster:
        flight = create_indexed_flight("flight", 0)
        verdict = cluster.submit_plan(flight)
        cluster.start_layout_change([0, 1, 2]).wait_for_result()
        cluster.wait_until_healthy()
        name = cluster.names[-1]
        cluster.terminate_nodes(name)
        files = [
            *cluster.get_data_directory(name).rglob("layout.json"),
            *cluster.get_node_cluster_directory(name).glob(f"*/{name}/*/layout.json"),
        ]
        assert len(files) == 3
        for file in files:
            flip_bit(file, 0.5)

        cluster.start_nodes(name)

        assert cluster.submit_plan(flight, node=name)["position"] == verdict["position"]


@pytest.mark.slow
@pytest.mark.parametrize(
    "names",
    [
        [
            "stopped:identity:delete",
            "stopped:data-layout:flip:peer_port-value",
            "stopped:index/*.sst:delete",
            "stopped:plans.blocks:flip:last_plan",
            "stopped:committed-position:delete",
        ],
        [
            "stopped:committed-position:flip:checksum",
            "stopped:plans.blocks:truncate",
            "stopped:log-used:delete",
            "stopped:index/*.sst:flip:meta_index",
        ],
        ["running:index/*.run:delete", "running:index/*.sst:flip:data"],
    ],
    ids=lambda names: names[0],
)
def test_node_returns_after_damage_to_any_file(names: list[str]) -> None:
    """Runs a sample of the sweep in cluster_harness/damage_sweep.py."""
    cases = {str(case): case for case in select_cases(seed=1, pattern="")}
    with start_sweep(has_maintenance=False) as sweep:
        for name in names:
            print(name)
            print(sweep.run_case(cases[name], seed=1))


def test_requests_that_need_no_damaged_block_do_not_wait_for_its_repair() -> None:
    with create_small_cluster(init_options=["--partitions=1"]) as cluster:
        history = store_plans(cluster)
        name = cluster.names[0]
        # No peer can supply the block.
        for damaged_name in cluster.names:
            flip_bit(get_store_file(cluster, damaged_name, "plans.blocks"), 0)
        plan, verdict = history[0]

        with ThreadPoolExecutor() as executor:
            requests = [("/v1/plans", plan), (f"/v1/plans/{verdict['id']}", None), ("/v1/plans?operator=acme", None)]
            delayed = [executor.submit(cluster.send_request, *request) for request in requests]
            time.sleep(1)
            assert cluster.submit_plan(create_indexed_flight("new", PLAN_COUNT), node=name)
            assert cluster.read_plan(history[-1][1]["id"], node=name)["active"]
            for damaged_name in cluster.names[1:]:
                flip_bit(get_store_file(cluster, damaged_name, "plans.blocks"), 0)
            assert {future.result().status for future in delayed} <= {200, 503, 504}

        assert cluster.submit_plan(plan, node=name)["position"] == verdict["position"]
        # The scrub may repair the block at the same time.
        assert count_repairs(cluster, name) in (1, 2)


def test_starting_node_repairs_a_block_from_peers_that_have_moved() -> None:
    with create_small_cluster(init_options=["--partitions=1"], round_trip_ms=0) as cluster:
        name, *moved_names = cluster.names
        plan_id = cluster.submit_plan(create_indexed_flight("flight", 0))["id"]
        wait_until(lambda: get_store_file(cluster, name, "plans.blocks").stat().st_size > 0, 30, "the plan is stored")
        cluster.terminate_nodes(name)
        for moved_name in moved_names:
            cluster.nodes[moved_name] |= {field: allocate_port() for field in ("peer_port", "api_port", "grpc_port")}
        cluster.run_command("reconfigure", "addresses", f"--topology={cluster.write_topology(range(3))}")
        cluster.terminate_nodes(*moved_names)
        for moved_name in moved_names:
            cluster.copy_cluster_directory(moved_name)
        cluster.launch_nodes(*moved_names)
        cluster.wait_until_live(*moved_names)
        flip_bit(get_store_file(cluster, name, "plans.blocks"), 0.5)

        cluster.launch_nodes(name)

        assert cluster.poll_until_healthy(timeout_seconds=60), cluster.read_health()
        assert cluster.read_plan(plan_id, node=name)["active"]
        assert count_repairs(cluster, name) == 1


@pytest.mark.slow
def test_node_that_missed_a_layout_change_returns_with_a_damaged_block():
    with Cluster(init_options=["--partitions=1"]) as cluster:
        name = cluster.names[-1]
        plan_id = cluster.submit_plan(create_flight("flight", get_slot_start(3600)), node=name)["id"]
        cluster.read_plan(plan_id, node=name)
        time.sleep(1)
        cluster.terminate_nodes(name)
        cluster.run_command("layout", "change", "--partitions=2")
        blocks_file = cluster.get_data_directory(name) / "state/store/plans.blocks"
        content = bytearray(blocks_file.read_bytes())
        content[-20] ^= 1
        blocks_file.write_bytes(content)

        # A supervisor restarts a node that exits.
        for _ in range(2):
            cluster.launch_nodes(name)
            if cluster.poll_until_healthy(name, timeout_seconds=90):
                break
            assert cluster.processes[name].poll() is not None

        assert cluster.read_plan(plan_id, node=name)["active"]


@pytest.mark.known_bug("evaluation-waits-for-block-repair")
def test_partition_decides_other_plans_while_an_evaluation_needs_a_damaged_block() -> None:
    with Cluster(init_options=["--partitions=1"]) as cluster:
        window, cells = create_window(get_slot_start(), 1800), [CELL, derive_cell(d9=0)]
        freeze = {"type": "freeze", "cells": cells, **window}
        blocks_files = [get_store_file(cluster, name, "plans.blocks") for name in cluster.names]
        flight_id = cluster.submit_plan(create_flight("flight", get_slot_start(), 600))["id"]
        wait_until(lambda: all(file.stat().st_size for file in blocks_files), 30, "the flight has its own block")
        sizes = {file: file.stat().st_size for file in blocks_files}
        cluster.submit_plan(create_plan("city", "freeze", constraints=[freeze]))
        wait_until(lambda: all(file.stat().st_size > sizes[file] for file in sizes), 30, "the freeze is stored")
        time.sleep(2)
        for file in blocks_files:
            flip_bit(file, 0.999)

        position = {"cell": CELL, "layer": 0, "time": format_time(cluster.get_time())}
        amendment = create_flight("exit", get_slot_start(), 300, cells=cells, replaces=[flight_id], exit=position)
        response = cluster.send_request("/v1/plans?wait_ms=1000", amendment)
        require(response.status != 400, f"the amendment got {response}")

        assert cluster.send_request("/v1/plans?wait_ms=3000", create_indexed_flight("other", 1)).status == 200
