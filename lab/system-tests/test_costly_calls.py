"""Expensive calls beside small ones. lab/promise-check/overload_sweep.py runs the whole sweep, with its latencies."""

import argparse
import asyncio
import signal
import time
from importlib import import_module

import pytest

from cluster_harness import (
    PROJECT_DIRECTORY,
    Cluster,
    create_flight,
    create_plan,
    create_window,
    get_slot_start,
    require,
)


def test_node_serves_a_small_operator_after_every_call_with_its_most_expensive_input(monkeypatch):
    monkeypatch.syspath_prepend(PROJECT_DIRECTORY / "lab/promise-check")
    module = import_module("overload_sweep")
    options = argparse.Namespace(regions=1, heap_mib=1024, index_share=0, seconds=5)

    async def run_calls(sweep):
        operators = [sweep.connect_operator(name) for name in module.BUSY_OPERATORS]
        calls = [call(operators[index % len(operators)]) for index, call in enumerate(module.CALLS.values())]
        await asyncio.wait([asyncio.create_task(call) for call in calls], timeout=15)
        assert [module.list_invalid_statuses(operator.status_counts) for operator in operators] == [[]] * len(operators)

    async def run_probes(sweep):
        for kind, send_probe in (await sweep.create_probes(module.SMALL_OPERATOR)).items():
            for _ in range(sweep.count_probes()):
                status, answer = await send_probe()
                if status == 200:
                    break
                await asyncio.sleep(1)
            assert status == 200, (kind, answer)

    with module.start_sweep(options, Cluster.java_options) as sweep:
        asyncio.run(run_calls(sweep))
        asyncio.run(run_probes(sweep))


@pytest.mark.known_bug("closure-waits-for-undecided-plan", is_race=True)
def test_closure_does_not_wait_for_an_undecided_plan_of_another_time():
    with Cluster(region_count=1, shard_count=2) as cluster:
        cells, start = [shard_cells[0] for shard_cells in cluster.group_cells_by_shard()], get_slot_start(3600)

        def close_area(reference, window_start):
            freeze = {"type": "freeze", "cells": cells[:1], **create_window(window_start)}
            start_time = time.monotonic()
            cluster.require_answer("/v1/closures", create_plan("city", reference, constraints=[freeze]))
            return time.monotonic() - start_time

        cluster.submit_plan(create_flight("warm-up", start, cells=cells))
        close_area("warm-up", start + 7200)
        usual_seconds = close_area("usual", start + 10_800)
        cluster.signal_nodes(signal.SIGSTOP, "region0-1")
        response = cluster.send_request("/v1/plans?wait_ms=0", create_flight("crossing", start + 600, cells=cells))
        require(response.status == 202, f"the crossing flight got {response}, expected 202")
        assert close_area("fire", start + 14_400) < usual_seconds + 0.3
