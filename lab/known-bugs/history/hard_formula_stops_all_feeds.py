#!/usr/bin/env python3
"""While one corridor plan is being evaluated, no feed reports any withdrawal or closure, and none reports an error.

Promises: C10 (the feed reports each withdrawal), D21 (a hard corridor formula does not stop other plans).
Trigger: valid plans over hard corridor formulas, without any fault or shards. The withdrawn flight touches no corridor. The
control files no such plans. Running time: about 70 s.
"""

import asyncio
import contextlib

from hard_formulas import install_airspace, submit_slow_plans
from reproduction import CELLS, create_flight, create_plan, create_window, run_reproduction

NODE = "region0-0"
WAIT_SECONDS = 20


async def run_scenario(api, is_control):
    flight = await api.submit_plan(NODE, create_flight("acme", CELLS[:1], create_window(0)))
    if not is_control:
        await submit_slow_plans(api, NODE)
    await api.submit_plan(NODE, create_plan("authority", replaces=[flight["id"]]))
    event_types, path = [], f"/v1/feed?after={flight['position']}"
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(WAIT_SECONDS):
            async for event_type, _, _ in api.cluster.clients[NODE].stream_events(
                path, api.cluster.create_headers("acme"), 20
            ):
                event_types.append(event_type)
                if event_type == "replacement":
                    break
    actual = {event_type: event_types.count(event_type) for event_type in event_types}
    return (
        f"a replacement event within {WAIT_SECONDS} s of the withdrawal's verdict",
        actual,
        "replacement" not in actual,
    )


if __name__ == "__main__":
    install_airspace()
    run_reproduction(run_scenario, __doc__, 11800)
