#!/usr/bin/env python3
"""A feed misses a withdrawal and never ends with an error, although every shard has a majority and other nodes deliver it.

Promises: C10, C11 (`error` ends the feed after 10 s without a majority).
Trigger: both nodes of region2 lose their links to the other regions' nodes of shard 1. The control cuts no link.
Running time: about 55 s.
"""

import asyncio
import contextlib

from reproduction import create_flight, create_plan, create_window, run_reproduction

NODE, FEED_NODE = "region0-1", "region2-0"
WAIT_SECONDS = 30


async def run_scenario(api, is_control):
    _, cells = await api.group_cells_by_shard()
    flight = await api.submit_plan(NODE, create_flight("acme", cells[:1], create_window(0)))
    await asyncio.sleep(1)
    if not is_control:
        api.block_links(["region2-0", "region2-1"], ["region0-1", "region1-1"])
    await asyncio.sleep(3)
    await api.submit_plan(NODE, create_plan("authority", replaces=[flight["id"]]))
    event_types, path = [], f"/v1/feed?after={flight['position']}"
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(WAIT_SECONDS):
            async for event_type, _, _ in api.cluster.clients[FEED_NODE].stream_events(
                path, api.cluster.create_headers("acme"), 20
            ):
                event_types.append(event_type)
                if event_type != "progress":
                    break
    actual = {event_type: event_types.count(event_type) for event_type in event_types}
    return f"a replacement or an error event within {WAIT_SECONDS} s", actual, list(actual) == ["progress"]


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__, 11950, shard_count=2)
