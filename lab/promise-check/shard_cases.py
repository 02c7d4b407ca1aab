"""Outages that release 0.1.0 had with three regions of two shards."""

import asyncio
import signal
import time
from collections import Counter

from airspace import CELLS, CORRIDORS_BY_CELL
from cases import Cases, create_cancellation, create_full_flight
from edges import SCATTERED_CELLS, create_flight, create_window


class ShardCases(Cases):
    backlog_plan_count = 0

    async def list_cells_by_shard(self):
        cells = sorted(cell for cell in CELLS + SCATTERED_CELLS if not CORRIDORS_BY_CELL.get(cell))
        shards = (await self.expect_answer("routing", 200, "", "/v1/routing", {"cells": cells}, node=2))["shards"]
        return [[cell for cell, shard in zip(cells, shards, strict=True) if shard == index] for index in range(2)]

    async def send_independent_plans(self, cells):
        indexes, statuses = iter(range(self.backlog_plan_count)), Counter()
        client, headers = self.cluster.clients[self.nodes[0]], self.cluster.create_headers("acme")

        async def send_sequentially():
            for index in indexes:
                slot, cell_index = divmod(index, len(cells))
                plan = create_flight({"cells": [cells[cell_index]], **create_window(86400 + 60 * slot)})
                status, _, answer = await client.send_request("POST", "/v1/plans", headers, plan)
                statuses[answer["status"] if status == 200 else str(answer)] += 1

        await asyncio.gather(*(send_sequentially() for _ in range(128)))
        self.report_result("the other shard admits every independent plan", set(statuses) == {"admitted"}, statuses)

    async def check_shard_without_majority(self):
        healthy_cells, failed_cells = await self.list_cells_by_shard()
        cells, stopped_nodes = [healthy_cells[0], failed_cells[-1]], self.nodes[3::2]
        earlier_plan = create_flight({"cells": cells, **create_window(43200)})
        await self.expect_verdict("a plan for both shards before the outage", "admitted", earlier_plan)
        await self.cluster.stop_nodes(stopped_nodes)
        crossing_plan, client = create_full_flight(cells), self.cluster.clients[self.nodes[0]]
        result = await client.send_request("POST", "/v1/plans", self.cluster.create_headers("acme"), crossing_plan, 5)
        self.report_result("a plan for both shards is not acknowledged", result[0] not in (200, 202), result)
        await asyncio.sleep(1)
        area = {"cells": cells, **create_window()}
        for node in (0, 1):
            for path, body in (("/v1/state", None), ("/v1/plans", None), ("/v1/occupancy", area)):
                await self.expect_answer(f"{path} without a session", 200, "applied_set", path, body, node=node)
        for node in (0, 1, 2):
            for plan_cells in (cells, cells[1:]):
                start = time.monotonic()
                await self.expect_verdict("a plan for that shard", "", create_full_flight(plan_cells), node, 503)
                self.report_result("its refusal takes under 1 s", (seconds := time.monotonic() - start) < 1, seconds)
        await self.expect_dependencies_in_reads(healthy_cells[-1])
        await self.send_independent_plans(healthy_cells[1:500])
        await self.start_nodes(stopped_nodes)
        await self.expect_verdict("the plan for both shards, sent again", "admitted", crossing_plan)

    async def check_withdrawal_during_shard_outage(self):
        healthy_cells, _ = await self.list_cells_by_shard()
        flight = await self.expect_verdict("a flight", "admitted", create_full_flight(healthy_cells[:1]))
        await self.cluster.stop_nodes(self.nodes[3::2])
        await asyncio.sleep(2)
        await self.expect_verdict("its withdrawal", "admitted", create_cancellation(flight, "authority"))
        events = self.cluster.clients[self.nodes[0]].stream_events("/v1/feed", self.cluster.create_headers("acme"))
        async with asyncio.timeout(15):
            event = await anext(data async for event_type, _, data in events if event_type == "replacement")
        self.report_result("the feed reports it during the outage", event["replaced"] == [flight["id"]], event)
        await self.start_nodes(self.nodes[3::2])

    async def check_swapped_logs(self):
        await self.cluster.stop_nodes(self.nodes[:2], signal.SIGTERM)
        first, second = (self.cluster.get_data_directory(name) / "state/log" for name in self.nodes[:2])
        moved = first.rename(self.directory / "moved-log")
        second.rename(first)
        moved.rename(second)
        for name in self.nodes[:2]:
            await self.expect_refused_start("a node with the other shard's log", name)
        cells = [shard_cells[-1] for shard_cells in await self.list_cells_by_shard()]
        await self.expect_verdict("the other nodes serve", "admitted", create_full_flight(cells), 2)
