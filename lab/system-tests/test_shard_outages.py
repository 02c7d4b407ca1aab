"""Shard 1 loses its majority, and shard 0 must keep working."""

import itertools
import signal
import time

import pytest

from cluster_harness import (
    Cluster,
    create_flight,
    create_plan,
    create_window,
    get_slot_start,
    poll_until,
    require,
    wait_until,
)
from cluster_harness.scenarios import start_shard_outage


def test_resumed_watch_reports_a_withdrawal_after_a_closure_across_shards():
    with Cluster(shard_count=2, is_secure=True) as cluster:
        cells, start = [shard_cells[0] for shard_cells in cluster.group_cells_by_shard()], get_slot_start(1800)
        flight = cluster.submit_plan(create_flight("order-1", start, 300, cells=cells[:1]))
        freeze = {"type": "freeze", "cells": cells, **create_window(start + 3600, 3600)}
        cluster.submit_plan(create_plan("city", "parade", constraints=[freeze]))
        time.sleep(1)
        start_shard_outage(cluster)
        cluster.submit_plan(create_plan("authority", "withdrawal", replaces=[flight["id"]]))
        time.sleep(8)
        options = [f"--after={flight['position']}", "--count=1", f"--endpoint={cluster.get_endpoint()}"]
        result = cluster.run_command("watch", *options, operator="acme", check=False, timeout_seconds=20)
        assert flight["id"] in result.stdout, result


def read_withdrawals(cluster, after):
    """Returns the keys of the withdrawals that the feed reports before its eighth progress event, and its last id."""
    keys, progress_count = [], 0
    for event in cluster.stream_events(f"/v1/feed?after={after}"):
        after = event.id or after
        keys += [(event.data["plan"]["position"], flight_id) for flight_id in event.data.get("replaced", [])]
        progress_count += event.type == "progress"
        if progress_count == 8:
            break
    require(progress_count == 8, f"the feed ended after {progress_count} progress events")
    return sorted(keys), after


def test_resumed_feed_repeats_each_of_201_early_withdrawals_once_with_its_key():
    with Cluster(shard_count=2, is_secure=True) as cluster:
        cells, start = cluster.group_cells_by_shard()[0][:1], get_slot_start(1800)
        flight_ids = [
            cluster.submit_plan(create_flight("a", start + 120 * index, cells=cells))["id"] for index in range(201)
        ]
        position = cluster.read_plan(flight_ids[-1])["position"]
        start_shard_outage(cluster)
        for index in range(0, len(flight_ids), 20):
            cluster.submit_plan(create_plan("authority", "withdrawal", replaces=flight_ids[index : index + 20]))
        keys, last_id = read_withdrawals(cluster, position)
        assert sorted(flight_id for _, flight_id in keys) == sorted(flight_ids)
        assert len(last_id) == len(position)
        assert read_withdrawals(cluster, last_id)[0] == keys


def test_operator_can_be_suspended_and_resumed():
    with Cluster(shard_count=2, is_secure=True) as cluster:
        cells = cluster.group_cells_by_shard()[0][:1]
        flight = create_flight("a", get_slot_start(1800), cells=cells)

        def change_access(action):
            options = ["--timeout-s=10", f"--endpoint={cluster.get_endpoint()}"]
            return cluster.run_command("operator", action, "acme", *options, check=False)

        def read_statuses(*names):
            return {cluster.send_request("/v1/plans", flight, node=name).status for name in names or cluster.processes}

        start_shard_outage(cluster)
        assert "provisionally on 4 of 6" in change_access("suspend").stdout
        assert read_statuses("region0-0", "region2-0") == {403}
        assert change_access("resume").exit_code == 0
        assert read_statuses("region0-0", "region2-0") == {200}
        assert change_access("suspend").exit_code == 0
        cluster.submit_plan(create_flight("b", get_slot_start(5400), cells=cells, operator="bolt"))

        cluster.terminate_nodes("region1-0")
        cluster.start_nodes("region1-0", "region1-1", "region2-1")
        assert poll_until(lambda: read_statuses() == {403}, 15), read_statuses()
        cluster.run_command("operator", "quota", "acme", "--request-rate=1000")
        assert read_statuses() == {403}
        assert "the configuration is now" in change_access("suspend").stdout
        assert cluster.read_metrics()["skyway_provisional_suspensions"] == 0
        assert read_statuses() == {403}
        assert change_access("resume").exit_code == 0
        assert read_statuses() == {200}


def test_resume_succeeds_only_if_no_earlier_suspension_can_apply():
    failed_names = ("region1-1", "region2-1")
    with Cluster(shard_count=2) as cluster:
        flight = create_flight("a", get_slot_start(1800), cells=cluster.group_cells_by_shard()[0][:1])
        options = ["acme", "--timeout-s=5", f"--endpoint={cluster.get_endpoint()}"]
        # These requests are those of an `operator suspend` during which shard 1 fails.
        cluster.signal_nodes(signal.SIGSTOP, *failed_names)
        change = {"base_version": 0, "operator": {"operator": "acme", "suspended": True}}
        cluster.send_request("/v1/plans?wait_ms=1000", create_plan("admin", "suspension", change=change))
        cluster.require_answer("/v1/suspensions", {"operator": "acme", "version": 1, "suspended": True})

        exit_code = cluster.run_command("operator", "resume", *options, check=False).exit_code
        cluster.signal_nodes(signal.SIGCONT, *failed_names)
        cluster.wait_until_healthy()
        settings = cluster.require_answer("/v1/configuration?consistency=latest")["operators"]

        print(f"resume exited with {exit_code}, and the settings are {settings}")
        assert exit_code in ((4,) if settings else (0, 4))
        cluster.run_command("operator", "resume", "acme")
        cluster.submit_plan(flight)


def test_node_learns_a_provisional_suspension_when_it_returns():
    with Cluster(has_proxies=True) as cluster:
        name = cluster.names[-1]
        for version in range(1, 4):
            cluster.isolate_node(name)
            wait_until(lambda: cluster.read_health(name)[name].status == 503, 30, f"{name} has no majority")
            # The outage must outlast the interval at which a node checks its majority.
            time.sleep(1.5)
            entry = {"operator": "acme", "version": version, "suspended": version % 2 == 1}
            for other_name in cluster.names[:-1]:
                cluster.require_answer("/v1/suspensions", entry, node=other_name)
            cluster.heal_links()
            cluster.wait_until_healthy()

            assert poll_until(
                lambda entry=entry: cluster.require_answer("/v1/suspensions", node=name)["entries"] == [entry], 4
            )


@pytest.mark.parametrize(("name", "killed_names"), [("region2-0", []), ("region0-1", ["region1-1", "region2-1"])])
def test_paused_node_admits_no_plan_of_an_operator_that_was_provisionally_suspended_meanwhile(name, killed_names):
    with Cluster(shard_count=2 if killed_names else 1) as cluster:
        cells, start, indexes = cluster.group_cells_by_shard()[0][:1], get_slot_start(3600), itertools.count()
        for killed_name in killed_names:
            cluster.kill_nodes(killed_name)

        def send_flight(operator: str) -> int:
            index = next(indexes)
            flight = create_flight(f"order-{index}", start + 60 * index, cells=cells, operator=operator)
            return cluster.send_request("/v1/plans", flight, node=name).status

        # The node's next periodic poll can precede its first plan, so one round may miss the interval.
        for operator in (f"operator-{index}" for index in range(8)):
            wait_until(lambda operator=operator: send_flight(operator) == 200, 30, f"{name} decides plans")
            cluster.signal_nodes(signal.SIGSTOP, name)
            for other_name in set(cluster.names) - {name, *killed_names}:
                entry = {"operator": operator, "version": 1, "suspended": True}
                cluster.require_answer("/v1/suspensions", entry, node=other_name)
            time.sleep(2.2)
            cluster.signal_nodes(signal.SIGCONT, name)
            statuses = [send_flight(operator)]
            while statuses[-1] == 503 and len(statuses) < (50 if killed_names else 1000):
                time.sleep(0.01)
                statuses.append(send_flight(operator))

            # A node without a majority gives no final refusal.
            assert statuses[-1] == (503 if killed_names else 403), statuses


@pytest.mark.needs_idle_cores
def test_node_that_the_command_does_not_reach_learns_a_provisional_suspension_within_2_s():
    with Cluster() as cluster:
        name = cluster.names[-1]
        # A node polls its peers every 10 s, and more often only just after its start.
        for version in range(1, 9):
            entry = {"operator": "acme", "version": version, "suspended": version % 2 == 1}
            for other_name in cluster.names[:-1]:
                cluster.require_answer("/v1/suspensions", entry, node=other_name)
            time.sleep(2)
            assert cluster.require_answer("/v1/suspensions", node=name)["entries"] == [entry]


def assert_shard_0_decides_after_failure_in_handover():
    with Cluster(region_count=1, shard_count=2) as cluster:
        cells, other_cells = cluster.group_cells_by_shard()
        network = {"name": "city", "corridors": [{"name": "new", "cells": other_cells[:1]}]}
        cluster.start_command(
            "layout", "change", f"--add-corridors={cluster.write_json({'corridor_networks': [network]})}"
        )
        path = "/v1/configuration?consistency=local"
        wait_until(lambda: cluster.send_request(path).body.get("version") == 2, 120, "the handover is decided", 0.01)
        cluster.kill_nodes("region0-1")
        flight = create_flight("order", get_slot_start(1800), cells=cells[:1])
        time.sleep(2)
        assert poll_until(lambda: cluster.send_request("/v1/plans", flight).status == 200, 18, 2), cluster.read_health()


@pytest.mark.known_bug("shard-outage-stops-healthy-shards")
def test_healthy_shard_decides_when_the_other_fails_in_the_second_after_a_handover():
    # On a loaded machine, the failure can miss that second.
    for _ in range(3):
        assert_shard_0_decides_after_failure_in_handover()


def test_export_refuses_a_store_with_an_undecided_plan():
    with Cluster(shard_count=2) as cluster:
        cells = [shard_cells[0] for shard_cells in cluster.group_cells_by_shard()]
        start = get_slot_start(1800)
        cluster.submit_plan(create_flight("decided", start, cells=cells))
        cluster.kill_nodes("region1-1", "region2-1")

        def defer_plan():
            for index, node in enumerate(cluster.processes):
                flight = create_flight("undecided", start + 60 * index, cells=cells)
                cluster.send_request("/v1/plans", flight, node=node, timeout_seconds=0.05)
            return cluster.read_metrics()["skyway_deferred_attempts_total"] > 0

        wait_until(defer_plan, 20, "shard 0 defers a crossing plan")
        cluster.terminate_nodes("region0-0")
        options = ["--name=region0-0", f"--data={cluster.get_data_directory('region0-0')}", "--output=listing"]
        result = cluster.run_command("bench", "export-listing", *options, check=False)
        assert "has undecided plans" in result.stderr, result
        assert not (cluster.directory / "listing").exists()
