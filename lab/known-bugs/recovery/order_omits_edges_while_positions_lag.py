#!/usr/bin/env python3
"""After a downtime of over 60 days, the order of a plan omits the flights that must precede it."""

import asyncio
import signal
import time


from harness import CELLS, IS_CONTROL, TestCluster, format_time, get_option, run_reproduction

DOWNTIME_SECONDS = get_option("days", 61) * 86400


async def run_scenario(directory):
    async with TestCluster(directory, 3, 27700) as cluster:
        await cluster.require_healthy()
        await asyncio.sleep(1)
        await cluster.stop_nodes(cluster.names, signal.SIGTERM)
        for name in cluster.names:
            cluster.set_clock_offset(name, DOWNTIME_SECONDS)
        cluster.start_nodes(cluster.names)
        await cluster.require_healthy()
        now_seconds = int(time.time()) + DOWNTIME_SECONDS
        if IS_CONTROL:
            print(await cluster.run_command("cluster", "confirm-time", format_time(now_seconds)))
        await asyncio.sleep(2)
        area = {"cells": CELLS[:1], "start": format_time(now_seconds + 600), "end": format_time(now_seconds + 660)}

        async def submit_plan(reference, **fields):
            plan = {"operator": "acme", "reference": reference, **fields}
            return (await cluster.submit_until_decided("region0-0", plan))["id"]

        async def list_predecessors(plan_id):
            status, answer = await cluster.send_request("region0-0", "GET", f"/v1/plans/{plan_id}/order")
            return [edge["id"] for edge in answer["order"]["after"]] if status == 200 else [status, answer]

        flight_id = await submit_plan("flight", reservations=[area | {"layers": [0]}])
        rival_id = await submit_plan("rival", reservations=[area | {"layers": [0]}])
        freeze_id = await submit_plan("freeze", constraints=[area | {"type": "freeze"}])
        actual = {"rival": await list_predecessors(rival_id), "freeze": await list_predecessors(freeze_id)}
        expected = {"rival": [flight_id], "freeze": [flight_id]}
        return actual != expected, expected, actual


if __name__ == "__main__":
    run_reproduction(run_scenario)
