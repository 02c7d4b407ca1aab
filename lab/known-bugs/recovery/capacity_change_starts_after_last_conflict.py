#!/usr/bin/env python3
"""While positions lag, a capacity change starts after its last passed conflict. A conflict in the future excludes it.

The clocks then return to the true time. The change must bind from that start, and overload no booked slot.
"""

import signal

from harness import CELLS, TestCluster, create_flight, run_reproduction

CLOCK_OFFSET_SECONDS = 3 * 3600
NODE = "region0-0"


def create_change(base_version, cell):
    change = {"base_version": base_version, "airspace": {"capacities": [{"cells": [cell], "capacity": 0}]}}
    return {"operator": "admin", "reference": "close-cell", "change": change, "effective_start": "2100-01-01T00:00:00Z"}


async def restart_nodes(cluster, offset_seconds):
    await cluster.stop_nodes(cluster.names, signal.SIGKILL)
    for name in cluster.names:
        cluster.set_clock_offset(name, offset_seconds)
    cluster.start_nodes(cluster.names)
    await cluster.require_healthy()


async def run_scenario(directory):
    async with TestCluster(directory, 1, 27640) as cluster:
        await cluster.require_healthy()
        ended = create_flight("ended", 30 * len(CELLS))
        flights = [ended, create_flight("ended", 30 * len(CELLS) + 1), create_flight("future", 600 * len(CELLS) + 1)]
        flight_ids = [(await cluster.submit_until_decided(NODE, flight))["id"] for flight in flights]
        await restart_nodes(cluster, CLOCK_OFFSET_SECONDS)
        changes = [create_change(0, CELLS[1]), create_change(0, CELLS[0]), create_change(1, CELLS[2])]
        _, violations = await cluster.send_request(NODE, "POST", "/v1/configuration/violations", changes[0])
        _, dry_run = await cluster.send_request(NODE, "POST", "/v1/plans/check", changes[1])
        verdicts = [await cluster.submit_until_decided(NODE, change) for change in changes]
        await restart_nodes(cluster, 0)
        plans = [*changes, create_flight("new", 31 * len(CELLS)), create_flight("new", 10 * len(CELLS) + 2)]
        statuses = [(await cluster.submit_until_decided(NODE, plan))["status"] for plan in plans]
        _, configuration = await cluster.send_request(NODE, "GET", "/v1/configuration?consistency=latest")
        amendment = await cluster.submit_until_decided(NODE, ended | {"replaces": flight_ids[:1]})
        actual = {
            "violations": violations["ids"],
            "core": verdicts[0]["conflict"]["core"],
            "statuses": [dry_run["status"], *statuses, amendment["status"]],
            "starts": [entry["plan"].get("effective_start") for entry in configuration["history"]],
        }
        expected = {
            "violations": flight_ids[2:],
            "core": flight_ids[2:],
            "statuses": ["admitted", "excluded", "admitted", "admitted", "excluded", "excluded", "admitted"],
            "starts": [ended["reservations"][0]["end"], None],
        }
        return actual != expected, expected, actual


if __name__ == "__main__":
    run_reproduction(run_scenario)
