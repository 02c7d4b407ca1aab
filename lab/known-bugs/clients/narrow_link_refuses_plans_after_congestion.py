#!/usr/bin/env python3
"""One narrow link, 6 s after a congestion of 15 s, makes one of its ends refuse plans, although a third region can relay.

Promise: D4, A8. Control: no earlier congestion.
Running time: about 50 s.
"""

import asyncio

from local_cluster import IS_CONTROL, run_reproduction
from shaped_cluster import ShapedCluster, print_results, run_load


def reproduce_bug():
    with ShapedCluster(14200, is_secure=False) as cluster:
        first, second, _ = cluster.nodes

        def run_phase(label, seconds, rate=40, get_bottleneck=lambda *link: None):
            cluster.get_bottleneck = get_bottleneck
            results = asyncio.run(run_load(cluster, {first: rate, second: rate}, seconds, 1000))
            print_results(label, results)
            return results

        for rate in (8, 20, 40):
            run_phase("warm-up", 3, rate)
        run_phase("congestion", 15, get_bottleneck=lambda *link: None if IS_CONTROL else (link, 50_000))
        run_phase("recovery", 6)
        results = run_phase(
            "one narrow link", 12, get_bottleneck=lambda *link: (link, 45_000) if set(link) == {first, second} else None
        )
        refusal_times = [round(result.start_seconds, 1) for result in results if result.status != 200]
        actual = f"{len(refusal_times)} of {len(results)} refused, seconds {refusal_times[:1] + refusal_times[-1:]}"
        return "no refusal", actual, bool(refusal_times)


run_reproduction(reproduce_bug)
