"""Data and unfinished work of earlier releases, opened by this one."""

import json
import random
import time

import pytest

from cluster_harness import (
    CELL,
    CURRENT_LAUNCHER,
    Cluster,
    create_flight,
    create_plan,
    create_window,
    get_launcher,
    get_slot_start,
    require,
    wait_until,
)
from cluster_harness.scenarios import DAY_SECONDS, advance_clocks

CORRIDOR_NAMES = [f"c{index}" for index in range(40)]
CORRIDOR_AIRSPACE = {
    "max_linked_corridors": 40,
    "corridor_networks": [{"name": "n", "corridors": [{"name": name, "cells": []} for name in CORRIDOR_NAMES]}],
}


def create_hard_formula():
    """Returns a plan that 0.1.0 solves in seconds, and that exceeds the search limit of later releases."""
    generator, window = random.Random(6), create_window(get_slot_start(3600))
    constraints = []
    for _ in range(14):
        fields = {"corridors": generator.sample(CORRIDOR_NAMES, 20), "at_least": 10, **window}
        constraints += [fields | {"type": "corridor_closure"}, fields | {"type": "corridor_access"}]
    return create_plan("city", "formula 6", constraints=constraints)


def upgrade_nodes(cluster):
    cluster.terminate_nodes()
    cluster.launcher = CURRENT_LAUNCHER
    cluster.start_nodes()


@pytest.mark.parametrize("follows_step", [True, False])
def test_flight_books_once_after_0_2_0_lowered_the_default_noise(follows_step):
    with Cluster(launcher=get_launcher("0.2.0")) as cluster:
        flight = create_flight("flight", cluster.get_time() + 3600)
        first_id = cluster.submit_plan(flight)["id"]
        require(cluster.submit_plan(flight | {"noise_db": 70})["id"] == first_id, "a stated default changed the id")
        cluster.terminate_nodes()
        options = [f"--data-root={cluster.data_root}", f"--airspace={cluster.write_json({'default_noise_db': 65})}"]
        cluster.run_command("reconfigure", "airspace", *options, *cluster.list_successor_options("successor"))
        cluster.use_successor("successor")
        cluster.start_nodes()
        upgrade_nodes(cluster)
        if follows_step:
            cluster.terminate_nodes()
            origin = json.loads((cluster.cluster_directory / "cluster.json").read_text())["origin"]
            earlier_defaults = [{"noise_db": 70, "through": origin["position"]}]
            airspace = cluster.write_json({"default_noise_db": 65, "earlier_noise_defaults": earlier_defaults})
            options = [f"--data-root={cluster.data_root}", f"--airspace={airspace}"]
            cluster.run_command("reconfigure", "airspace", *options, *cluster.list_successor_options("upgraded"))
            cluster.use_successor("upgraded")
            cluster.start_nodes()
            assert cluster.submit_plan(flight | {"noise_db": 70}, None)["id"] == first_id
        else:
            status, answer = cluster.send_request("/v1/plans", flight | {"noise_db": 70})
            assert status == 400, answer
            assert first_id in answer["error"]["message"]
            assert cluster.submit_plan(flight)["id"] == first_id
            new_flight = create_flight("new", cluster.get_time() + 7200)
            assert cluster.submit_plan(new_flight)["id"] != cluster.submit_plan(new_flight | {"noise_db": 70})["id"]


@pytest.mark.parametrize(
    "follows_step", [True, pytest.param(False, marks=pytest.mark.known_bug("data-of-0-2-0-needs-upgrade-steps"))]
)
def test_plan_that_0_2_0_archived_gets_its_verdict(follows_step):
    with Cluster(launcher=get_launcher("0.2.0"), clock_offset_seconds=-3 * DAY_SECONDS) as cluster:
        flight = create_flight("flight", cluster.get_time() + 600)
        flight_id = cluster.submit_plan(flight)["id"]
        advance_clocks(cluster, 3 * DAY_SECONDS)
        cluster.run_command("archive", "--older-than-days=1", f"--directory={cluster.directory / 'archive'}")
        upgrade_nodes(cluster)
        if follows_step:
            assert cluster.send_request("/v1/plans", flight).status == 410
            cluster.run_command("backup", "--output=backup")
            cluster.terminate_nodes()
            sources = ["--backup=archive", "--backup=backup"]
            cluster.run_command("restore", *sources, *cluster.list_successor_options("restored"))
            cluster.use_successor("restored")
            cluster.start_nodes()
        status, answer = cluster.send_request("/v1/plans", flight)
        assert (status, answer.get("id")) == (200, flight_id), answer


def test_replay_keeps_the_verdict_of_a_long_search_or_asks():
    """The node is killed before its checkpoint, so the upgraded node replays the plan."""
    with Cluster(region_count=1, airspace=CORRIDOR_AIRSPACE, launcher=get_launcher("0.1.0")) as cluster:
        plan = create_hard_formula()
        old_verdict = cluster.submit_plan(plan, None)
        cluster.kill_nodes()
        cluster.launcher = CURRENT_LAUNCHER
        cluster.launch_nodes()
        process = cluster.processes[cluster.names[0]]
        wait_until(lambda: process.poll() is not None or read_status(cluster, old_verdict["id"]), 90, "a result", 0.2)
        expected_status = old_verdict["status"]
        if process.poll() is not None:
            assert old_verdict["id"] in process.read_output()
            cluster.launch_nodes(environment={"SKYWAY_ACCEPT_QUARANTINE": old_verdict["id"]})
            cluster.wait_until_healthy()
            expected_status = "quarantined"
        assert cluster.submit_plan(plan, None)["status"] == expected_status


def read_status(cluster, plan_id):
    status, answer = cluster.send_request(f"/v1/plans/{plan_id}")
    return status == 200 and answer["status"]


def test_replaying_nodes_keep_the_verdict_that_a_peer_has_stored():
    with Cluster(airspace=CORRIDOR_AIRSPACE, launcher=get_launcher("0.1.0")) as cluster:
        plan, replaying_nodes = create_hard_formula(), cluster.names[1:]
        old_status = cluster.submit_plan(plan, None)["status"]
        cluster.kill_nodes(*replaying_nodes)
        time.sleep(6)
        upgrade_nodes(cluster)
        assert [cluster.submit_plan(plan, None, node=node)["status"] for node in replaying_nodes] == [old_status] * 2


def test_silent_flight_of_0_1_0_can_be_amended_under_a_full_noise_cap():
    with Cluster(launcher=get_launcher("0.1.0")) as cluster:
        start = get_slot_start()
        cap = {"type": "noise_cap", "cells": [CELL], "limit_db": 60, **create_window(start, 7200)}
        cluster.submit_plan(create_plan("city", "hospital", constraints=[cap]))
        cluster.submit_plan(create_flight("other", start, 3600, layers=[1], operator="city", noise_db=60))
        flight_id = cluster.submit_plan(create_flight("order-1", start, 3600, layers=[1]))["id"]
        upgrade_nodes(cluster)
        result = cluster.run_command("amend", flight_id, "--release-after=+10m", "--json", check=False)
        assert result.parse_json_lines()[0]["status"] == "admitted", result


def test_cluster_that_0_1_0_restored_but_never_started_serves_after_bootstrap():
    with Cluster(region_count=1, launcher=get_launcher("0.1.0")) as cluster:
        cluster.submit_plan(create_flight("first", get_slot_start(3600), units=4))
        cluster.run_command("backup", "--output=backup")
        cluster.kill_nodes()
        cluster.run_command("restore", "--backup=backup", *cluster.list_successor_options("restored"))
        cluster.use_successor("restored")
        cluster.launcher = CURRENT_LAUNCHER
        cluster.launch_nodes()
        cluster.wait_until_live()
        cluster.run_command("cluster", "bootstrap")
        assert cluster.poll_until_healthy(timeout_seconds=25), cluster.read_health()


def test_layout_change_that_0_2_0_began_can_be_repeated():
    with Cluster(launcher=get_launcher("0.2.0")) as cluster:
        command = cluster.start_command("layout", "change", "--partitions=2")
        wait_until((cluster.cluster_directory / "layout.json").exists, 90, "the successor is recorded", 0.05)
        time.sleep(0.3)
        command.wait_for_output("starting the new")
        command.kill()
        upgrade_nodes(cluster)
        result = cluster.run_command("layout", "change", "--partitions=2", check=False)
        assert "another change" not in result.stderr
        assert result.exit_code == 0, result
