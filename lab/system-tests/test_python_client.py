"""The Python package, installed as the manual says, against real nodes."""

import json
import multiprocessing
import pickle
import signal
import subprocess
import sys
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import pytest

from cluster_harness import CELL, Cluster, create_flight, create_plan, create_window, get_slot_start, wait_until
from cluster_harness.http_servers import QuietHandler, run_api_proxy, run_http_server

PACKAGE_DIRECTORY = Path(__file__).parents[2] / "libraries/python"


def connect_client(skyway, cluster, operator="acme", **options):
    endpoints = [cluster.get_endpoint(name) for name in cluster.names]
    ca_file = cluster.cluster_directory / "ca.crt"
    return skyway.SkywayClient(endpoints, token=cluster.tokens[operator], ca_file=ca_file, **options)


def run_scripted_node(create_response):
    """create_response gets the path, the session and the parsed body, and returns the status and the body."""

    class ScriptedHandler(QuietHandler):
        def handle_request(self):
            body = json.loads(self.rfile.read(int(self.headers.get("Content-Length", 0))) or "null")
            status, answer = create_response(self.path, self.headers.get("Skyway-Session"), body)
            self.send_response(status)
            self.end_headers()
            self.wfile.write(answer if isinstance(answer, bytes) else json.dumps(answer).encode())

        do_GET = do_POST = handle_request

    return run_http_server(ScriptedHandler)


def create_error(code, message="scripted"):
    return {"error": {"code": code, "message": message}}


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


@pytest.mark.parametrize("first_call", ["submit_flights", "advance_session"])
def test_one_call_reports_the_loss_of_a_restore(skyway, first_call):
    is_restored = False

    def create_response(path, session, _):
        nonlocal is_restored
        if is_restored and session == "5":
            return 503, create_error("history_lost", "Skyway-Session is lost")
        if "batch" in path:
            is_restored = True
            return 200, {"results": [create_error("outcome_unknown")]}
        return 200, {"status": "admitted", "session": "9" if is_restored else "5"}

    plan = create_flight("order", 0)
    with run_scripted_node(create_response) as url, skyway.SkywayClient([url]) as client:
        client.submit_plan(plan)
        if first_call == "submit_flights":
            assert isinstance(client.submit_flights([{"plan": plan}])[0], skyway.OutcomeUnknownError)
        else:
            is_restored = True
            client.advance_session("9")
        with pytest.raises(skyway.SkywayError, match="^history_lost"):
            client.submit_plan(plan)
        assert client.submit_plan(plan)["session"] == client.get_session() == "9"


def test_batch_resends_only_its_unfinished_flights_until_one_timeout_ends(skyway):
    result_by_reference = {
        "admitted": {"verdict": {"status": "admitted", "session": "5"}},
        "pending": {"verdict": {"status": "pending", "session": "5"}},
        "forbidden": create_error("forbidden"),
        "outcome_unknown": create_error("outcome_unknown"),
    } | {f"unavailable-{index}": create_error("unavailable") for index in range(20)}
    sent_references = Counter()

    def create_response(path, _, body):
        references = [flight["plan"]["reference"] for flight in body["flights"]] if "batch" in path else []
        sent_references.update(references)
        return 200, {"results": [result_by_reference[reference] for reference in references]}

    with run_scripted_node(create_response) as url, skyway.SkywayClient([url], timeout_seconds=3) as client:
        start_time = time.monotonic()
        outcomes = client.submit_flights({"plan": create_flight(reference, 0)} for reference in result_by_reference)
        assert time.monotonic() - start_time < 10
    assert [outcome["verdict"]["status"] for outcome in outcomes[:2]] == ["admitted", "pending"]
    assert [outcome.code for outcome in outcomes[2:4]] == ["forbidden", "outcome_unknown"]
    assert sent_references["admitted"] == sent_references["forbidden"] == 1 < sent_references["pending"]


def test_feed_resumes_at_the_iteration_after_an_error(skyway):
    responses = [(403, create_error("forbidden")), (200, b'data: {"type": "progress", "position": "6"}\n\n')]
    with (
        run_scripted_node(lambda *_: responses.pop(0)) as url,
        skyway.SkywayClient([url]) as client,
        client.open_feed("5") as feed,
    ):
        with pytest.raises(skyway.SkywayError, match="^forbidden"):
            next(feed)
        assert next(feed)["position"] == "6"
    assert list(feed) == []


def test_forked_process_opens_its_own_connection(skyway):
    class PortHandler(QuietHandler):
        protocol_version = "HTTP/1.1"

        def do_GET(self):
            body = json.dumps({"port": self.client_address[1]}).encode()
            self.send_response(200)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

    context = multiprocessing.get_context("fork")
    child_port = context.Value("i")
    with run_http_server(PortHandler) as url, skyway.SkywayClient([url]) as client:
        parent_port = client.read_json("/v1/status")["port"]
        child = context.Process(target=lambda: setattr(child_port, "value", client.read_json("/v1/status")["port"]))
        child.start()
        child.join()
    assert child.exitcode == 0 and child_port.value != parent_port


def test_errors_can_be_pickled(skyway):
    for error in (
        skyway.SkywayError("forbidden", "no scope"),
        skyway.OutcomeUnknownError("no answer"),
        skyway.InactivePlanError({"id": "a", "replaced_by": "b"}),
    ):
        copy = pickle.loads(pickle.dumps(error))
        assert (type(copy), str(copy), vars(copy)) == (type(error), str(error), vars(error))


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


def test_five_silent_nodes_leave_time_for_the_sixth(skyway):
    end_of_test = threading.Event()

    def answer_late(*_):
        end_of_test.wait()
        return 503, create_error("unavailable")

    with ExitStack() as stack:
        endpoints = [stack.enter_context(run_scripted_node(answer_late)) for _ in range(5)]
        endpoints.append(stack.enter_context(run_scripted_node(lambda *_: (200, {"status": "admitted"}))))
        stack.callback(end_of_test.set)
        with skyway.SkywayClient(endpoints, attempt_timeout_seconds=1, timeout_seconds=20) as client:
            assert client.read_plan("id")["status"] == "admitted"


def test_request_that_is_slow_on_every_node_gets_a_longer_timeout(skyway):
    def answer_slowly(path, *_):
        time.sleep(0 if path == "/v1/health" else 1.5)
        return 200, {"status": "admitted"}

    with (
        run_scripted_node(answer_slowly) as endpoint,
        skyway.SkywayClient([endpoint], attempt_timeout_seconds=1, timeout_seconds=20) as client,
    ):
        assert client.read_plan("id")["status"] == "admitted"
