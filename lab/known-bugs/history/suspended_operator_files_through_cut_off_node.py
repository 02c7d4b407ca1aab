#!/usr/bin/env python3
"""A suspended operator gets new plans admitted through a node that has had no majority for over 10 s.

Promises: J4 (a suspended operator gets 403), J1 (a plan is judged under its position's version), D5; likewise K6.
Trigger: one node of shard 1 loses the links to its shard group, but still reaches its own region's node of shard 0. The
control cuts no link. Running time: about 50 s.
"""

import asyncio
import time

from reproduction import create_flight, create_plan, create_window, describe_answer, format_time, run_reproduction

NODE, ISOLATED_NODE = "region0-0", "region2-1"


async def run_scenario(api, is_control):
    cells, _ = await api.group_cells_by_shard()
    api.cluster.issue_token("admin", "configuration")
    if not is_control:
        api.block_links([ISOLATED_NODE], [node for node in api.cluster.nodes if not node.startswith("region2")])
    suspension = {"operator": "acme", "suspended": True}
    revocation = {"operator": "bolt", "tokens_revoked_before": format_time(int(time.time()))}
    for version, settings in enumerate([suspension, revocation]):
        await api.submit_plan(NODE, create_plan("admin", change={"base_version": version, "operator": settings}))
    await asyncio.sleep(15)
    results = {}
    for operator in ("acme", "bolt"):
        flight = create_flight(operator, cells[:1], create_window(0))
        print(f"{operator} at {NODE}:", describe_answer(*await api.send_request(NODE, operator, "/v1/plans", flight)))
        status, answer = await api.send_request(ISOLATED_NODE, operator, "/v1/plans", flight)
        results[operator] = answer["status"] if status == 200 else status
    return "401, 403 or 503", results, "admitted" in results.values()


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__, 11680, shard_count=2)
