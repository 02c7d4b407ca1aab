"""One table of faults against every writing call of the clients, the commands and the examples.

Each reported outcome is compared with the stored plans, and each duration with the timeout. The commands stand for the
Java client's calls.
"""

import http.client
import itertools
import time
import uuid
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from dataclasses import dataclass
from pathlib import Path

import pytest

from cluster_harness import Cluster, create_flight, create_plan, create_window, derive_cell, format_time, get_slot_start
from cluster_harness import faulty_gateway as faults
from cluster_harness.ports import HOST, allocate_port
from test_generated_clients import ROOT, install_example, run_tool

DONE, UNKNOWN, REFUSED = "done", "unknown", "refused"
LONG_TIMEOUT_SECONDS, SHORT_TIMEOUT_SECONDS = 60, 4
# It covers the stalls of a loaded machine. A slow answer takes over 40 s.
MAX_OVERRUN_SECONDS = 10
CORRIDORS = [{"name": f"lane-{index}", "cells": [derive_cell(d8=3, d9=index)]} for index in range(3)]
CASE_INDEXES = itertools.count()

# Each fault has the outcome of every call, or None if it lasts until the timeout, which may end before the write.
FAULTS = {
    "lost answer": (faults.lose_first_answer, DONE),
    "refusal of every attempt": (faults.refuse_writes, REFUSED),
    "token that expires after a lost answer": (faults.replace_answer_and_expire_token(None), UNKNOWN),
    "error of a gateway": (faults.replace_answer_and_expire_token(faults.create_error(504, "GatewayTimeout")), UNKNOWN),
    "502 with a code of the API": (
        faults.replace_answer_and_expire_token(faults.create_error(502, "unavailable")),
        UNKNOWN,
    ),
    "recovering node with a wrong clock": (faults.report_time_of_recovering_node, DONE),
    "pause after the verdict": (faults.pause_after_verdict, None),
    "slow answer": (faults.send_answer_slowly, None),
}


class Case:
    """The operator and the airspace of one call. Its methods file what the call needs, and return its arguments."""

    def __init__(self, cluster, operator=None):
        self.cluster = cluster
        self.index = next(CASE_INDEXES)
        self.operator = operator or f"operator-{self.index}"
        self.cell = derive_cell(d3=0, d4=self.index // 49, d5=self.index // 7 % 7, d6=self.index % 7)
        self.start = get_slot_start(3600)

    def create_flight(self, reference="order", **fields):
        return create_flight(reference, self.start, cells=[self.cell], operator=self.operator, **fields)

    def write_flights(self, count=1, **fields):
        return self.cluster.write_json([self.create_flight(f"order-{index}", **fields) for index in range(count)])

    def file_flight(self):
        return self.cluster.submit_plan(self.create_flight())["id"]

    def create_closure(self):
        freeze = {"type": "freeze", "cells": [self.cell], **create_window(self.start, 3600)}
        return create_plan(self.operator, "fire", constraints=[freeze])

    def file_closure(self):
        return self.cluster.submit_plan(self.create_closure())["id"]

    def reopen_closure(self):
        """Returns a closure that a request with an earlier `as_of` leaves open."""
        self.cluster.submit_plan(create_plan(self.operator, "end", replaces=[self.file_closure()]))
        # A request cannot tell a reopening within 2 s of its `as_of` from a later one.
        time.sleep(2.5)
        return self.create_closure()

    def file_quarantined_plan(self):
        names = [corridor["name"] for corridor in CORRIDORS]
        closure = {"type": "corridor_closure", "corridors": names, "at_least": 1, **create_window(self.start)}
        plan = create_plan(self.operator, "parade", constraints=[closure])
        return self.cluster.submit_plan(plan, "quarantined")["id"]

    def create_zone(self):
        corners = [(0, 0), (0.002, 0), (0.002, 0.002), (0, 0.002), (0, 0)]
        ring = [[-90 + east, 10 + self.index / 10 + north] for east, north in corners]
        return {
            "type": "Feature",
            "properties": {"name": "zone"},
            "geometry": {"type": "Polygon", "coordinates": [ring]},
        }

    def count_plans(self):
        """A dismissal is a plan of the authority, so it counts by the entry that it takes out of the queue."""
        plans = self.cluster.require_answer(f"/v1/plans?consistency=latest&operator={self.operator}")["plans"]
        queue = self.cluster.require_answer("/v1/quarantine?consistency=latest")["plans"]
        return len(plans) - sum(entry["operator"] == self.operator for entry in queue)


@dataclass
class Call:
    """`prepare_arguments` gets a Case. `run_call` gets its result, a URL and a timeout, and returns the outcome."""

    prepare_arguments: Callable
    run_call: Callable
    plan_count: int = 1
    operator: str | None = None
    has_timeout: bool = True


def create_python_calls(skyway):
    def classify_result(result):
        if isinstance(result, skyway.SkywayError):
            return UNKNOWN if isinstance(result, skyway.OutcomeUnknownError) else REFUSED
        return UNKNOWN if result.get("verdict", result).get("status") == "pending" else DONE

    def create_call(method_name, prepare_arguments, plan_count=1):
        def run_call(arguments, url, timeout_seconds):
            with skyway.SkywayClient([url], timeout_seconds=timeout_seconds) as client:
                try:
                    result = getattr(client, method_name)(*arguments)
                except skyway.SkywayError as error:
                    result = error
            outcomes = {classify_result(item) for item in (result if isinstance(result, list) else [result])}
            return "+".join(sorted(outcomes)), result

        return {method_name: Call(prepare_arguments, run_call, plan_count)}

    return (
        create_call("submit_plan", lambda case: [case.create_flight()])
        | create_call("submit_flight", lambda case: [{"plan": case.create_flight()}, 600])
        | create_call("submit_flights", lambda case: [[{"plan": case.create_flight(name)} for name in "ab"]], 2)
        | create_call(
            "amend_plan", lambda case: [case.file_flight(), {"as_of": format_time(time.time()), "shift_seconds": 60}]
        )
        | create_call("close_area", lambda case: [case.reopen_closure()])
        | create_call(
            "sync_zones", lambda case: [{"operator": case.operator, "source": "all", "zones": case.create_zone()}]
        )
    )


def create_command_calls(cluster):
    port = allocate_port()
    script = f'source "{ROOT}/bin/find-jdk.sh" && exec "$JAVA_HOME/bin/java" "$@"'
    java_options = ["--enable-native-access=ALL-UNNAMED", "-XX:TieredStopAtLevel=1", "-cp", ROOT / "target/lib/*"]
    source = Path(__file__).with_name("CommandRunner.java")
    cluster.start_process("bash", "-c", script, "bash", *java_options, source, port).wait_for_output("ready")

    def run_command(arguments, url, timeout_seconds):
        session_file = cluster.directory / f"{uuid.uuid4()}.sessions"
        options = [f"--endpoint={url}", "--no-discovery", f"--timeout-s={timeout_seconds}"]
        words = [*arguments, *options, f"--session-file={session_file}"]
        with closing(http.client.HTTPConnection(HOST, port, timeout=180)) as connection:
            connection.request("POST", "/", "\n".join(map(str, words)))
            exit_code, _, output = connection.getresponse().read().decode().partition("\n")
        # close-area fails if it cannot list the flights, but it reports the closure.
        outcome_by_exit_code = {"0": DONE, "1": DONE if "the area is frozen by" in output else REFUSED, "4": UNKNOWN}
        return outcome_by_exit_code.get(exit_code), output

    def prepare_sync(case):
        return ["zones", "sync", cluster.write_json(case.create_zone()), f"--operator={case.operator}", "--source=all"]

    def prepare_closure(case):
        return ["close-area", f"--cells={case.cell}", "--end=+2h", f"--operator={case.operator}"]

    return {
        "submit": Call(lambda case: ["submit", case.write_flights()], run_command),
        "submit --preempt": Call(lambda case: ["submit", "--preempt", case.write_flights(emergency=True)], run_command),
        "submit --max-delay-s": Call(
            lambda case: ["submit", "--max-delay-s=600", "--concurrency=2", case.write_flights(2)], run_command, 2
        ),
        "amend": Call(lambda case: ["amend", case.file_flight(), "--shift-s=60"], run_command),
        "cancel": Call(lambda case: ["cancel", case.file_flight()], run_command),
        "close-area": Call(prepare_closure, run_command),
        "permit": Call(lambda case: ["permit", case.file_closure(), "--grant=bolt"], run_command),
        "zones sync": Call(prepare_sync, run_command),
        "quarantine": Call(lambda case: ["quarantine", "--dismiss", case.file_quarantined_plan()], run_command),
    }


def create_example_calls(cluster, directory):
    def run_example(arguments, url, _):
        process = cluster.start_process(
            "node", *arguments, environment={"SKYWAY_ENDPOINT": url.removeprefix("http://")}
        )
        result = process.wait_for_result(180, check=False)
        error_lines = [line for line in result.stderr.splitlines() if line.startswith("Error: ")]
        failure = UNKNOWN if any("may be saved" in line for line in error_lines) else REFUSED
        return failure if result.exit_code else DONE, result.output

    typescript_directory = install_example(directory)
    run_tool(typescript_directory, "npm", "run", "--silent", "build")
    javascript, typescript = ROOT / "examples/file-flight.mjs", typescript_directory / "build/file-flight.js"
    return {
        "JavaScript": Call(lambda case: [javascript, case.operator], run_example, 2, has_timeout=False),
        "TypeScript": Call(lambda _: [typescript], run_example, 2, operator="acme", has_timeout=False),
    }


def find_violation(call, case, gateway, expected_outcome):
    arguments = call.prepare_arguments(case)
    timeout_seconds = LONG_TIMEOUT_SECONDS if expected_outcome else SHORT_TIMEOUT_SECONDS
    earlier_count = case.count_plans()
    outcome, output = call.run_call(arguments, gateway.url, timeout_seconds)
    seconds_since_write = time.monotonic() - gateway.write_times[0] if gateway.write_times else 0
    saved_count = case.count_plans() - earlier_count
    allowed_counts = {DONE: [call.plan_count], REFUSED: [0], UNKNOWN: range(call.plan_count + 1)}.get(outcome, [])
    if (
        saved_count not in allowed_counts
        or (expected_outcome and (outcome != expected_outcome or not gateway.write_times))
        or seconds_since_write > timeout_seconds + MAX_OVERRUN_SECONDS
    ):
        return f"{outcome} with {saved_count} saved plans, {seconds_since_write:.1f} s after the first write: {output}"
    return None


def list_violations(cluster, calls, fault, expected_outcome):
    with ExitStack() as gateways, ThreadPoolExecutor(len(calls)) as executor:
        future_by_name = {}
        for name, call in calls.items():
            if call.has_timeout or expected_outcome:
                case = Case(cluster, call.operator)
                gateway = gateways.enter_context(faults.run_faulty_gateway(cluster, fault))
                future_by_name[name] = executor.submit(find_violation, call, case, gateway, expected_outcome)
        return [f"{name}: {future.result()}" for name, future in future_by_name.items() if future.result()]


@pytest.mark.slow
def test_every_write_reports_what_it_saved_within_its_timeout(skyway, tmp_path):
    networks = [{"name": "city", "corridors": CORRIDORS}]
    with Cluster(region_count=1, airspace={"max_linked_corridors": 2, "corridor_networks": networks}) as cluster:
        calls = create_python_calls(skyway) | create_command_calls(cluster) | create_example_calls(cluster, tmp_path)
        violations = [
            f"{fault_name}, {violation}"
            for fault_name, (fault, expected_outcome) in FAULTS.items()
            for violation in list_violations(cluster, calls, fault, expected_outcome)
        ]
    assert not violations, "\n".join(violations)
