"""The Python package, installed as the manual says, against real nodes."""

import json
import signal
import subprocess
import sys
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from importlib import import_module
from pathlib import Path
from shutil import copytree

import pytest

from cluster_harness import CELL, Cluster, create_flight, create_plan, create_window, get_slot_start, wait_until
from cluster_harness.http_servers import QuietHandler, run_api_proxy, run_http_server

PACKAGE_DIRECTORY = Path(__file__).parents[2] / "libraries/python"


@pytest.fixture(scope="module")
def skyway(tmp_path_factory):
    directory = tmp_path_factory.mktemp("python")
    options = ["--quiet", "--no-index", "--no-deps", "--no-build-isolation", f"--target={directory / 'installed'}"]
    source = copytree(PACKAGE_DIRECTORY, directory / "source")
    subprocess.run([sys.executable, "-m", "pip", "install", *options, source], check=True)
    assert (directory / "installed/skyway/py.typed").exists()
    sys.path.insert(0, str(directory / "installed"))
    return import_module("skyway")


def connect_client(skyway, cluster, operator="acme", **options):
    endpoints = [cluster.get_endpoint(name) for name in cluster.names]
    ca_file = cluster.cluster_directory / "ca.crt"
    return skyway.SkywayClient(endpoints, token=cluster.tokens[operator], ca_file=ca_file, **options)


def test_types_are_those_of_the_openapi_file():
    generated = subprocess.check_output([sys.executable, PACKAGE_DIRECTORY / "generate_schema.py"], text=True)
    assert generated == (PACKAGE_DIRECTORY / "skyway/schema.py").read_text(), "run generate_schema.py"


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_each_order_books_once_and_reaches_the_feed_while_its_node_fails(skyway, signal_number):
    with (
        Cluster(is_secure=True, airspace={"default_capacity": 1000}) as cluster,
        connect_client(skyway, cluster) as client,
        client.open_feed() as feed,
        ThreadPoolExecutor(9) as executor,
    ):
        start, order_count, answers, events = get_slot_start(3600), 400, [], []

        def submit_order(index):
            answer = client.submit_plan(create_flight(f"order\u2028{index}", start))
            answers.append(answer)
            assert client.read_occupancy({"cells": [CELL], **create_window(start)})["entries"][0]["units"] > index // 8

        def submit_orders(first_index):
            for index in range(first_index, order_count, 8):
                submit_order(index)

        def read_events():
            for event in feed:
                events.extend([event] if event["type"] == "verdict" else [])
                if len(events) >= order_count or has_ended.is_set():
                    return

        has_ended = threading.Event()
        reader = executor.submit(read_events)
        try:
            writers = [executor.submit(submit_orders, index) for index in range(8)]
            wait_until(lambda: len(events) >= 100, 60, "100 verdicts have arrived", 0.01)
            cluster.signal_nodes(signal_number, cluster.names[0])
            assert len(answers) < order_count
            for future in (*writers, reader):
                future.result(120)
        finally:
            has_ended.set()

        assert Counter(answer["status"] for answer in answers) == {"admitted": order_count}
        expected = sorted((answer["position"], answer["id"]) for answer in answers)
        assert [(event["position"], event["plan"]["id"]) for event in events] == expected
        assert len(client.list_active_plans({"cells": [CELL], **create_window(start)})) == order_count
        with client.open_feed(events[-2]["position"]) as replay:
            assert next(event for event in replay if "plan" in event)["plan"]["id"] == expected[-1][1]


def test_daily_calls(skyway):
    with (
        Cluster(region_count=1, is_secure=True) as cluster,
        connect_client(skyway, cluster) as client,
        connect_client(skyway, cluster, "city") as city,
    ):
        start = get_slot_start(3600)
        plan = create_flight("first", start, units=4, aircraft_id="N123AB")
        assert client.check_plan(plan)["status"] == "admitted"
        first = client.submit_plan(plan)
        assert client.get_session() == first["session"]
        assert client.find_alternatives(create_flight("second", start))["delay"]["delay_seconds"] == 60

        orders = [create_flight("a", start, units=4), create_flight("b", start, operator="bolt"), plan]
        delayed, refused, _ = client.submit_flights([{"plan": order} for order in orders], 600)
        assert (delayed["delay_seconds"], refused.code) == (60, "forbidden")
        assert client.submit_flight({"plan": orders[0]}, 600)["verdict"]["id"] == delayed["verdict"]["id"]

        shift = {"as_of": client.read_service_time().isoformat(), "shift_seconds": 600}
        shifted = client.amend_plan(first["id"], shift)
        assert client.amend_plan(first["id"], shift)["id"] == shifted["id"]
        assert client.read_plan(shifted["id"])["plan"]["aircraft_id"] == "N123AB"
        assert [entry["id"] for entry in client.find_plans("acme", "first")] == [first["id"], shifted["id"]]
        with pytest.raises(skyway.InactivePlanError) as inactive:
            client.submit_plan(plan)
        assert inactive.value.answer["current"] == shifted["id"]

        freeze = {"type": "freeze", "cells": [CELL], **create_window(start, 3600)}
        assert city.close_area(create_plan("city", "fire", constraints=[freeze]))["active"]
        assert client.confirm_clearance(shifted["id"])["denial"] == "closed"
        assert client.read_json("/v1/identity")["operator"] == "acme"
        with pytest.raises(skyway.SkywayError, match="invalid_request: .*units"):
            client.submit_plan(create_flight("heavy", start, units=0))


def test_refusal_after_a_lost_answer_leaves_the_outcome_unknown(skyway):
    request_times = []

    class RefusingHandler(QuietHandler):
        def do_POST(self):
            request_times.append(time.monotonic())
            self.rfile.read(int(self.headers["Content-Length"]))
            self.send_response(429)
            self.send_header("Retry-After", "1")
            self.end_headers()

    with (
        Cluster(region_count=1) as cluster,
        run_api_proxy(cluster, drops_answer=lambda _: True) as proxy_url,
        run_http_server(RefusingHandler) as refusing_url,
    ):
        plan = create_flight("order", get_slot_start(3600))
        with skyway.SkywayClient([refusing_url, proxy_url], timeout_seconds=3) as client:
            with pytest.raises(skyway.SkywayError, match="^overloaded"):
                client.submit_plan(plan)
        assert 2 <= len(request_times) <= 3 and request_times[1] - request_times[0] >= 1
        assert not cluster.require_answer("/v1/plans?consistency=latest")["plans"]

        with skyway.SkywayClient([proxy_url, refusing_url], timeout_seconds=3) as client:
            with pytest.raises(skyway.OutcomeUnknownError):
                client.submit_plan(plan)
        with skyway.SkywayClient([proxy_url, cluster.get_endpoint()]) as client:
            assert client.submit_plan(plan)["active"]
            assert len(client.find_plans("acme", "order")) == 1


@pytest.mark.parametrize("is_resending", [False, True])
def test_only_a_resending_client_marks_its_flights_as_resent(skyway, is_resending):
    paths = []

    class RecordingHandler(QuietHandler):
        def do_POST(self):
            paths.append(self.path)
            self.rfile.read(int(self.headers["Content-Length"]))
            self.send_response(403)
            self.end_headers()

    plan = create_flight("order", get_slot_start(3600))
    with run_http_server(RecordingHandler) as url, skyway.SkywayClient([url], is_resending=is_resending) as client:
        for file_flight in (
            lambda: client.submit_plan(plan),
            lambda: client.amend_plan("id", {}),
            lambda: client.submit_flight({"plan": plan}, 60),
            lambda: client.submit_flights([{"plan": plan}]),
        ):
            with pytest.raises(skyway.SkywayError, match="^forbidden"):
                file_flight()
    assert ["resent=true" in path for path in paths] == [is_resending] * 4


def test_batch_may_be_an_iterator_and_token_may_end_with_a_newline(skyway):
    with Cluster(region_count=1, is_secure=True) as cluster:
        cluster.tokens["acme"] += "\n"
        with connect_client(skyway, cluster, timeout_seconds=10) as client:
            results = client.submit_flights({"plan": create_flight(name, get_slot_start(3600))} for name in "ab")
        assert [result["verdict"]["status"] for result in results] == ["admitted"] * 2


@pytest.mark.parametrize(
    ("endpoint", "token"), [("https://127.0.0.1:port", "secret"), ("https://127.0.0.1:1", "secret\nx")]
)
def test_malformed_endpoint_or_token_is_no_unknown_outcome(skyway, endpoint, token):
    with pytest.raises(ValueError, match="expected") as error:
        skyway.SkywayClient([endpoint], token=token, timeout_seconds=1).submit_plan(create_flight("a", 0))
    assert "secret" not in str(error.value)


def test_token_is_never_sent_without_tls(skyway):
    with pytest.raises(ValueError, match="https://"):
        skyway.SkywayClient(["http://127.0.0.1:1"], token="secret")


def test_sync_keeps_its_as_of_in_a_resend_and_omits_it_for_a_node_that_refuses_it(skyway):
    requests = []
    refusal = {"error": {"code": "invalid_request", "message": "as_of is an unknown field"}}
    responses = [(503, {}), (400, refusal), (200, {"zone_count": 0, "changes": [], "warnings": []})]

    class SyncHandler(QuietHandler):
        def do_GET(self):
            self.send_json(200, {"voting": True, "service_time": f"2027-01-06T18:00:0{len(requests)}Z"})

        def do_POST(self):
            requests.append(json.loads(self.rfile.read(int(self.headers["Content-Length"]))))
            self.send_json(*responses[len(requests) - 1])

        def send_json(self, status, answer):
            self.send_response(status)
            self.end_headers()
            self.wfile.write(json.dumps(answer or {"error": {"code": "unavailable", "message": ""}}).encode())

    with run_http_server(SyncHandler) as url, skyway.SkywayClient([url]) as client:
        client.sync_zones({"operator": "city", "source": "national", "zones": {}})

    assert [request.get("as_of") for request in requests] == ["2027-01-06T18:00:00+00:00"] * 2 + [None]
