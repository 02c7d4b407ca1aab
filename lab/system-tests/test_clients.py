"""Commands and examples against one node."""

import json
import threading
import time

import pytest

from cluster_harness import (
    CELL,
    Cluster,
    create_flight,
    create_plan,
    create_window,
    derive_cell,
    format_time,
    get_slot_start,
    require,
)
from cluster_harness.http_servers import run_api_proxy


def test_withdrawing_closure_keeps_the_freeze_of_a_plan_that_also_reserves_airspace():
    with Cluster(region_count=1, is_secure=True) as cluster:
        start, outside_cell = get_slot_start(3600), derive_cell(d7=5)
        freeze = {"type": "freeze", "cells": [CELL, outside_cell], "start": format_time(get_slot_start())}
        cluster.submit_plan(create_flight("police", start, operator="city", constraints=[freeze]))
        cluster.submit_plan(create_flight("before", start, cells=[outside_cell]), "excluded")
        result = cluster.run_command("close-area", f"--cells={CELL}", "--end=+2h", "--withdraw", check=False)
        require("are frozen" in result.stdout, f"close-area ended with {result}")
        assert cluster.submit_plan(create_flight("after", start, cells=[outside_cell]), None)["status"] == "excluded"


def test_closure_of_a_coarser_cell_covers_its_children():
    with Cluster(region_count=1) as cluster:
        parent_cell = "87" + derive_cell(d8=7, d9=7)[2:]
        cluster.run_command("close-area", f"--cells={parent_cell}", "--end=+2h")
        assert cluster.submit_plan(create_flight("order", get_slot_start(3600)), None)["status"] == "excluded"


def test_repeated_sync_returns_a_session_that_covers_its_closures():
    with Cluster(region_count=1) as cluster:
        zones = json.loads((cluster.launcher.parents[1] / "examples/stadium.geojson").read_text())
        request = {"operator": "city", "source": "stadiums", "zones": zones}
        (change,) = cluster.require_answer("/v1/zones/sync", request)["changes"]
        repeated = cluster.require_answer("/v1/zones/sync", request)
        assert repeated["changes"] == []
        assert repeated["session"] >= cluster.read_plan(change["id"])["position"]


def test_repeated_closure_lists_the_freeze_of_a_delayed_request():
    """A proxy holds the first run's request until the second run, whose --start is in a later slot, has ended."""
    release = threading.Event()
    with (
        Cluster(region_count=1, airspace={"slot_seconds": 10}) as cluster,
        run_api_proxy(cluster, before_request=lambda body: b"freeze" in body and release.wait(120)) as proxy_url,
    ):
        closure = ["close-area", f"--cells={CELL}", "--start=+5m", "--end=+2h", "--json"]
        result = cluster.run_command(
            *closure, "--no-discovery", "--timeout-s=3", f"--endpoint={proxy_url}", check=False
        )
        require(result.exit_code == 4, f"close-area ended with {result}, expected exit code 4")
        time.sleep(8)
        (report,) = cluster.run_command(*closure, check=False).parse_json_lines()
        release.set()
        time.sleep(2)
        cluster.run_command("cancel", *report["freezes"], *(freeze["id"] for freeze in report["other_freezes"]))
        verdict = cluster.submit_plan(create_flight("order-1", get_slot_start(1800)), None)
        assert verdict["status"] == "admitted", verdict


def test_javascript_example_survives_2_seconds_of_lost_answers():
    answer_times = []

    def drops_answer(_):
        answer_times.append(time.monotonic())
        return answer_times[-1] - answer_times[0] <= 2

    with Cluster(region_count=1) as cluster, run_api_proxy(cluster, drops_answer=drops_answer) as proxy_url:
        example = cluster.launcher.parents[1] / "examples/file-flight.mjs"
        process = cluster.start_process("node", example, environment={"SKYWAY_ENDPOINT": proxy_url})
        result = process.wait_for_result(120, check=False)
        assert result.exit_code == 0, result
        assert cluster.require_answer("/v1/plans?consistency=latest")["plans"]


def test_state_counts_a_dismissal_as_the_excluded_plan_that_the_listing_shows():
    corridors = [{"name": f"lane-{index}", "cells": [derive_cell(d8=3, d9=index)]} for index in range(3)]
    airspace = {"max_linked_corridors": 2, "corridor_networks": [{"name": "city", "corridors": corridors}]}
    closure = {"type": "corridor_closure", "corridors": [corridor["name"] for corridor in corridors], "at_least": 1}
    with Cluster(region_count=1, is_secure=True, airspace=airspace) as cluster:
        plan = create_plan("city", "parade", constraints=[closure | create_window(get_slot_start(1800), 600)])
        plan_id = cluster.submit_plan(plan, "quarantined")["id"]
        cluster.require_answer(f"/v1/plans/{plan_id}/review", {"action": "dismiss"})
        time.sleep(2)
        listing = cluster.require_answer("/v1/plans?status=excluded")["plans"]
        assert cluster.require_answer("/v1/state")["excluded"] == len(listing) == 1


@pytest.mark.known_bug("closure-id-reveals-permits")
def test_id_of_a_closure_confirms_no_guess_of_its_permits():
    """The dry run stands for the hash function, which a rival can compute without the cluster."""
    with Cluster(region_count=1, is_secure=True) as cluster:
        window = create_window(get_slot_start(3600))
        freeze = {"type": "freeze", "cells": [CELL], **window, "exempt_operators": ["bolt"]}
        closure_id = cluster.require_answer("/v1/closures", create_plan("city", "parade", constraints=[freeze]))["id"]
        guess = cluster.require_answer(f"/v1/plans/{closure_id}?consistency=latest", operator="acme")["plan"]
        require("exempt_operators" not in guess["constraints"][0], f"acme reads {guess}, expected no permits")
        guess["constraints"][0]["exempt_operators"] = ["bolt"]
        assert cluster.require_answer("/v1/plans/check", guess)["id"] != closure_id
