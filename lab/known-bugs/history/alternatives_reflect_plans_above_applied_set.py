#!/usr/bin/env python3
"""An answer of POST /v1/plans/alternatives depends on plans above its applied_set.through.

Promises: C1 and A6 (a read reflects exactly its applied set), F3 (the shortest delay).
Trigger: plain use, no fault. Another operator fills successive slots during the reads. In the control it does so before
them. Running time: about 25 s.
"""

import asyncio
import itertools

from reproduction import CELLS, create_flight, create_window, run_reproduction

NODE = "region0-0"
FULL_SLOT_COUNT, BLOCKER_COUNT, READ_COUNT = 100, 150, 60


async def run_scenario(api, is_control):
    await api.submit_plan(NODE, create_flight("bolt", CELLS[:1], create_window(0, FULL_SLOT_COUNT), 4))

    async def fill_slot(index):
        await asyncio.sleep(0.03 * index)
        return await api.submit_plan(NODE, create_flight("bolt", CELLS[:1], create_window(FULL_SLOT_COUNT + index), 4))

    blockers = asyncio.gather(*map(fill_slot, range(BLOCKER_COUNT)))
    if is_control:
        await blockers
    flight, path = create_flight("acme", CELLS[:1], create_window(0)), "/v1/plans/alternatives?max_delay_seconds=18000"
    answers = [await api.require_answer(NODE, "acme", path, flight) for _ in range(READ_COUNT)]
    positions, wrong_count = [verdict["position"] for verdict in await blockers], 0
    for answer in answers:
        applied_count = len(list(itertools.takewhile(answer["applied_set"]["through"].__ge__, positions)))
        wrong_count += answer["delay"]["delay_seconds"] != 60 * (FULL_SLOT_COUNT + applied_count)
    return "each delay is the shortest at its applied set", f"{wrong_count} of {READ_COUNT} are not", wrong_count > 0


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__, 11600)
