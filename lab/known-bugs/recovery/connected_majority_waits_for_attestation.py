#!/usr/bin/env python3
"""A connected majority with intact disks refuses every plan until an operator acts (known bug 1).

Promise: A8, D1. Plans keep being acknowledged and decided on any majority side.
Trigger, with 3 regions A, B and C. Without --case=NAME, the first three cases run.
  suspended: A is cut off for 35 s, B is killed, and A's links heal. Control: the cut lasts 5 s.
  crash: A is cut off, and B is killed and restarted before A is absent. Control: B is not killed.
  full-stop: all are killed, and only B and C return. Control: all return.
  late-crash: like crash, but A has been cut off for 35 s.
  reboot: like late-crash, and B's machine reboots.
  refused: A is killed and suspended, B is killed, and A returns. Control: B is not killed.
Running time: about 3 minutes for all cases.
"""

import asyncio

from harness import IS_CONTROL, TestCluster, create_flight, get_option, run_reproduction

TIMEOUT_SECONDS = 40  # Longer than the timeout of an absence.


def isolate_node(cluster, name):
    cluster.network.set_faults({link for peer in cluster.names for link in ((name, peer), (peer, name))})


async def cause_fault(cluster, case):
    """Returns the nodes that run and are connected afterwards."""
    first, second, third = cluster.names
    if case == "suspended":
        isolate_node(cluster, first)
        await asyncio.sleep(5 if IS_CONTROL else 35)
        await cluster.stop_nodes([second])
        cluster.network.set_faults()
        return [first, third]
    if case == "refused":
        await cluster.stop_nodes([first])
        await asyncio.sleep(5)
        await cluster.stop_nodes([] if IS_CONTROL else [second])
        cluster.start_nodes([first])
        return [first, third]
    if case in ("crash", "late-crash", "reboot"):
        isolate_node(cluster, first)
        await asyncio.sleep(3 if case == "crash" else 35)
        if not IS_CONTROL:
            await cluster.stop_nodes([second])
            if case == "reboot":
                cluster.erase_restart_records()
            cluster.start_nodes([second])
        return [second, third]
    await cluster.stop_nodes(cluster.names)
    running_nodes = cluster.names if IS_CONTROL else [second, third]
    cluster.start_nodes(running_nodes)
    return running_nodes


async def run_case(directory, case):
    async with TestCluster(directory, 3, 12150, has_proxies=True) as cluster:
        node = cluster.names[-1]
        await cluster.require_healthy()
        await cluster.submit_until_decided(node, create_flight("before", 0))
        running_nodes = await cause_fault(cluster, case)
        if await cluster.poll_until_healthy(running_nodes, TIMEOUT_SECONDS):
            await cluster.submit_until_decided(node, create_flight("after", 1))
        print(f"{case}:")
        await cluster.print_health(running_nodes)
        return (await cluster.submit_plan(node, create_flight("after", 1)))[0]


async def run_scenario(directory):
    cases = get_option("case", "suspended,crash,full-stop").split(",")
    status_by_case = {case: await run_case(directory / case, case) for case in cases}
    return (
        any(status != 200 for status in status_by_case.values()),
        f"a new plan gets 200 on the majority side within {TIMEOUT_SECONDS} s",
        status_by_case,
    )


if __name__ == "__main__":
    run_reproduction(run_scenario)
