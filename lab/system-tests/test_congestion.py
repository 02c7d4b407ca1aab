"""Peer links with little bandwidth, under an open-loop load."""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster_harness import Cluster, create_flight, derive_cell, get_slot_start

CELLS = [derive_cell(d6=d6, d7=d7, d8=d8, d9=d9) for d6, d7, d8, d9 in itertools.product(range(7), repeat=4)][:1000]


def generate_flights():
    first_start = get_slot_start(3600)
    for index in itertools.count():
        yield create_flight(f"flight-{index}", first_start + 60 * index, cells=CELLS, operator=f"operator{index % 8}")


def run_load(cluster, nodes, flights, rate, seconds):
    """Sends rate flights a second to each node, and returns the responses."""
    start_time, futures = time.monotonic(), []
    with ThreadPoolExecutor(len(nodes) * rate * seconds) as executor:
        for index in range(rate * seconds):
            time.sleep(max(0, start_time + index / rate - time.monotonic()))
            futures += [executor.submit(cluster.send_request, "/v1/plans", next(flights), node=node) for node in nodes]
    return [future.result() for future in futures]


@pytest.mark.slow
def test_one_narrow_link_after_a_congestion_causes_no_refusal():
    with Cluster(has_proxies=True, proxy_delay_seconds=0.02) as cluster:
        nodes, flights = cluster.names[:2], generate_flights()
        for rate in (8, 20, 40):
            run_load(cluster, nodes, flights, rate, seconds=3)
        cluster.network.set_faults(bytes_per_second=dict.fromkeys(itertools.permutations(cluster.names, 2), 50_000))
        run_load(cluster, nodes, flights, rate=40, seconds=15)
        cluster.heal_links()
        run_load(cluster, nodes, flights, rate=40, seconds=6)
        cluster.network.set_faults(bytes_per_second=dict.fromkeys(itertools.permutations(nodes, 2), 45_000))
        refusals = [
            response for response in run_load(cluster, nodes, flights, rate=40, seconds=12) if response.status != 200
        ]
        assert len(refusals) == 0, refusals[0]
