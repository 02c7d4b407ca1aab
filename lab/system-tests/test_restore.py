"""Backups, and the sessions of plans that a restore has lost."""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster_harness import (
    Cluster,
    create_clock_environment,
    create_flight,
    create_plan,
    create_window,
    derive_cell,
    get_slot_start,
    require_trigger,
    wait_until,
)


def create_backup(cluster, label="restored"):
    cluster.run_command("backup", f"--output={label}.backup")


def restore_backup(cluster, label="restored", clock_offset_seconds=0):
    """Nodes that start afterwards belong to the restored cluster."""
    options = [f"--backup={label}.backup", *cluster.list_successor_options(label)]
    cluster.run_command("restore", *options, environment=create_clock_environment(clock_offset_seconds))
    cluster.use_successor(label)


def bootstrap_nodes(cluster, *names, delay_seconds=0, timeout_seconds=90):
    cluster.launch_nodes(*names)
    cluster.wait_until_live(*names, timeout_seconds=60)
    time.sleep(delay_seconds)
    command = cluster.start_command("cluster", "bootstrap")
    cluster.wait_until_healthy(*names, timeout_seconds=timeout_seconds)
    command.kill()


def is_history_lost(response):
    return "history_lost" in str(response.body)


def read_state(cluster, session):
    """Repeats the request while the node says that it cannot judge session yet."""
    deadline = time.monotonic() + 5
    while True:
        response = cluster.send_request("/v1/state", session=session)
        if "whether a restore lost that position is unknown" not in str(response.body) or time.monotonic() > deadline:
            return response
        time.sleep(0.1)


def test_restore_with_a_slow_clock_reports_a_lost_session():
    with Cluster(region_count=1) as cluster:
        create_backup(cluster)
        session = cluster.submit_plan(create_flight("lost", get_slot_start(1800)))["session"]
        cluster.kill_nodes()
        restore_backup(cluster, clock_offset_seconds=-120)
        cluster.start_nodes()
        assert is_history_lost(cluster.send_request("/v1/state", session=session))


def test_backup_inherits_the_lost_range_that_the_first_start_extended():
    """Two nodes answer /v1/cluster with the short range before the restored cluster's first start."""
    with Cluster() as cluster:
        create_backup(cluster, "first")
        session = cluster.submit_plan(create_flight("lost", cluster.get_time() + 3600))["session"]
        cluster.terminate_nodes()
        restore_backup(cluster, "first", -120)
        *early_names, late_name = cluster.names
        cluster.launch_nodes(*early_names)
        wait_until(
            lambda: all(cluster.send_request("/v1/cluster", node=name).status == 200 for name in early_names),
            60,
            f"{early_names} answer /v1/cluster",
        )
        cluster.launch_nodes(late_name)
        cluster.wait_until_healthy()
        assert is_history_lost(read_state(cluster, session))
        for name in cluster.names:
            print(name, cluster.require_answer("/v1/cluster", node=name)["lost_ranges"])
        create_backup(cluster, "second")
        cluster.terminate_nodes()
        restore_backup(cluster, "second")
        cluster.start_nodes()
        assert is_history_lost(cluster.send_request("/v1/state", session=session))


def test_lost_range_covers_a_plan_of_the_old_majority_when_nodes_switch_one_by_one():
    with Cluster() as cluster:
        first_name, *other_names = cluster.names
        create_backup(cluster)
        restore_backup(cluster)
        cluster.terminate_nodes(first_name)
        cluster.launch_nodes(first_name)
        cluster.wait_until_live(first_name, timeout_seconds=60)
        verdict = cluster.submit_plan(create_flight("lost", cluster.get_time() + 3600), node=other_names[0])
        cluster.terminate_nodes(*other_names)
        cluster.launch_nodes(*other_names)
        cluster.wait_until_healthy()
        time.sleep(3)
        require_trigger(
            cluster.send_request(f"/v1/plans/{verdict['id']}?consistency=latest").status == 404, "the plan is not lost"
        )
        for name in cluster.names:
            assert is_history_lost(cluster.send_request("/v1/state", node=name, session=verdict["session"]))


def test_lost_range_covers_a_plan_of_an_old_shard_when_shards_switch_one_by_one():
    """The clock of one restored node is 2 minutes ahead, which must not make new sessions lost."""
    with Cluster(shard_count=2) as cluster:
        cell = cluster.group_cells_by_shard()[1][0]
        first_names, last_names = cluster.names[0::2], cluster.names[1::2]
        create_backup(cluster)
        restore_backup(cluster)
        cluster.terminate_nodes(*first_names)
        cluster.launch_nodes(*first_names[1:])
        cluster.launch_nodes(first_names[0], environment=create_clock_environment(120))
        time.sleep(8)
        flight = create_flight("lost", cluster.get_time() + 3600, cells=[cell])
        lost_session = cluster.submit_plan(flight, node=last_names[0])["session"]
        cluster.terminate_nodes(*last_names)
        cluster.launch_nodes(*last_names)
        cluster.wait_until_healthy()
        new_session = cluster.submit_plan(flight, node=last_names[0])["session"]
        time.sleep(3)
        for session, expected_status in ((lost_session, 503), (new_session, 200)):
            statuses = [
                cluster.send_request("/v1/cluster", node=name, session=session).status for name in cluster.names
            ]
            assert statuses == [expected_status] * 6


def test_shard_that_first_starts_while_an_earlier_shard_is_down_accepts_its_sessions():
    with Cluster(region_count=1, shard_count=2) as cluster:
        early_node, late_node = cluster.names
        cell = cluster.group_cells_by_shard()[0][0]
        create_backup(cluster)
        cluster.terminate_nodes()
        restore_backup(cluster)
        bootstrap_nodes(cluster, early_node)
        session = cluster.submit_plan(create_flight("new", cluster.get_time() + 3600, cells=[cell]))["session"]
        cluster.kill_nodes(early_node)
        bootstrap_nodes(cluster, late_node)
        time.sleep(25)  # RestoredStart polls its peers for 20 s.
        assert not is_history_lost(cluster.send_request("/v1/cluster", node=late_node, session=session))
        cluster.start_nodes(early_node)
        time.sleep(3)
        assert cluster.send_request("/v1/cluster", node=late_node, session=session).status == 200


@pytest.mark.slow
def test_node_that_missed_its_shards_start_does_not_confirm_a_lost_session():
    """Two nodes of shard 0 are bootstrapped, admit a plan and crash. Shard 1 and the third node start afterwards."""
    with Cluster(shard_count=2) as cluster:
        cell = cluster.group_cells_by_shard()[0][0]
        create_backup(cluster)
        cluster.terminate_nodes()
        restore_backup(cluster)
        bootstrap_nodes(cluster, "region0-0", "region1-0", delay_seconds=3, timeout_seconds=50)
        session = cluster.submit_plan(create_flight("new", cluster.get_time() + 3600, cells=[cell]))["session"]
        cluster.kill_nodes()
        bootstrap_nodes(cluster, "region0-1", "region1-1", "region2-1", delay_seconds=3, timeout_seconds=50)
        cluster.launch_nodes("region2-0")
        time.sleep(15)
        assert not is_history_lost(cluster.send_request("/v1/cluster", node="region0-1", session=session))


@pytest.mark.slow
def test_backup_of_4000_plans_of_10000_cells_ends_within_its_default_timeout():
    digits = itertools.islice(itertools.product(range(7), repeat=5), 10_000)
    cells = [derive_cell(d5=d5, d6=d6, d7=d7, d8=d8, d9=d9) for d5, d6, d7, d8, d9 in digits]
    with Cluster(region_count=1, heap_mib=4096, java_options="") as cluster:
        start = get_slot_start(7200)
        freeze = {"type": "freeze", "cells": cells[:1], **create_window(start)}
        cluster.submit_plan(create_plan("authority", "freeze", constraints=[freeze]))

        def submit_survey(index):
            cluster.submit_plan(
                create_flight(f"survey-{index}", start, cells=cells, operator=f"operator-{index % 300}"), None
            )

        with ThreadPoolExecutor(6) as executor:
            list(executor.map(submit_survey, range(4000)))
        result = cluster.run_command("backup", "--output=backup", check=False)
        assert result.exit_code == 0, result


def test_restored_cluster_starts_although_one_store_is_damaged():
    with Cluster() as cluster:
        start = get_slot_start(3600)
        flights = [create_flight(f"order-{index}", start + 600 * index) for index in range(20)]
        plan_ids = [cluster.submit_plan(flight)["id"] for flight in flights]
        create_backup(cluster)
        cluster.kill_nodes(*cluster.names)
        restore_backup(cluster)
        name = cluster.names[-1]
        for table in cluster.get_data_directory(name).glob("state/store*/index/*.sst"):
            table.write_bytes(bytes(byte ^ 1 for byte in table.read_bytes()))

        cluster.launch_nodes(*cluster.names)

        assert cluster.poll_until_healthy(*cluster.names, timeout_seconds=60), cluster.read_health()
        assert list(cluster.get_data_directory(name).glob("corrupt-*"))
        assert {cluster.read_plan(plan_id, node=name)["status"] for plan_id in plan_ids} == {"admitted"}


def test_reshard_keeps_a_provisional_suspension():
    with Cluster(region_count=1) as cluster:
        cluster.require_answer("/v1/suspensions", {"operator": "acme", "version": 1, "suspended": True})
        cluster.terminate_nodes()
        cluster.run_command("reshard", f"--data-root={cluster.data_root}", *cluster.list_successor_options("new"))
        cluster.use_successor("new")
        cluster.start_nodes()

        assert cluster.send_request("/v1/plans", create_flight("order", get_slot_start(3600))).status == 403
