#!/usr/bin/env python3
"""While another shard is down, a pending corridor closure keeps close-area from withdrawing a healthy shard's flights."""

import asyncio
import signal
import subprocess
import time

from reproduction import create_flight, create_plan, create_window, describe_answer, run_reproduction

from airspace import AREAS, NETWORKS  # isort: skip

CROSSING_FLIGHT_COUNT = 30


async def run_scenario(api, is_control):
    cluster = api.cluster
    closed_cell, other_cell = NETWORKS["wide"]["wide-0"]
    remote_cell = AREAS[2][3]
    routing = {"cells": [closed_cell, remote_cell]}
    healthy_shard, failed_shard = (await api.require_answer("region0-0", "acme", "/v1/routing", routing))["shards"]
    node = f"region0-{healthy_shard}"
    flight = await api.submit_plan(node, create_flight("acme", [closed_cell], create_window(35)))
    await asyncio.sleep(1)
    submissions = []
    for slot_index in range(CROSSING_FLIGHT_COUNT):
        if slot_index == CROSSING_FLIGHT_COUNT - 5:
            cluster.signal_nodes([f"{region}-{failed_shard}" for region in cluster.regions], signal.SIGKILL)
        crossing_flight = create_flight("bolt", [other_cell, remote_cell], create_window(slot_index))
        submissions.append(asyncio.create_task(api.send_request(node, "bolt", "/v1/plans?wait_ms=0", crossing_flight)))
        await asyncio.sleep(0.02)
    await asyncio.gather(*submissions)
    await asyncio.sleep(3)
    statuses = []
    for slot_index in range(0 if is_control else CROSSING_FLIGHT_COUNT):
        constraint = {"type": "corridor_closure", "corridors": ["wide-0"], **create_window(slot_index)}
        closure = create_plan("authority", constraints=[constraint])
        statuses.append((await api.send_request(node, "authority", "/v1/plans?wait_ms=2000", closure))[0])
        if statuses[-1] == 202:
            break
    if statuses and statuses[-1] != 202:
        raise RuntimeError(f"the corridor closures got {statuses}, expected one 202")
    window = create_window(0, 40)

    async def read_active_plans(query, area_window):
        start = time.monotonic()
        area = {"cells": [closed_cell], **area_window}
        result = await api.send_request(node, "authority", f"/v1/active-plans{query}", area)
        return f"{describe_answer(*result)[:40]} after {time.monotonic() - start:.1f} s"

    for query in ("", "?consistency=local", "?consistency=latest"):
        print(f"active-plans{query}: {await read_active_plans(query, window)}")
    blocked_reads = [asyncio.create_task(read_active_plans("", window)) for _ in range(4)]
    await asyncio.sleep(0.5)
    print(f"unrelated window behind 4 such reads: {await read_active_plans('', create_window(100))}")
    await asyncio.gather(*blocked_reads)
    command = [cluster.launcher, "close-area", "--cells", closed_cell, "--withdraw", "--no-session"]
    command += ["--start", window["start"], "--end", window["end"], f"--token={cluster.tokens['authority']}"]
    command += [f"--cluster={cluster.directory / 'cluster'}", f"--endpoint={cluster.get_endpoint(node)}"]
    result = await asyncio.to_thread(subprocess.run, command, capture_output=True, text=True)
    state = await api.require_answer(node, "acme", f"/v1/plans/{flight['id']}?consistency=latest")
    return (
        "close-area exits with 0, and the flight is withdrawn",
        f"exit code {result.returncode}, active is {state['active']}: {result.stdout} {result.stderr}",
        result.returncode != 0 or state["active"],
    )


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__, 27500, shard_count=3)
