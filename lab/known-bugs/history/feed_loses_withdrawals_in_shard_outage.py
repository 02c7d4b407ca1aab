#!/usr/bin/env python3
"""During a shard's outage, one closure ends every operator's feed, and no later withdrawal is delivered.

Promises: E5 (after 10 s, if a node of that shard answers, replacement and closure events are sent), C10, C11.
Trigger: shard 1 loses its majority, but one of its nodes answers. A plan across both shards was in flight. A freeze in the
healthy shard 0 then covers a cell of that undecided plan. In the control the freeze covers another cell. The subscriber
has nothing to do with either plan, and reconnects after each error. Running time: about 70 s.
"""

import asyncio
import contextlib
import itertools

from reproduction import create_flight, create_plan, create_window, run_reproduction

NODE = "region0-0"
WAIT_SECONDS = 30


async def follow_feed(cluster, events):
    last_id = None
    for node in itertools.islice(itertools.cycle(["region0-0", "region1-0", "region2-0"]), 500):
        headers = cluster.create_headers("acme") | ({"Last-Event-ID": last_id} if last_id else {})
        async for event_type, event_id, data in cluster.clients[node].stream_events("/v1/feed", headers, 20):
            last_id = event_id or last_id
            events.put_nowait((node, event_type, data))
        await asyncio.sleep(0.2)


async def run_scenario(api, is_control):
    cells, other_cells = await api.group_cells_by_shard()
    flight = await api.submit_plan(NODE, create_flight("acme", cells[:1], create_window(0)))
    events = asyncio.Queue()
    feed = asyncio.create_task(follow_feed(api.cluster, events))
    await events.get()
    await api.submit_plan(NODE, create_flight("bolt", [cells[1], other_cells[0]], create_window(50)))
    await api.pause_nodes_under_load(
        ["region1-1", "region2-1"], [create_flight("bolt", [cells[1], other_cells[0]], create_window(5))]
    )
    await asyncio.sleep(11)
    freeze = {"type": "freeze", "cells": [cells[2 if is_control else 1]], **create_window(0, 10)}
    await api.submit_plan(NODE, create_plan("authority", constraints=[freeze]))
    await api.submit_plan(NODE, create_plan("authority", replaces=[flight["id"]]))
    is_delivered, error_count = False, 0
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(WAIT_SECONDS):
            while not is_delivered:
                node, event_type, data = await events.get()
                is_delivered = flight["id"] in data.get("replaced", [])
                if event_type == "error":
                    error_count += 1
                    print(node, data)
    feed.cancel()
    actual = (
        f"{'a' if is_delivered else 'no'} replacement event within {WAIT_SECONDS} s, and {error_count} error events"
    )
    return "a replacement event for the withdrawn flight", actual, not is_delivered


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__, 11360, shard_count=2)
