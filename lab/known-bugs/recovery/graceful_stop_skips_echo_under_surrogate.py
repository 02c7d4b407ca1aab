#!/usr/bin/env python3
"""A node whose stream has a surrogate at SIGTERM skips the wait for its peers' echoes, and then cannot rejoin.

Promise: D11, A8. Trigger, with 3 regions A, B and C: B stalls for 1 s. 0.15 s later C is paused, and B gets SIGTERM.
Control: 3 s lie between the stall and the pause of C, so that B leads its stream again.
"""

import asyncio
import signal
import time

from harness import IS_CONTROL, TestCluster, create_flight, get_option, run_reproduction

TIMEOUT_SECONDS = get_option("timeout", 45)


async def run_scenario(directory):
    async with TestCluster(directory, 3, 12000) as cluster:
        first, second, third = cluster.names
        await cluster.require_healthy()
        for index, name in enumerate(cluster.names):
            await cluster.submit_until_decided(name, create_flight(f"before-{index}", index))
        await asyncio.sleep(3)
        cluster.signal_nodes([second], signal.SIGSTOP)
        await asyncio.sleep(1)
        cluster.signal_nodes([second], signal.SIGCONT)
        await asyncio.sleep(3 if IS_CONTROL else get_option("gap", 0.15))
        cluster.signal_nodes([third], signal.SIGSTOP)
        start_seconds = time.monotonic()
        await cluster.stop_nodes([second], signal.SIGTERM)
        print(f"{second} stopped after {time.monotonic() - start_seconds:.2f} s")
        cluster.start_nodes([second])
        if await cluster.poll_until_healthy([first, second], TIMEOUT_SECONDS):
            await cluster.submit_until_decided(first, create_flight("after", 3))
        await cluster.print_health([first, second])
        status, _ = await cluster.submit_plan(first, create_flight("after", 3))
        cluster.erase_restart_records()
        return status != 200, f"a new plan gets 200 within {TIMEOUT_SECONDS} s", status


if __name__ == "__main__":
    run_reproduction(run_scenario)
