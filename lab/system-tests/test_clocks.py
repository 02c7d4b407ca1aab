"""Wrong clocks, and positions that lag after a long downtime."""

import time

import pytest

from cluster_harness import (
    CELL,
    Cluster,
    create_clock_environment,
    create_flight,
    create_plan,
    create_window,
    format_time,
    require,
    wait_until,
)
from cluster_harness.scenarios import DAY_SECONDS, advance_clocks, create_indexed_flight, create_small_cluster

CAPACITY_CHANGE = create_plan(
    "admin", "close-cell", change={"base_version": 0, "airspace": {"capacities": [{"cells": [CELL], "capacity": 0}]}}
)


@pytest.mark.slow
@pytest.mark.parametrize("reboots", [False, True])
def test_attested_majority_serves_while_one_of_its_clocks_is_ahead(reboots):
    """After a reboot, nothing shows which of the two clocks is wrong."""
    with create_small_cluster() as cluster:
        majority = cluster.names[:2]
        cluster.submit_plan(create_indexed_flight("before", 0))
        cluster.kill_nodes()
        if reboots:
            cluster.erase_restart_records()
        cluster.launch_nodes(majority[0])
        cluster.launch_nodes(majority[1], environment=create_clock_environment(DAY_SECONDS))
        cluster.wait_until_live(*majority)
        time.sleep(3)
        assert not cluster.are_healthy(majority[0])
        if reboots:
            cluster.run_command("cluster", "confirm-time", format_time(cluster.get_time()))
        cluster.run_command("cluster", "attest", "--no-session")
        assert cluster.poll_until_healthy(*majority, timeout_seconds=15), cluster.read_health(*majority)


def test_valid_plan_is_not_refused_finally_while_most_clocks_are_behind():
    with create_small_cluster(auto_start=False) as cluster:
        cluster.launch_nodes()
        for name in cluster.names[1:]:
            cluster.kill_nodes(name)
            cluster.launch_nodes(name, environment=create_clock_environment(-60 * DAY_SECONDS))
            cluster.wait_until_healthy()
        for index in range(30):
            response = cluster.send_request(
                "/v1/plans", create_indexed_flight(f"flight-{index}", index), timeout_seconds=12
            )
            assert response.status != 400, response
            time.sleep(1)


def test_order_has_all_edges_after_a_downtime_of_61_days():
    with create_small_cluster() as cluster:
        time.sleep(1)
        advance_clocks(cluster, 61 * DAY_SECONDS, confirms_time=False)
        start = cluster.get_time() + 600
        time.sleep(2)
        flight_id = cluster.submit_plan(create_flight("flight", start))["id"]
        freeze = {"type": "freeze", "cells": [CELL], **create_window(start)}
        plans = [create_flight("conflicting flight", start), create_plan("acme", "freeze", constraints=[freeze])]
        for plan_id in [cluster.submit_plan(plan, None)["id"] for plan in plans]:
            status, answer = cluster.send_request(f"/v1/plans/{plan_id}/order")
            assert status == 200, answer
            assert [edge["id"] for edge in answer["order"]["after"]] == [flight_id]


def test_capacity_change_without_start_ignores_a_flight_that_ended_in_a_downtime():
    with create_small_cluster() as cluster:
        cluster.submit_plan(create_flight("ends-in-downtime", cluster.get_time() + 3600))
        advance_clocks(cluster, 3 * 3600, confirms_time=False)
        time.sleep(2)
        status, answer = cluster.send_request("/v1/plans", CAPACITY_CHANGE)
        assert status == 503, answer
        assert "confirm-time" in answer["error"]["message"]
        cluster.run_command("cluster", "confirm-time", format_time(cluster.get_time()))
        wait_until(lambda: cluster.send_request("/v1/plans", CAPACITY_CHANGE).status == 200, 30, "a verdict", 0.2)
        verdict = cluster.submit_plan(CAPACITY_CHANGE, None)
        assert verdict["status"] == "admitted", verdict


def change_capacity_by_request(cluster):
    status, answer = cluster.send_request("/v1/plans", CAPACITY_CHANGE)
    require(status == 200 or "confirm-time" in answer["error"]["message"], answer)
    return answer.get("status")


def change_capacity_by_command(cluster):
    output = cluster.run_command("config", "airspace", f"--cells={CELL}", "--capacity=0", check=False).output
    require("applied:" in output or "refused:" in output or "confirm-time" in output, output)
    return "admitted" if "applied:" in output else "excluded"


@pytest.mark.parametrize(
    ("change_capacity", "has_future_flight"),
    [
        (change_capacity_by_request, True),
        (change_capacity_by_command, False),
        (change_capacity_by_command, True),
    ],
)
def test_fast_clocks_do_not_postpone_a_capacity_change(change_capacity, has_future_flight):
    """While two of three clocks are 3 hours ahead, a change to capacity 0 is not admitted or closes the cell at once."""
    with Cluster() as cluster:
        now = cluster.get_time()
        if has_future_flight:
            cluster.submit_plan(create_flight("booked", now + 7200))
        cluster.terminate_nodes()
        cluster.launch_nodes(*cluster.names[:2], environment=create_clock_environment(3 * 3600))
        cluster.launch_nodes(cluster.names[2])
        cluster.wait_until_healthy()
        time.sleep(12)
        change_status = change_capacity(cluster)
        cluster.terminate_nodes()
        cluster.start_nodes()
        flight_status = cluster.submit_plan(create_flight("new", now + 1800), None)["status"]
        assert (change_status, flight_status) != ("admitted", "admitted")
