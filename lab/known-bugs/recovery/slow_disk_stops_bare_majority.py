#!/usr/bin/env python3
"""A connected majority refuses nearly all plans while a commit takes over about 6 s, because its watermarks lag.

Promise: A8, D1. A majority side keeps acknowledging and deciding; "a failure costs time".
Trigger: 1 of 3 nodes is down, and each log write of another takes 6 s (--delay-ms=N), as on a throttled volume.
With --regions=1 or 2 no node is down.
Control: each write takes 250 ms, and all plans are decided. Needs gcc.
Running time: about 45 s.
"""

import asyncio
import collections

from disk_faults import DiskFaults
from harness import IS_CONTROL, TestCluster, create_flight, get_option, run_reproduction

PLAN_COUNT = 100
ROUND_SHIFT = 16


async def count_election_rounds(cluster, name):
    _, status = await cluster.send_request(name, "GET", "/v1/status")
    return sum(stream["ballot"] >> ROUND_SHIFT for stream in status["replication"]["streams"])


async def run_scenario(directory):
    async with TestCluster(directory, get_option("regions", 3), 12500) as cluster:
        majority = len(cluster.names) // 2 + 1
        slow_node, client_node = cluster.names[0], cluster.names[majority - 1]
        await cluster.stop_nodes([slow_node])
        faults = DiskFaults(cluster, slow_node)
        cluster.start_nodes([slow_node])
        await cluster.require_healthy()
        await cluster.stop_nodes(cluster.names[majority:])
        await asyncio.sleep(3)
        faults.delay_writes(".log", 250 if IS_CONTROL else get_option("delay-ms", 6000))
        await asyncio.sleep(3)
        first_round_count = await count_election_rounds(cluster, client_node)
        tasks = []
        for index in range(PLAN_COUNT):
            tasks.append(asyncio.create_task(cluster.submit_plan(client_node, create_flight(f"flight-{index}", index))))
            await asyncio.sleep(0.2)
        count_by_status = collections.Counter(status for status, _ in await asyncio.gather(*tasks))
        round_count = await count_election_rounds(cluster, client_node) - first_round_count
        return (
            count_by_status[200] < PLAN_COUNT / 2,
            f"{PLAN_COUNT} independent plans at 5 a second are decided, each a little later than usual",
            f"count by status: {dict(count_by_status)}; {round_count} elections in 20 s",
        )


if __name__ == "__main__":
    run_reproduction(run_scenario)
