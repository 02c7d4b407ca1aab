"""Expensive calls beside small ones. lab/promise-check/overload_sweep.py runs the whole sweep, with its latencies."""

import argparse
import asyncio
from importlib import import_module

import pytest

from cluster_harness import PROJECT_DIRECTORY, Cluster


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


@pytest.mark.slow
@pytest.mark.known_bug("large-requests-delay-urgent-calls", is_race=True)
def test_urgent_calls_are_prompt_beside_very_large_caps(monkeypatch):
    monkeypatch.syspath_prepend(PROJECT_DIRECTORY / "lab/promise-check")
    module = import_module("overload_sweep")
    options = argparse.Namespace(regions=1, heap_mib=2867, index_share=0, seconds=5, concurrency=32, urgent_p99_ms=300)

    with module.start_sweep(options, Cluster.java_options) as sweep:
        assert asyncio.run(sweep.run_case("submit_cap", len(module.BUSY_OPERATORS)))
