#!/usr/bin/python3
"""Loops each call with its most expensive valid input, from one operator and from eight.

No node may exit or become unhealthy, a small operator must get all its verdicts, and its urgent calls must meet their
target. One busy operator's urgent calls must be answered too. Exits with 1 if a case fails. See docs/testing.md.
"""

import argparse
import asyncio
import contextlib
import functools
import itertools
import multiprocessing
import os
import sys
import time
from collections import Counter, defaultdict, deque
from collections.abc import Awaitable, Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from cluster_harness import Cluster, Json, create_flight, create_plan, format_time, get_slot_start, require
from costly_calls import CALLS, HUB_CAPACITY, HUB_CELL, SURVEY_CELLS, Fixture, Operator, create_cell, create_reference
from http2_client import Http2Client
from http_client import NO_ANSWER

BUSY_OPERATORS = [f"busy-{index}" for index in range(8)]
SMALL_OPERATOR = "small"
SCOPES = "plans,constraints,emergency,monitor"
PROBE_INTERVAL_SECONDS = 0.25
MAX_INDEX_GROWTH = 0.04
URGENT_PROBES = ("emergency", "closure", "clearance", "diversion")
# These loops use up the busy operator's own share of urgent calls.
URGENT_CALLS = ("submit_emergency", "submit_emergency_flight", "close_area", "clearance", "amend", "metrics")


@dataclass
class Sweep:
    cluster: Cluster
    fixture: Fixture
    options: argparse.Namespace

    def connect_operator(self, name: str, node_index: int = 0) -> Operator:
        node = self.cluster.nodes[self.cluster.names[node_index]]
        client, grpc_client = (Http2Client(node[key], self.cluster.tls_context) for key in ("api_port", "grpc_port"))
        return Operator(name, self.cluster.tokens[name], client, grpc_client, self.fixture)

    async def decide_plan(self, operator: Operator, plan: Json) -> str:
        for _ in range(100):
            status, verdict = await operator.send_request("/v1/plans", plan)
            if status == 200:
                break
        require(status == 200, f"the setup got {operator.status_counts}")
        return str(verdict.get("id"))

    async def fill_cluster(self) -> None:
        """Fills the hub, and the index up to its share of the limit."""
        operators = [self.connect_operator(name) for name in BUSY_OPERATORS]
        start, round_index = self.fixture.start, 0

        async def submit_plans(operator: Operator, index: int) -> None:
            survey_start = start + 960 * (len(operators) * round_index + index)
            survey = create_flight(create_reference(), survey_start, cells=SURVEY_CELLS, operator=operator.name)
            self.fixture.survey_id_by_operator[operator.name] = await self.decide_plan(operator, survey)
            if round_index == 0:
                plans = [operator.create_hub_flight() for _ in range(HUB_CAPACITY // len(operators))]
                await asyncio.gather(*(self.decide_plan(operator, plan) for plan in plans))
                excluded_id = await self.decide_plan(operator, operator.create_survey())
                self.fixture.excluded_id_by_operator[operator.name] = excluded_id

        while round_index == 0 or self.read_index_share() < self.options.index_share:
            await asyncio.gather(*(submit_plans(operator, index) for index, operator in enumerate(operators)))
            round_index += 1

    def read_index_share(self) -> float:
        metrics = self.cluster.read_metrics(operator=SMALL_OPERATOR)
        values = {series.split("{")[0]: value for series, value in metrics.items()}
        return values["skyway_index_bytes"] / values["skyway_index_limit_bytes"]

    async def run_load(self, call: str, operator_count: int) -> Counter[str]:
        """The operators leave at the end, without waiting for their answers."""
        operators = [self.connect_operator(name) for name in BUSY_OPERATORS[:operator_count]]

        async def repeat_call(operator: Operator) -> None:
            while True:
                await CALLS[call](operator)

        tasks = [asyncio.create_task(repeat_call(o)) for _ in range(self.options.concurrency) for o in operators]
        failed_tasks, _ = await asyncio.wait(tasks, timeout=self.options.seconds, return_when=asyncio.FIRST_COMPLETED)
        for task in failed_tasks:
            task.result()
        return sum((operator.status_counts for operator in operators), Counter())

    async def create_probes(self, name: str) -> dict[str, Callable[[], Awaitable[tuple[Any, Json]]]]:
        """Returns the small calls of an operator, in an area without other load."""
        operator = self.connect_operator(name)

        def create_small_flight(start: float, duration_seconds: int) -> Json:
            cell = create_cell(3 * 7**7 + time.time_ns() % 7**7)
            return create_flight(create_reference(), start, duration_seconds, cells=[cell], operator=name)

        def create_route() -> Json:
            longitude, latitude = -122 + time.time_ns() % 997 / 300, 42 + time.time_ns() % 991 / 200
            line = {"type": "LineString", "coordinates": [[longitude, latitude], [longitude + 0.04, latitude + 0.02]]}
            speeds = {"speed_mps": 15, "climb_mps": 4, "descent_mps": 3}
            return {"coordinates": line, "start": format_time(int(time.time()) + 10), "altitude_m": 70, **speeds}

        def close_area() -> Awaitable[tuple[Any, Json]]:
            cell = create_cell(4 * 7**6 + time.time_ns() % 7**6, resolution=8)
            freeze = {"type": "freeze", "cells": [cell], "start": format_time(get_slot_start())}
            return operator.send_request("/v1/closures", create_plan(name, create_reference(), constraints=[freeze]))

        flights = [create_small_flight(get_slot_start(-60), 1200) for _ in range(self.count_probes() + 1)]
        cleared_id, *airborne_ids = await asyncio.gather(*(self.decide_plan(operator, plan) for plan in flights))
        send = operator.send_request
        return {
            "emergency": lambda: send(
                "/v1/flights", {"plan": create_plan(name, create_reference(), emergency=True), **create_route()}
            ),
            "closure": close_area,
            "clearance": lambda: send(f"/v1/plans/{cleared_id}/clearance"),
            "diversion": lambda: send(
                f"/v1/plans/{airborne_ids.pop()}/amend",
                {"as_of": format_time(int(time.time())), "starts_in_air": True, **create_route()},
            ),
            "plan": lambda: send("/v1/plans", create_small_flight(self.fixture.start, 60)),
            "flight": lambda: send("/v1/flights", {"plan": create_plan(name, create_reference()), **create_route()}),
            "metrics": lambda: send("/metrics"),
            "feed": lambda: send("/v1/feed", pause_seconds=0.01),
        }

    def count_probes(self) -> int:
        return int(self.options.seconds / PROBE_INTERVAL_SECONDS)

    async def run_case(self, call: str, operator_count: int) -> bool:
        """Prints the result of one case, and returns whether it passed."""
        probes = await self.create_probes(SMALL_OPERATOR)
        if call not in URGENT_CALLS:
            own_probes = await self.create_probes(BUSY_OPERATORS[0])
            probes |= {f"own {kind}": own_probes[kind] for kind in URGENT_PROBES}
        for index, node in enumerate(self.cluster.names):
            monitor = self.connect_operator(SMALL_OPERATOR, index)
            probes[f"health {node}"] = functools.partial(monitor.send_request, "/v1/health")
        latencies: dict[str, list[float]] = defaultdict(list)
        failures: Counter[str] = Counter()

        async def send_probe(kind: str, send_time: float) -> None:
            await asyncio.sleep(send_time - time.monotonic())
            status, answer = await probes[kind]()
            if status == 200:
                latencies[kind].append(1000 * (time.monotonic() - send_time))
            else:
                failures[f"{kind}: {status} {answer.get('error', {}).get('message', '')[:70]}"] += 1

        # The load has a process of its own, so that it delays no probe in this event loop.
        receiver, sender = multiprocessing.Pipe(duplex=False)

        def send_load() -> None:
            os.nice(5)
            sender.send(asyncio.run(self.run_load(call, operator_count)))

        load = multiprocessing.get_context("fork").Process(target=send_load)
        load.start()
        sender.close()
        start_time, stolen_seconds = time.monotonic(), read_stolen_seconds()
        await asyncio.gather(
            *(
                send_probe(kind, start_time + PROBE_INTERVAL_SECONDS * (index + offset / len(probes)))
                for index in range(self.count_probes())
                for offset, kind in enumerate(probes)
            )
        )
        load_counts = receiver.recv()
        load.join()
        stolen_cores = (read_stolen_seconds() - stolen_seconds) / (time.monotonic() - start_time)
        urgent = sorted(
            ms for kind in latencies if kind.removeprefix("own ") in URGENT_PROBES for ms in latencies[kind]
        )
        urgent_p99 = urgent[int(0.99 * len(urgent))] if urgent else float("inf")
        failures.update(f"load: {status}" for status in list_invalid_statuses(load_counts))
        failures.update(f"{name} exited" for name, node in self.cluster.processes.items() if node.poll() is not None)
        has_passed = not failures and urgent_p99 <= self.options.urgent_p99_ms
        slow_kinds = {kind: round(max(ms)) for kind, ms in latencies.items() if max(ms) > self.options.urgent_p99_ms}
        print(
            f"{'ok  ' if has_passed else 'FAIL'} {call} x{operator_count}: urgent p99 {urgent_p99:.0f} ms,",
            f"slow probes {slow_kinds}, stolen {stolen_cores:.1f},",
            f"load {dict(load_counts)}",
            dict(failures) or "",
            flush=True,
        )
        return has_passed


def list_invalid_statuses(status_counts: Counter[str]) -> list[str]:
    return [status for status in status_counts if not status.startswith(("200", "202", "429", "503", "504", NO_ANSWER))]


def read_stolen_seconds() -> float:
    """Sums the cores that this process may use."""
    names = {f"cpu{index}" for index in os.sched_getaffinity(0)}
    rows = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
    return sum(int(row[8]) for row in rows if row[0] in names) / os.sysconf("SC_CLK_TCK")


@contextlib.contextmanager
def start_sweep(options: argparse.Namespace, java_options: str) -> Iterator[Sweep]:
    """Starts and fills a new cluster."""
    with Cluster(
        region_count=options.regions,
        is_secure=True,
        airspace={"capacities": [{"cells": [HUB_CELL], "capacity": HUB_CAPACITY}]},
        round_trip_ms=40 if options.regions > 1 else 0,
        heap_mib=options.heap_mib,
        java_options=java_options,
    ) as cluster:
        with ThreadPoolExecutor(2) as executor:
            list(executor.map(lambda name: cluster.issue_token(name, SCOPES), [*BUSY_OPERATORS, SMALL_OPERATOR]))
        sweep = Sweep(cluster, Fixture(get_slot_start(7200)), options)
        asyncio.run(sweep.fill_cluster())
        yield sweep


def run_cases(cases: deque[tuple[str, int]], options: argparse.Namespace) -> int:
    """Removes and runs cases on a new cluster, until its index has grown. Returns the number that failed."""
    with start_sweep(options, os.environ.get("JAVA_OPTS", "")) as sweep:
        max_share, failed_count = sweep.read_index_share() + MAX_INDEX_GROWTH, 0
        print("warm-up, which does not count:", end=" ")
        asyncio.run(sweep.run_case("state", 1))
        while cases and sweep.cluster.poll_until_healthy(timeout_seconds=10) and sweep.read_index_share() < max_share:
            failed_count += not asyncio.run(sweep.run_case(*cases.popleft()))
        return failed_count


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("calls", nargs="*", metavar="CALL", help=f"default: all of {', '.join(CALLS)}")
    parser.add_argument("--operators", type=int, nargs="+", default=[1, len(BUSY_OPERATORS)])
    parser.add_argument("--concurrency", type=int, default=32, help="open requests of each operator")
    parser.add_argument("--seconds", type=int, default=10, help="of each case")
    parser.add_argument("--regions", type=int, default=1)
    parser.add_argument("--heap-mib", type=int, default=2867, help="the default is that of a 4 GiB machine")
    parser.add_argument("--index-share", type=float, default=0.78)
    parser.add_argument("--urgent-p99-ms", type=float, default=300)
    options = parser.parse_args()
    cases = deque(itertools.product(options.calls or CALLS, options.operators))
    failed_count = 0
    while cases:
        failed_count += run_cases(cases, options)
    sys.exit(1 if failed_count else 0)


if __name__ == "__main__":
    main()
