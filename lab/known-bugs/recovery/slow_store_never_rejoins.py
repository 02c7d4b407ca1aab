#!/usr/bin/env python3
"""A node whose plan store needs 2 s for each write does not serve again after a stop of 20 s, while plans arrive.

Its peers keep 8 s of their logs, so each of its checkpoints is too old when it completes.
Control: the store is fast. Needs gcc. Running time: about 2 minutes.
"""

import asyncio
import signal

from disk_faults import DiskFaults
from harness import IS_CONTROL, TestCluster, create_flight, run_reproduction

TIMEOUT_SECONDS = 70


async def submit_flights(cluster, name):
    for index in range(2000):
        await cluster.submit_plan(name, create_flight(f"flight-{index}", index))
        await asyncio.sleep(0.05)


async def run_scenario(directory):
    async with TestCluster(directory, 3, 12000) as cluster:
        node, peer, _ = cluster.names
        await cluster.stop_nodes([node])
        faults = DiskFaults(cluster, node)
        cluster.start_nodes([node])
        await cluster.require_healthy()
        load = asyncio.create_task(submit_flights(cluster, peer))
        cluster.processes[node].send_signal(signal.SIGSTOP)
        await asyncio.sleep(20)
        faults.delay_writes("/state/store", 0 if IS_CONTROL else 2000)
        cluster.processes[node].send_signal(signal.SIGCONT)
        await asyncio.sleep(3)
        is_healthy = await cluster.poll_until_healthy([node], TIMEOUT_SECONDS)
        load.cancel()
        return not is_healthy, f"health 200 within {TIMEOUT_SECONDS} s", await cluster.get_health(node)


if __name__ == "__main__":
    run_reproduction(run_scenario)
