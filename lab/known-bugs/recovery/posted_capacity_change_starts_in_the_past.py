#!/usr/bin/env python3
"""While positions lag, a capacity change that is posted without `start` is excluded by a flight that has ended."""

import asyncio
import signal
import time


from harness import CELLS, IS_CONTROL, TestCluster, create_flight, format_time, run_reproduction

DOWNTIME_SECONDS = 3 * 3600


async def run_scenario(directory):
    async with TestCluster(directory, 3, 27600) as cluster:
        await cluster.require_healthy()
        await cluster.submit_until_decided("region0-0", create_flight("ends-in-downtime", 0))
        await cluster.stop_nodes(cluster.names, signal.SIGTERM)
        for name in cluster.names:
            cluster.set_clock_offset(name, DOWNTIME_SECONDS)
        cluster.start_nodes(cluster.names)
        await cluster.require_healthy()
        if IS_CONTROL:
            print(
                await cluster.run_command("cluster", "confirm-time", format_time(int(time.time()) + DOWNTIME_SECONDS))
            )
        await asyncio.sleep(2)
        change = {"base_version": 0, "airspace": {"capacities": [{"cells": CELLS[:1], "capacity": 0}]}}
        plan = {"operator": "admin", "reference": "close-cell", "change": change}
        verdict = await cluster.submit_until_decided("region0-0", plan)
        expected = f"admitted, since no plan holds a slot from {format_time(int(time.time()) + DOWNTIME_SECONDS)} on"
        return verdict["status"] != "admitted", expected, f"{verdict['status']} {verdict.get('conflict', '')}"


if __name__ == "__main__":
    run_reproduction(run_scenario)
