"""Reads, feeds and authorization on nodes that lag in one shard."""

import itertools
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest

from cluster_harness import (
    Cluster,
    create_flight,
    create_plan,
    create_window,
    derive_cell,
    format_time,
    get_slot_start,
    poll_until,
    require_trigger,
    wait_until,
)
from cluster_harness.dense_airspace import AREAS, NETWORKS, create_airspace_json
from cluster_harness.scenarios import UNEVEN_ROUND_TRIPS_MS

CELLS = [derive_cell(d2=area, d7=0, d8=index // 7, d9=index % 7) for area in range(6) for index in range(14)]
LAGGING_NODE = "region0-1"


@contextmanager
def start_warm_cluster(shard_count=2):
    """Yields a secure cluster in which each node has decided plans, and the start of a future slot."""
    options = {"airspace": create_airspace_json(), "round_trip_ms": UNEVEN_ROUND_TRIPS_MS}
    with Cluster(shard_count=shard_count, is_secure=True, has_proxies=True, **options) as cluster:
        start = get_slot_start(3600)
        for index, node in enumerate(sorted(cluster.names * 3), 5000):
            cluster.submit_plan(create_flight("warm-up", start + 60 * index, cells=[CELLS[-1], CELLS[13]]), node=node)
        yield cluster, start


def disconnect_lagging_node_from_its_shard(cluster):
    cluster.block_links([LAGGING_NODE], ["region1-1", "region2-1"])
    time.sleep(1)


def test_dry_run_does_not_call_an_active_target_inactive():
    with start_warm_cluster() as (cluster, start):
        cells, other_cells = cluster.group_cells_by_shard(CELLS)
        disconnect_lagging_node_from_its_shard(cluster)
        flight = cluster.submit_plan(create_flight("flight", start, cells=cells[:1]))
        amendment = create_flight("amendment", start, cells=other_cells[:1], replaces=[flight["id"]])
        for _ in range(10):
            time.sleep(0.2)
            status, answer = cluster.send_request("/v1/plans/check", amendment, node=LAGGING_NODE, timeout_seconds=75)
            assert status != 200 or answer["status"] == "admitted", answer


@pytest.mark.slow
def test_read_of_a_twice_amended_flight_names_a_current_amendment():
    with start_warm_cluster() as (cluster, start):
        cells_by_shard = cluster.group_cells_by_shard(CELLS)

        def submit_flight(reference, node, shard, **fields):
            return cluster.submit_plan(
                create_flight(reference, start, cells=cells_by_shard[shard][:1], **fields), node=node
            )["id"]

        flight_id = submit_flight("flight", LAGGING_NODE, 1)
        first_id = submit_flight("first amendment", LAGGING_NODE, 0, replaces=[flight_id])
        time.sleep(1)
        disconnect_lagging_node_from_its_shard(cluster)
        second_id = submit_flight("second amendment", "region1-1", 1, replaces=[first_id])
        for _ in range(20):
            time.sleep(0.2)
            for query in ("", "?consistency=local"):
                status, answer = cluster.send_request(
                    f"/v1/plans/{flight_id}{query}", node=LAGGING_NODE, operator="acme", timeout_seconds=75
                )
                assert status != 200 or answer.get("current") in (first_id, second_id), (query, answer)


def test_local_inquiry_does_not_wait_for_the_home_shard_of_an_amendment():
    with start_warm_cluster() as (cluster, start):
        cells, other_cells = cluster.group_cells_by_shard(CELLS)
        flight = cluster.submit_plan(create_flight("flight", start, cells=cells[:1]))
        disconnect_lagging_node_from_its_shard(cluster)
        cluster.submit_plan(
            create_flight("amendment", start, cells=other_cells[:1], replaces=[flight["id"]]), node="region1-1"
        )
        area = {"cells": cells[:1], **create_window(start)}
        for delay_seconds in (1, 10):
            time.sleep(delay_seconds)
            for node in ("region0-0", LAGGING_NODE):
                response = cluster.send_request("/v1/inquiry?consistency=local", area, node=node, operator="acme")
                assert response.status == 200, (node, response)


def test_local_read_of_an_excluded_plan_does_not_need_the_home_shard_of_its_core():
    with Cluster(shard_count=2, is_secure=True, has_proxies=True, airspace={"default_capacity": 1}) as cluster:
        (cell, other_cell), start = [cells[0] for cells in cluster.group_cells_by_shard()], get_slot_start(3600)
        disconnect_lagging_node_from_its_shard(cluster)
        # The earliest reservation determines the home shard.
        member = create_flight("member", start - 120, cells=[other_cell])
        member["reservations"] += create_flight("member", start, cells=[cell])["reservations"]
        member_id = cluster.submit_plan(member, node="region1-0")["id"]
        flight = cluster.submit_plan(create_flight("flight", start, cells=[cell]), "excluded", node="region1-0")
        cluster.read_plan(flight["id"])
        region = ["region0-0", LAGGING_NODE]
        cluster.block_links(region, set(cluster.names) - set(region))

        def read_plan(path):
            return cluster.send_request(f"/v1/plans/{path}?consistency=local", operator="acme")

        wait_until(lambda: read_plan(member_id).status == 404, 30, "the member's lagging home answers")
        for path in (flight["id"], f"{flight['id']}/explanation"):
            status, answer = read_plan(path)
            assert status == 200 and answer["conflict"]["core"] == [member_id], answer


@pytest.mark.known_bug("local-read-needs-home-of-core", is_race=True)
def test_local_read_of_an_excluded_plan_does_not_need_the_shard_that_excluded_it():
    """Another region's node casts the vote of the lagging one, which lacks the member of the core."""
    with Cluster(shard_count=2, is_secure=True, has_proxies=True, airspace={"default_capacity": 1}) as cluster:
        (cell, other_cell), start = [cells[0] for cells in cluster.group_cells_by_shard()], get_slot_start(3600)
        disconnect_lagging_node_from_its_shard(cluster)
        member_id = cluster.submit_plan(create_flight("member", start, cells=[other_cell]), node="region1-0")["id"]
        plan = create_flight("flight", start - 120, cells=[cell])
        plan["reservations"] += create_flight("flight", start, cells=[other_cell])["reservations"]
        flight = cluster.submit_plan(plan, "excluded", node="region1-0")
        wait_until(lambda: cluster.send_request(f"/v1/plans/{flight['id']}").status == 200, 60, "it is decided")
        region = ["region0-0", LAGGING_NODE]
        cluster.block_links(region, set(cluster.names) - set(region))

        def read_plan(plan_id):
            return cluster.send_request(f"/v1/plans/{plan_id}?consistency=local", operator="acme")

        wait_until(lambda: read_plan(member_id).status == 404, 30, "the member's lagging home answers")
        assert read_plan(flight["id"]).status == 200


def test_feed_reports_a_withdrawal_or_an_error_in_a_partial_partition():
    """Both nodes of region2 lose their links to the other regions' nodes of shard 1."""
    with start_warm_cluster() as (cluster, start):
        _, cells = cluster.group_cells_by_shard(CELLS)
        flight = cluster.submit_plan(create_flight("flight", start, cells=cells[:1]), node="region0-1")
        time.sleep(1)
        cluster.block_links(["region2-0", "region2-1"], ["region0-1", "region1-1"])
        time.sleep(3)
        cluster.submit_plan(create_plan("authority", "withdrawal", replaces=[flight["id"]]), node="region0-1")
        deadline = time.monotonic() + 30
        events = cluster.stream_events(f"/v1/feed?after={flight['position']}", node="region2-0")
        last_type = None
        for event in itertools.takewhile(lambda _: time.monotonic() < deadline, events):
            if (last_type := event.type) != "progress":
                break
        assert last_type != "progress", "the feed has only progress events"


def test_feed_reports_a_withdrawal_after_a_closure_over_an_undecided_crossing_plan():
    """Shard 1 loses its majority with a plan across both shards in flight. The subscriber reconnects after each error."""
    with start_warm_cluster() as (cluster, start):
        cells, other_cells = cluster.group_cells_by_shard(CELLS)
        flight = cluster.submit_plan(create_flight("flight", start, cells=cells[:1]))
        events = []

        def follow_feed():
            headers, nodes = {}, itertools.cycle(["region0-0", "region1-0", "region2-0"])
            while cluster.processes["region0-0"].poll() is None:
                for event in cluster.stream_events("/v1/feed", node=next(nodes), headers=headers):
                    headers = {"Last-Event-ID": event.id} if event.id else headers
                    events.append(event)
                time.sleep(0.2)

        def create_crossing_flight(slot_index):
            return create_flight("crossing", start + 60 * slot_index, cells=[cells[1], other_cells[0]], operator="bolt")

        threading.Thread(target=follow_feed, daemon=True).start()
        wait_until(lambda: events, 30, "the feed has sent an event")
        cluster.submit_plan(create_crossing_flight(50))
        cluster.signal_nodes(signal.SIGSTOP, "region1-1", "region2-1")
        cluster.send_request("/v1/plans", create_crossing_flight(5), timeout_seconds=2)
        time.sleep(11)
        freeze = {"type": "freeze", "cells": [cells[1]], **create_window(start, 600)}
        cluster.submit_plan(create_plan("authority", "closure", constraints=[freeze]))
        cluster.submit_plan(create_plan("authority", "withdrawal", replaces=[flight["id"]]))
        assert poll_until(lambda: any(flight["id"] in event.data.get("replaced", []) for event in events), 30), events[
            -5:
        ]


def test_node_without_its_shards_majority_admits_no_plan_of_a_suspended_or_revoked_operator():
    """The node still reaches its own region's node of shard 0."""
    isolated_node = "region2-1"
    with start_warm_cluster() as (cluster, start):
        cells, _ = cluster.group_cells_by_shard(CELLS)
        cluster.block_links([isolated_node], [name for name in cluster.names if not name.startswith("region2")])
        suspension = {"operator": "acme", "suspended": True}
        revocation = {"operator": "bolt", "tokens_revoked_before": format_time(cluster.get_time())}
        for version, settings in enumerate([suspension, revocation]):
            cluster.submit_plan(
                create_plan("authority", "change", change={"base_version": version, "operator": settings})
            )
        time.sleep(15)
        for operator, node in itertools.product(("acme", "bolt"), ("region0-0", isolated_node)):
            flight = create_flight("flight", start, cells=cells[:1], operator=operator)
            response = cluster.send_request("/v1/plans", flight, node=node, timeout_seconds=75)
            assert response.body.get("status") != "admitted", (operator, node)


def test_closure_withdraws_a_flight_while_a_corridor_closure_waits_for_a_failed_shard():
    crossing_flight_count = 30
    (closed_cell, other_cell), remote_cell = NETWORKS["wide"]["wide-0"], AREAS[2][3]
    with start_warm_cluster(shard_count=3) as (cluster, start):
        healthy_shard, failed_shard = cluster.require_answer("/v1/routing", {"cells": [closed_cell, remote_cell]})[
            "shards"
        ]
        node = f"region0-{healthy_shard}"
        flight = cluster.submit_plan(create_flight("flight", start + 35 * 60, cells=[closed_cell]), node=node)
        time.sleep(1)
        with ThreadPoolExecutor(crossing_flight_count) as executor:
            for index in range(crossing_flight_count):
                if index == crossing_flight_count - 5:
                    cluster.signal_nodes(signal.SIGKILL, *cluster.names[failed_shard::3])
                plan = create_flight("crossing", start + 60 * index, cells=[other_cell, remote_cell], operator="bolt")
                executor.submit(cluster.send_request, "/v1/plans?wait_ms=0", plan, node=node)
                time.sleep(0.02)
        time.sleep(3)

        def submit_corridor_closure(index):
            closure = {"type": "corridor_closure", "corridors": ["wide-0"], **create_window(start + 60 * index)}
            plan = create_plan("authority", f"closure-{index}", constraints=[closure])
            return cluster.send_request("/v1/plans?wait_ms=2000", plan, node=node).status

        require_trigger(
            202 in map(submit_corridor_closure, range(crossing_flight_count)), "no corridor closure is pending"
        )
        window = create_window(start, 40 * 60)
        options = [f"--start={window['start']}", f"--end={window['end']}", f"--endpoint={cluster.get_endpoint(node)}"]
        result = cluster.run_command(
            "close-area", f"--cells={closed_cell}", "--withdraw", "--no-session", *options, check=False
        )
        assert result.exit_code == 0, result
        assert not cluster.read_plan(flight["id"], node=node)["active"]
