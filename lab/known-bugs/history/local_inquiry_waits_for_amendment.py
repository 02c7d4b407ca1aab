#!/usr/bin/env python3
"""A local inquiry in a current shard gets 503 if the home partition of a flight's amendment lags in that region."""

import asyncio

from reproduction import create_flight, create_window, describe_answer, run_reproduction


async def run_scenario(api, is_control):
    cells_by_shard = await api.group_cells_by_shard()
    plan = create_flight("acme", cells_by_shard[0][:1], create_window(0))
    flight = await api.submit_plan("region0-0", plan)
    if not is_control:
        api.block_links(["region0-1"], ["region1-1", "region2-1"])
    await asyncio.sleep(1)
    amendment = create_flight("acme", cells_by_shard[1][:1], create_window(0)) | {"replaces": [flight["id"]]}
    await api.submit_plan("region1-1", amendment)
    area = {"cells": cells_by_shard[0][:1], **create_window(0)}
    requests = [
        ("/v1/inquiry?consistency=local", area),
        (f"/v1/plans?operator=acme&reference={plan['reference']}&near={flight['id']}&consistency=local", None),
        (f"/v1/plans/{flight['id']}?consistency=local", None),
    ]
    failure_count = 0
    for delay_seconds in (1, 10):
        await asyncio.sleep(delay_seconds)
        for node in ("region0-0", "region0-1"):
            results = await asyncio.gather(*(api.send_request(node, "acme", *request) for request in requests))
            failure_count += results[0][0] != 200
            for (path, _), (status, answer) in zip(requests, results):
                states = [(item.get("active"), item.get("replaced_by")) for item in answer.get("plans", [answer])]
                print(node, path[:12], describe_answer(status, answer), states)
    return "every local inquiry gets 200", f"{failure_count} of 4 failed", failure_count > 0


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__, 27500, shard_count=2)
