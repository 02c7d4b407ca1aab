#!/usr/bin/env python3
"""Beside a silent node, a crash with a step of the wall clock makes the majority wait for an operator.

Promise: A8, D1. Trigger, with 3 regions A, B and C: A is cut off for 35 s. B is killed, and restarts without a reboot
and with a wall clock that is 3 s ahead. Control: the clock is unchanged. Needs libfaketime.
"""

import asyncio

from harness import IS_CONTROL, TestCluster, create_flight, run_reproduction

TIMEOUT_SECONDS = 45


async def run_scenario(directory):
    async with TestCluster(directory, 3, 12000, has_proxies=True) as cluster:
        first, second, third = cluster.names
        await cluster.require_healthy()
        await cluster.submit_until_decided(third, create_flight("before", 0))
        cluster.network.set_faults({link for peer in cluster.names for link in ((first, peer), (peer, first))})
        await asyncio.sleep(35)
        await cluster.stop_nodes([second])
        cluster.set_clock_offset(second, 0 if IS_CONTROL else 3)
        cluster.start_nodes([second])
        if await cluster.poll_until_healthy([second, third], TIMEOUT_SECONDS):
            await cluster.submit_until_decided(third, create_flight("after", 1))
        await cluster.print_health([second, third])
        status, _ = await cluster.submit_plan(third, create_flight("after", 1))
        cluster.erase_restart_records()
        return status != 200, f"a new plan gets 200 within {TIMEOUT_SECONDS} s", status


if __name__ == "__main__":
    run_reproduction(run_scenario)
