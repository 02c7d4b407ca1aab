#!/usr/bin/env python3
"""A connected majority refuses every plan until an operator acts.

Trigger, with 3 regions A, B and C. Without --case=NAME, the first case runs.
  reboot: C is down, and B's machine reboots without a SIGTERM. Control: only B's process restarts.
  suspended: C is down while B is stopped with SIGTERM, and then only C returns. Control: B is killed.
  full-stop: all are killed, and only A and B return. Control: A keeps running.
  erased: C is down, and B crashes and loses its disk. Control: B keeps it.
"""

import asyncio
import shutil
import signal

from harness import IS_CONTROL, TestCluster, create_flight, get_option, run_reproduction

TIMEOUT_SECONDS = 25


async def run_scenario(directory):
    case = get_option("case", "reboot")
    async with TestCluster(directory, 3, 12150) as cluster:
        first, second, third = cluster.names
        await cluster.require_healthy()
        await cluster.submit_until_decided(first, create_flight("before", 0))
        await cluster.stop_nodes([third])
        await asyncio.sleep(3)
        trigger = None if IS_CONTROL else case
        await cluster.stop_nodes([second], signal.SIGTERM if trigger == "suspended" else signal.SIGKILL)
        if trigger == "reboot":
            cluster.erase_restart_records()
        if trigger == "erased":
            shutil.rmtree(cluster.get_data_directory(second))
        if trigger == "full-stop":
            await cluster.stop_nodes([first])
            cluster.start_nodes([first])
        returning_node = third if case == "suspended" else second
        cluster.start_nodes([returning_node])
        await cluster.wait_for_first_health_answer(returning_node)
        is_healthy = await cluster.poll_until_healthy([first, returning_node], TIMEOUT_SECONDS)
        expected = f"the majority serves within {TIMEOUT_SECONDS} s"
        return not is_healthy, expected, await cluster.get_health(returning_node)


if __name__ == "__main__":
    run_reproduction(run_scenario)
