#!/usr/bin/env python3
"""A connected majority with intact disks refuses every plan until an operator acts.

Trigger, with 3 regions A, B and C. Without --case=NAME, the first case runs.
  reboot: C is down, and B's machine reboots without a SIGTERM. Control: only B's process restarts.
  suspended: C is down while B is stopped with SIGTERM, and then only C returns. Control: B is killed.
"""

import asyncio
import signal

from harness import IS_CONTROL, TestCluster, create_flight, get_option, run_reproduction

TIMEOUT_SECONDS = 25


async def run_scenario(directory):
    is_reboot = get_option("case", "reboot") == "reboot"
    async with TestCluster(directory, 3, 12150) as cluster:
        first, second, third = cluster.names
        await cluster.require_healthy()
        await cluster.submit_until_decided(first, create_flight("before", 0))
        await cluster.stop_nodes([third])
        await asyncio.sleep(3)
        await cluster.stop_nodes([second], signal.SIGKILL if is_reboot or IS_CONTROL else signal.SIGTERM)
        if is_reboot and not IS_CONTROL:
            cluster.erase_restart_records()
        returning_node = second if is_reboot else third
        cluster.start_nodes([returning_node])
        await cluster.wait_for_first_health_answer(returning_node)
        is_healthy = await cluster.poll_until_healthy([first, returning_node], TIMEOUT_SECONDS)
        expected = f"the majority serves within {TIMEOUT_SECONDS} s"
        return not is_healthy, expected, await cluster.get_health(returning_node)


if __name__ == "__main__":
    run_reproduction(run_scenario)
