#!/usr/bin/env python3
"""The dry run of an amendment reports target_inactive for a target that is active in the answer's applied set."""

import asyncio

from reproduction import create_flight, create_window, run_reproduction


async def run_scenario(api, is_control):
    cells_by_shard = await api.group_cells_by_shard()
    if not is_control:
        api.block_links(["region0-1"], ["region1-1", "region2-1"])
    await asyncio.sleep(1)
    flight = await api.submit_plan("region0-0", create_flight("acme", cells_by_shard[0][:1], create_window(0)))
    amendment = create_flight("acme", cells_by_shard[1][:1], create_window(0)) | {"replaces": [flight["id"]]}
    wrong_answers = []
    for _ in range(10):
        await asyncio.sleep(0.2)
        status, answer = await api.send_request("region0-1", "acme", "/v1/plans/check", amendment)
        if status == 200 and answer["status"] != "admitted":
            wrong_answers.append(answer)
    return (
        f"admitted, 404 or 503, since the flight at {flight['position']} was never replaced",
        f"{len(wrong_answers)} of 10 answers are wrong: {wrong_answers[-1:]}",
        bool(wrong_answers),
    )


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__, 27500, shard_count=2)
