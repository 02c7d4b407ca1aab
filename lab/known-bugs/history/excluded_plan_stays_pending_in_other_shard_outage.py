#!/usr/bin/env python3
"""A decided plan of a healthy shard is reported as pending for as long as another shard is down.

Promises: E4 (other shards keep deciding; only plans that depend on a deferred attempt wait), G2.
Trigger: no node of shard 1 answers. A flight wholly in shard 0 conflicts with a flight that was admitted earlier and whose
home is shard 1. No attempt is deferred. The control has no outage. Running time: about 45 s.
"""

import asyncio

from reproduction import create_flight, create_window, describe_answer, run_reproduction


async def run_scenario(api, is_control):
    cells_by_shard = await api.group_cells_by_shard()
    await api.submit_plan(
        "region0-0", create_flight("bolt", [cells[0] for cells in cells_by_shard], create_window(0), 4)
    )
    statuses = []
    for shard, cells in enumerate(cells_by_shard):  # Either shard may be the earlier flight's home.
        await asyncio.sleep(1)
        node = f"region0-{shard}"
        stopped_nodes = [] if is_control else [f"{region}-{1 - shard}" for region in api.cluster.regions]
        await api.cluster.stop_nodes(stopped_nodes)
        await asyncio.sleep(2)
        flight = create_flight("acme", cells[:1], create_window(0))
        for _ in range(3):
            status, answer = await api.send_request(node, "acme", "/v1/plans", flight)
            statuses.append(answer.get("status", status))
        path = f"/v1/plans/{answer['id']}"
        print("the operator's read:", describe_answer(*await api.send_request(node, "acme", path)))
        print("the authority's read:", (await api.require_answer(node, "authority", path))["status"])
        if "pending" in statuses:
            break
        api.cluster.start_nodes(stopped_nodes)
        await api.wait_until_healthy()
    return "excluded", statuses, "pending" in statuses


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__, 11740, shard_count=2)
