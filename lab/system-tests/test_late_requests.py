"""A copy of a write that is held up past its deadline saves nothing, for every writing call of HTTP and gRPC."""

import itertools
import json
import signal
import sys
import threading
import time
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path

import pytest

from cluster_harness import (
    Cluster,
    create_clock_environment,
    create_flight,
    create_plan,
    create_window,
    derive_cell,
    format_time,
    get_slot_start,
    require,
    wait_until,
)
from cluster_harness.grpc_api import GrpcCall, encode_field
from cluster_harness.http_servers import run_api_proxy
from cluster_harness.scenarios import advance_clocks

NODE, OTHER_NODE = "region0-0", "region1-0"
MAX_REQUEST_AGE_SECONDS = 45
CORRIDORS = ["north", "south"]
AIRSPACE = {
    "default_capacity": 1000,
    "max_linked_corridors": 1,
    "corridor_networks": [{"name": "city", "corridors": [{"name": name, "cells": []} for name in CORRIDORS]}],
}
ZONE_INDEXES = itertools.count()


@dataclass
class Write:
    """One request in both protocols."""

    path: str
    body: dict
    method: str
    message: bytes


def encode_plan(reference, start, cell, is_freeze=False):
    window = encode_field(1, encode_field(1, start)) + encode_field(2, encode_field(1, start + 60))
    effect = (
        encode_field(6, encode_field(1, window) + encode_field(6, encode_field(1, cell)))
        if is_freeze
        else encode_field(5, encode_field(1, cell) + encode_field(2, 0) + encode_field(3, window))
    )
    return encode_field(1, "acme") + encode_field(2, reference) + effect


def create_writes(cluster, label, cell):
    """Returns a request of each writing call. Each saves a plan, and none affects another."""
    start, now = get_slot_start(7200), cluster.get_time()
    writes = []
    for name, path, method, delay_field in [
        ("plan", "/v1/plans", "SubmitPlan", b""),
        ("stream", "/v1/plans", "SubmitPlans", b""),
        ("flight", "/v1/flights", "SubmitFlight", b""),
        ("delayed", "/v1/flights?max_delay_seconds=600", "SubmitFlight", encode_field(12, 600)),
        ("batch", "/v1/flights/batch", "SubmitFlights", b""),
        ("delayed batch", "/v1/flights/batch?max_delay_seconds=600", "SubmitFlights", encode_field(3, 600)),
    ]:
        body = create_flight(f"{label} {name}", start, cells=[cell])
        message = encode_field(1, encode_plan(body["reference"], start, cell))
        if "flights" in path:
            body = {"plan": body}
        if "batch" in path:
            body, message = {"flights": [body]}, encode_field(1, message)
        writes.append(Write(path, body, method, message + delay_field))

    target_id = cluster.submit_plan(create_flight(f"{label} target", start, cells=[cell]))["id"]
    shift = {"as_of": format_time(now), "shift_seconds": 60}
    message = encode_field(1, target_id) + encode_field(2, encode_field(1, now)) + encode_field(3, 2 * 60)
    writes.append(Write(f"/v1/plans/{target_id}/amend", shift, "AmendPlan", message))

    freeze = {"type": "freeze", "cells": [cell], **create_window(start + 3600)}
    message = encode_field(1, encode_plan(label, start + 3600, cell, is_freeze=True))
    writes.append(Write("/v1/closures", create_plan("acme", label, constraints=[freeze]), "CloseArea", message))

    west = 10 + next(ZONE_INDEXES) / 10
    outline = [[west, 50], [west + 0.003, 50], [west + 0.003, 50.003], [west, 50.003], [west, 50]]
    zone = {
        "type": "Feature",
        "properties": {"name": "zone"},
        "geometry": {"type": "Polygon", "coordinates": [outline]},
    }
    sync = {"operator": "acme", "source": label, "zones": {"type": "FeatureCollection", "features": [zone]}}
    message = encode_field(1, "acme") + encode_field(2, label) + encode_field(3, json.dumps(sync["zones"]))
    writes.append(Write("/v1/zones/sync", sync, "SyncZones", message))

    choice = {"type": "corridor_access", "corridors": CORRIDORS, "at_least": 1, **create_window(start)}
    entry_id = cluster.submit_plan(create_plan("acme", f"{label} entry", constraints=[choice]), "quarantined")["id"]
    message = encode_field(1, entry_id) + encode_field(2, "dismiss")
    writes.append(Write(f"/v1/plans/{entry_id}/review", {"action": "dismiss"}, "ReviewPlan", message))
    return writes


def start_http_request(cluster, write, headers):
    connection = cluster.get_api(NODE, 60).open_connection()
    connection.request("POST", write.path, json.dumps(write.body), headers)

    def wait_for_error_code():
        answer = json.load(connection.getresponse())
        connection.close()
        return answer.get("results", [answer])[0].get("error", {}).get("code")

    return wait_for_error_code


def start_grpc_request(cluster, write, headers):
    call = GrpcCall(cluster.nodes[NODE]["grpc_port"], write.method, write.message, headers)

    def wait_for_error_code():
        trailers, content = call.wait_for_response()
        item_codes = [code for code in ("unavailable", "outcome_unknown") if encode_field(1, code) in content]
        return trailers.get("skyway-error-code", next(iter(item_codes), None))

    return wait_for_error_code


def create_requests(cluster, label):
    """Returns each write in each protocol. With two shards, NODE must forward the flights and closures."""
    cell = cluster.group_cells_by_shard()[-1][0]
    return [
        (start_request, write)
        for start_request in (start_http_request, start_grpc_request)
        for write in create_writes(cluster, f"{label}-{start_request.__name__[6:10]}", cell)
    ]


def create_deadline(cluster, timeout_seconds, node=NODE):
    service_time = datetime.fromisoformat(cluster.require_answer("/v1/recovery", node=node)["service_time"])
    return {"skyway-deadline": str(int((service_time.timestamp() + timeout_seconds) * 1000))}


def count_plans(cluster, node=NODE):
    state = cluster.require_answer("/v1/state?consistency=latest", node=node)
    return state["admitted"] + state["excluded"] + state["quarantined"]


def complete_later_call(cluster, label, node=NODE):
    """Returns the number of plans afterwards."""
    cluster.submit_plan(create_flight(f"{label} later", get_slot_start(7200), cells=[derive_cell(d9=1)]), node=node)
    return count_plans(cluster, node)


def assert_refused(cluster, requests, responses, plan_count):
    """Asserts that no request has saved a plan, and that each does once it is sent in time."""
    for (_, write), wait_for_error_code in zip(requests, responses, strict=True):
        assert wait_for_error_code() in ("unavailable", "overloaded"), write
    cluster.wait_until_healthy()
    assert count_plans(cluster) == plan_count
    for start_request, write in requests:
        plan_count = count_plans(cluster)

        def is_accepted(start_request=start_request, write=write):
            return start_request(cluster, write, create_deadline(cluster, 30))() is None

        wait_until(is_accepted, 60, f"{write} is accepted")
        assert count_plans(cluster) > plan_count, write


def release_held_requests(cluster, label, requests, headers):
    plan_count = complete_later_call(cluster, label)
    responses = (start_request(cluster, write, headers) for start_request, write in requests)
    assert_refused(cluster, requests, responses, plan_count)


def hold_requests_in_paused_node(cluster, label, pause_seconds, timeout_seconds):
    requests = create_requests(cluster, label)
    headers = create_deadline(cluster, timeout_seconds) if timeout_seconds else {}
    cluster.signal_nodes(signal.SIGSTOP, NODE)
    responses = [start_request(cluster, write, headers) for start_request, write in requests]
    time.sleep(pause_seconds)
    plan_count = complete_later_call(cluster, label, OTHER_NODE)
    cluster.signal_nodes(signal.SIGCONT, NODE)
    assert_refused(cluster, requests, responses, plan_count)


@pytest.mark.slow
def test_write_that_waits_in_a_paused_node_expires_with_or_without_a_stated_deadline():
    with Cluster(shard_count=2, airspace=AIRSPACE) as cluster:
        hold_requests_in_paused_node(cluster, "short", pause_seconds=3, timeout_seconds=2)
        hold_requests_in_paused_node(cluster, "long", pause_seconds=MAX_REQUEST_AGE_SECONDS + 1, timeout_seconds=None)


@pytest.mark.slow
def test_write_that_is_held_before_the_node_expires_also_across_a_downtime_and_confirm_time():
    with Cluster(airspace=AIRSPACE) as cluster:
        requests_by_label = {label: create_requests(cluster, label) for label in ("held", "lagging", "confirmed")}
        release_held_requests(cluster, "held", requests_by_label["held"], create_deadline(cluster, 0))

        headers = create_deadline(cluster, MAX_REQUEST_AGE_SECONDS)
        advance_clocks(cluster, 1200, confirms_time=False)
        release_held_requests(cluster, "lagging", requests_by_label["lagging"], headers)

        headers = create_deadline(cluster, 0)
        cluster.run_command("cluster", "confirm-time", format_time(cluster.get_time()))
        release_held_requests(cluster, "confirmed", requests_by_label["confirmed"], headers)


def start_python_client(cluster, url, plan, environment):
    program = "import json, sys, skyway; skyway.SkywayClient([sys.argv[1]], timeout_seconds=4).submit_plan(json.loads(sys.argv[2]))"
    environment = {"PYTHONPATH": str(Path(__file__).parents[2] / "libraries/python"), **environment}
    return cluster.start_process(sys.executable, "-c", program, url, json.dumps(plan), environment=environment)


def start_command(cluster, url, plan, environment):
    arguments = ["submit", cluster.write_json(plan), f"--endpoint={url}", "--no-discovery", "--timeout-s=4"]
    return cluster.start_launcher(*arguments, environment=environment)


@pytest.mark.parametrize("start_client", [start_python_client, start_command])
def test_client_with_a_wrong_clock_files_plans_and_its_abandoned_attempt_expires(start_client):
    is_held, is_released, is_answered = threading.Event(), threading.Event(), threading.Event()

    def hold_request(body):
        if b"abandoned" in body:
            is_held.set()
            is_released.wait(120)

    def record_answer(body):
        if b"abandoned" in body:
            is_answered.set()
        return False

    with Cluster(region_count=1) as cluster, run_api_proxy(cluster, hold_request, record_answer) as url:
        start = get_slot_start(7200)
        start_client(cluster, url, create_flight("filed", start), create_clock_environment(-600)).wait_for_result()
        assert count_plans(cluster) == 1

        start_client(cluster, url, create_flight("abandoned", start), create_clock_environment(600)).wait()
        require(is_held.is_set(), "the client did not send its plan")
        time.sleep(0.5)
        is_released.set()
        require(is_answered.wait(60), "the node did not answer the held request")
        assert count_plans(cluster) == 1


def test_shards_forward_plans_with_a_deadline_while_their_service_times_differ():
    with Cluster(shard_count=2) as cluster:
        fast_nodes = [name for name in cluster.names if name.endswith("-1")]
        cluster.terminate_nodes(*fast_nodes)
        cluster.launch_nodes(*fast_nodes, environment=create_clock_environment(400))
        cluster.wait_until_healthy()
        deadlines = [int(create_deadline(cluster, 0, node)["skyway-deadline"]) for node in (NODE, fast_nodes[0])]
        require(deadlines[1] - deadlines[0] > 390_000, f"the service times are {deadlines}, expected 400 s apart")
        for node, cells in itertools.product((NODE, fast_nodes[0]), cluster.group_cells_by_shard()):
            plan = create_flight(f"{node} {cells[0]}", get_slot_start(7200), cells=cells[:1])

            def is_admitted(node=node, plan=plan):
                headers = create_deadline(cluster, 10, node)
                return cluster.get_api(node).send_request("/v1/plans", plan, headers).body.get("status") == "admitted"

            wait_until(is_admitted, 30, f"{plan} is admitted through {node}")


def test_forwarded_copy_that_is_held_between_two_shards_expires():
    with Cluster(shard_count=2, has_proxies=True) as cluster:
        cells, start = cluster.group_cells_by_shard()[1][:1], get_slot_start(7200)
        cluster.submit_plan(create_flight("earlier", start, cells=cells))
        headers = create_deadline(cluster, 1)
        cluster.network.set_faults(blocked_links=[(NODE, name) for name in cluster.names if name.endswith("-1")])
        write = Write("/v1/plans", create_flight("held", start, cells=cells), "", b"")
        wait_for_error_code = start_http_request(cluster, write, headers)
        time.sleep(1.5)
        plan_count = count_plans(cluster, OTHER_NODE)

        cluster.network.set_faults()
        wait_for_error_code()
        cluster.submit_plan(create_flight("later", start, cells=cells))
        assert count_plans(cluster) == plan_count + 1


def test_own_deadline_of_a_grpc_call_covers_a_pause_of_the_node():
    with Cluster(shard_count=2, airspace=AIRSPACE) as cluster:
        requests = [request for request in create_requests(cluster, "timeout") if request[0] is start_grpc_request]
        cluster.signal_nodes(signal.SIGSTOP, NODE)
        responses = [start_request(cluster, write, {"grpc-timeout": "5S"}) for start_request, write in requests]
        time.sleep(6)
        plan_count = complete_later_call(cluster, "timeout", OTHER_NODE)
        cluster.signal_nodes(signal.SIGCONT, NODE)

        assert_refused(cluster, requests, responses, plan_count)


def test_request_without_as_of_undoes_nothing_that_was_filed_while_its_node_was_paused():
    with Cluster(shard_count=2, airspace=AIRSPACE) as cluster:
        cell = cluster.group_cells_by_shard()[-1][0]
        write_by_method = {write.method: write for write in create_writes(cluster, "old", cell)}
        closure, sync = write_by_method["CloseArea"], write_by_method["SyncZones"]
        (zone,) = sync.body["zones"]["features"]
        outline = [[longitude, latitude + 1] for longitude, latitude in zone["geometry"]["coordinates"][0]]
        new_zone = zone | {"properties": {"name": "new"}, "geometry": {"type": "Polygon", "coordinates": [outline]}}
        cluster.signal_nodes(signal.SIGSTOP, NODE)
        responses = [start_http_request(cluster, write, {}) for write in (closure, sync)]
        time.sleep(3)
        new_zones = {"type": "FeatureCollection", "features": [zone, new_zone]}
        cluster.require_answer(sync.path, sync.body | {"zones": new_zones}, node=OTHER_NODE)
        closure_id = cluster.require_answer(closure.path, closure.body, node=OTHER_NODE)["id"]
        cluster.submit_plan(create_plan("acme", "reopening", replaces=[closure_id]), node=OTHER_NODE)
        plan_count = count_plans(cluster, OTHER_NODE)
        cluster.signal_nodes(signal.SIGCONT, NODE)

        closure_code, _ = (wait_for_error_code() for wait_for_error_code in responses)

        assert count_plans(cluster, OTHER_NODE) == plan_count
        assert closure_code in ("unavailable", "overloaded")
