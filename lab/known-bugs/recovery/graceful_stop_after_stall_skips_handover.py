#!/usr/bin/env python3
"""A node that handles SIGTERM just after a stall skips its handover, and then cannot rejoin.

Promise: D11, M3, A8. Trigger, with 3 regions A, B and C: C is paused. 2 s later B stalls for 1 s, and gets SIGTERM
20 ms after the stall. Control: SIGTERM follows 2 s after the stall.
It is a race, so it makes up to --attempts=3 attempts.
"""

import asyncio
import signal
import time


from harness import IS_CONTROL, TestCluster, create_flight, get_option, run_reproduction

TIMEOUT_SECONDS = get_option("timeout", 45)


class DistantCluster(TestCluster):
    """Its round trips take 120 ms."""

    def create_cluster_directory(self):
        super().create_cluster_directory()
        path = self.directory / "delays.json"
        path.write_text(path.read_text().replace("40", "120"))


async def run_scenario(directory):
    async with DistantCluster(directory, 3, 12000) as cluster:
        first, second, third = cluster.names
        for index in range(get_option("attempts", 3)):
            await cluster.require_healthy()
            await cluster.submit_until_decided(first, create_flight(f"before-{index}", 2 * index))
            await asyncio.sleep(2)
            cluster.signal_nodes([third], signal.SIGSTOP)
            await asyncio.sleep(2)
            cluster.signal_nodes([second], signal.SIGSTOP)
            await asyncio.sleep(1)
            cluster.signal_nodes([second], signal.SIGCONT)
            await asyncio.sleep(2 if IS_CONTROL else get_option("gap", 0.02))
            start_seconds = time.monotonic()
            await cluster.stop_nodes([second], signal.SIGTERM)
            print(f"attempt {index}: {second} stopped after {time.monotonic() - start_seconds:.2f} s")
            cluster.start_nodes([second])
            plan = create_flight(f"after-{index}", 2 * index + 1)
            if await cluster.poll_until_healthy([first, second], TIMEOUT_SECONDS):
                await cluster.submit_until_decided(first, plan)
            status, _ = await cluster.submit_plan(first, plan)
            if status != 200:
                await cluster.print_health([first, second])
                break
            cluster.signal_nodes([third], signal.SIGCONT)
        cluster.erase_restart_records()
        return status != 200, f"a new plan gets 200 within {TIMEOUT_SECONDS} s", status


if __name__ == "__main__":
    run_reproduction(run_scenario)
