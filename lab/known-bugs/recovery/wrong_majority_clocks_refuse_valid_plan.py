#!/usr/bin/env python3
"""Two of three clocks jump 60 days back, and the node with the right clock gives a valid plan a final 400.

Control: one clock jumps. Needs faketime. Running time: about 45 s.
"""

import asyncio

from harness import IS_CONTROL, TestCluster, create_flight, run_reproduction


async def run_scenario(directory):
    async with TestCluster(directory, 3, 12000) as cluster:
        for name in cluster.names[2 if IS_CONTROL else 1 :]:
            await cluster.stop_nodes([name])
            cluster.set_clock_offset(name, -60 * 86400)
            cluster.start_nodes([name])
            await cluster.require_healthy()
        for index in range(30):
            status, answer = await cluster.submit_plan(cluster.names[0], create_flight(f"flight-{index}", index))
            if status == 400:
                break
            await asyncio.sleep(1)
        return status == 400, "a verdict or 503", f"{status} {answer}"


if __name__ == "__main__":
    run_reproduction(run_scenario)
