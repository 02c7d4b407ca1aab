#!/usr/bin/env python3
"""A read of a twice amended flight omits `current`, as for a cancelled flight, if its last amendment's partition lags."""

import asyncio

from reproduction import create_flight, create_window, run_reproduction


async def run_scenario(api, is_control):
    cells_by_shard = await api.group_cells_by_shard()

    async def submit_flight(node, shard, target=None):
        plan = create_flight("acme", cells_by_shard[shard][:1], create_window(0))
        return await api.submit_plan(node, plan | ({"replaces": [target["id"]]} if target else {}))

    flight = await submit_flight("region0-1", 1)
    first_amendment = await submit_flight("region0-1", 0, flight)
    await asyncio.sleep(1)
    if not is_control:
        api.block_links(["region0-1"], ["region1-1", "region2-1"])
    await asyncio.sleep(1)
    second_amendment = await submit_flight("region1-1", 1, first_amendment)
    wrong_answers = []
    for _ in range(20):
        await asyncio.sleep(0.2)
        for query in ("", "?consistency=local"):
            status, answer = await api.send_request("region0-1", "acme", f"/v1/plans/{flight['id']}{query}")
            if status == 200 and answer.get("current") not in (first_amendment["id"], second_amendment["id"]):
                wrong_answers.append((query, answer["active"], answer.get("current"), answer["applied_set"]))
    return (
        f"current is one of the amendments at {first_amendment['position']} and {second_amendment['position']}, or 503",
        f"{len(wrong_answers)} of 40 answers are wrong; (query, active, current, applied_set): {wrong_answers[-2:]}",
        bool(wrong_answers),
    )


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__, 27500, shard_count=2)
