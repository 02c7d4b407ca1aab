#!/usr/bin/env python3
"""After `cluster attest`, two of three nodes wait while one clock is ahead. Control: right clocks. Needs libfaketime."""

import asyncio

from harness import IS_CONTROL, TestCluster, create_flight, get_option, run_reproduction

DAY_SECONDS = 86_400


async def run_scenario(directory):
    command = get_option("case", "attest")
    async with TestCluster(directory, 3 if command == "attest" else 5, 12100) as cluster:
        majority = len(cluster.names) // 2 + 1
        running_nodes, _missing_nodes = cluster.names[:majority], cluster.names[majority:]
        node = running_nodes[0]
        if command == "attest":
            await cluster.require_healthy()
            await cluster.submit_until_decided(node, create_flight("before", 0))
        await cluster.stop_nodes(cluster.names)
        offset_seconds = 0 if IS_CONTROL else DAY_SECONDS
        for name in running_nodes[1:]:
            cluster.set_clock_offset(name, offset_seconds)
        cluster.start_nodes(running_nodes)
        await asyncio.gather(*map(cluster.wait_for_first_health_answer, running_nodes))
        await asyncio.sleep(3)
        print(f"cluster {command}: {await cluster.run_command('cluster', command)}")
        is_healthy = await cluster.poll_until_healthy(running_nodes, 15)
        return not is_healthy, "the majority serves", await cluster.get_health(node)


if __name__ == "__main__":
    run_reproduction(run_scenario)
