"""Archives under load while nodes fail. libfaketime makes the first plans three days old."""

import asyncio
import shutil
import signal
import time
from random import Random

from airspace import AREAS, format_time
from cases import Cases, create_cancellation, create_full_flight, create_rival
from cluster import OPERATOR_SCOPES, SKYWAY
from edges import create_constraints, create_flight, create_window
from outage_cases import FAKETIME

OFFSET_SECONDS = 3 * 86400
LATER_CLOCK = [*FAKETIME, f"FAKETIME=+{OFFSET_SECONDS}"]
CELLS = [area[2] for area in AREAS]
FROZEN_CELL, REOPENED_CELL = AREAS[5][0], AREAS[5][1]


def create_later_flight(cells, index=0):
    return create_flight({"cells": cells, **create_window(OFFSET_SECONDS + 7200 + 60 * index)}, units=4)


class ArchiveCases(Cases):
    async def submit_continuously(self, answers):
        """Appends (plan, verdict) for each decided flight. No two flights overlap."""
        random, headers = Random(1), self.cluster.create_headers("acme")

        async def submit_flight(plan):
            client = self.cluster.clients[random.choice(self.nodes)]
            status, _, verdict = await client.send_request("POST", "/v1/plans", headers, plan)
            if status == 200:
                answers.append((plan, verdict))

        async with asyncio.TaskGroup() as group:
            for index in range(20000):
                group.create_task(submit_flight(create_later_flight(random.sample(CELLS, 2), index)))
                await asyncio.sleep(0.03)

    async def expect_later_command(self, description, arguments):
        await self.expect_command(description, 0, "", arguments, "authority", [*LATER_CLOCK, SKYWAY])

    async def kill_all_after_change(self):
        client, headers = self.cluster.clients[self.nodes[0]], self.cluster.create_headers("authority")
        async with asyncio.timeout(60):
            while not (await client.send_request("GET", "/v1/configuration", headers))[2].get("version"):
                await asyncio.sleep(0.1)
        await asyncio.sleep(5)  # The nodes begin to remove plans 5 s after the change.
        await self.cluster.stop_nodes(list(self.cluster.processes))
        await self.start_nodes(self.nodes)

    async def check_archive(self):
        cluster, last_region = self.cluster, self.nodes[-self.cluster.shard_count :]
        for operator, scope in (OPERATOR_SCOPES | {"authority": "authority,configuration,read,recovery"}).items():
            await asyncio.to_thread(cluster.issue_token, operator, scope, hours=100)
        old_plans = [create_full_flight(CELLS[index % 6 :][:2]) for index in range(12)]
        window = create_window(OFFSET_SECONDS, 86400)
        old_plans += [create_constraints("freeze", cells=[cell], **window) for cell in (FROZEN_CELL, REOPENED_CELL)]
        verdicts = [await self.expect_verdict("an old plan", "admitted", plan) for plan in old_plans]
        old_plans.append(create_cancellation(verdicts[-1], "city"))
        verdicts.append(await self.expect_verdict("a freeze's cancellation", "admitted", old_plans[-1]))
        await cluster.stop_nodes(self.nodes, signal.SIGTERM)
        cluster.command_prefix = LATER_CLOCK
        await self.start_nodes(self.nodes)
        await self.expect_later_command(
            "confirm-time", ["cluster", "confirm-time", format_time(int(time.time()) + OFFSET_SECONDS)]
        )
        answers, archive_directory = [], self.directory / "archive"
        load = asyncio.create_task(self.submit_continuously(answers))
        await asyncio.sleep(5)
        await cluster.stop_nodes(last_region)
        arguments = ["archive", "--older-than-days=1", f"--directory={archive_directory}"]
        await asyncio.gather(self.expect_later_command("archive", arguments), self.kill_all_after_change())
        await self.expect_later_command("archive again", arguments)
        await cluster.stop_nodes(self.nodes[:1])
        shutil.rmtree(cluster.get_data_directory(self.nodes[0]))
        await self.start_nodes(self.nodes[:1])
        load.cancel()
        await asyncio.sleep(10)
        for node in range(len(self.nodes)):
            await self.expect_archived_state(node, [*zip(old_plans, verdicts, strict=True)], answers)
        path = "/v1/state?consistency=latest"
        digest = (await self.expect_answer("the digest", 200, "", path))["digest"]
        for node in range(1, len(self.nodes)):
            await self.expect_answer("an equal digest", 200, digest, path, node=node)
        await self.expect_later_command(
            "verify", ["verify", f"--cluster={self.directory / 'cluster'}", f"--archive={archive_directory}"]
        )

    async def expect_archived_state(self, node, old_answers, later_answers):
        for plan, verdict in old_answers[node:12:6]:
            await self.expect_verdict("a removed plan sent again", verdict["position"], plan, node)
            await self.expect_verdict("its cancellation", "archived", create_cancellation(verdict), node, 410)
            await self.expect_answer("its id", 410, "archived", f"/v1/plans/{verdict['id']}", node=node)
        for plan, verdict in old_answers[12:]:
            await self.expect_verdict("a kept plan sent again", verdict["position"], plan, node)
        await self.expect_verdict("a kept freeze holds", "freeze", create_later_flight([FROZEN_CELL], node), node)
        await self.expect_verdict(
            "a cancelled one does not", "admitted", create_later_flight([REOPENED_CELL], node), node
        )
        await self.expect_verdict("a rival of a later flight", "excluded", create_rival(later_answers[node][0]), node)
        await self.expect_answer("a listing from the start", 410, "archived", "/v1/plans", node=node)
        path = "/v1/plans?retained=true&limit=10000&consistency=latest"
        page = await self.expect_answer("the remaining plans", 200, "archived_through", path, node=node)
        positions = {entry["id"]: entry["position"] for entry in page["plans"] if entry["status"] == "admitted"}
        missing = [verdict for _, verdict in later_answers if positions.get(verdict["id"]) != verdict["position"]]
        self.report_result(f"all {len(later_answers)} later flights remain admitted", not missing, missing)
