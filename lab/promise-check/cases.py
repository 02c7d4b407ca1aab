"""The requests and commands that the scripted cases of regressions.py share."""

import asyncio
import contextlib
import itertools
import os
import subprocess
import time

from cluster import SKYWAY
from edges import CELL, EdgeCheck, create_flight, create_window

WINDOW_OFFSETS = itertools.count(10800, 120)


def create_full_flight(cells=(CELL,)):
    """Returns a flight that takes all 4 units of triples that no other plan uses."""
    return create_flight({"cells": list(cells), **create_window(next(WINDOW_OFFSETS))}, units=4)


def create_rival(plan):
    return plan | {"reference": plan["reference"] + "-rival"}


def create_cancellation(verdict, operator="acme"):
    return create_flight(operator=operator, reservations=[], replaces=[verdict["id"]])


async def wait_until(predicate, timeout_seconds):
    deadline = time.monotonic() + timeout_seconds
    while not (result := predicate()) and time.monotonic() < deadline:
        await asyncio.sleep(0.1)
    return bool(result)


class Cases(EdgeCheck):
    def __init__(self, cluster):
        super().__init__(cluster)
        self.directory = cluster.directory

    async def expect_verdict(self, description, text, plan, node=0, status=200):
        return await self.expect_answer(description, status, text, "/v1/plans", plan, plan["operator"], node)

    async def wait_until_healthy(self):
        await self.cluster.wait_until_healthy(
            list(self.cluster.processes), lambda *exit: self.report_result("no node exits", False, exit)
        )

    async def start_nodes(self, names):
        self.cluster.start_nodes(names)
        await self.wait_until_healthy()

    async def expect_no_service(self, description, plan):
        """Starts all nodes, and requires that none decides the plan within 6 s of opening its API."""
        self.cluster.start_nodes(self.nodes)
        answers = await asyncio.gather(*map(self.cluster.wait_for_first_health_answer, self.nodes))
        await asyncio.sleep(6)
        for node in itertools.compress(itertools.count(), answers):
            await self.expect_answer(f"{description}: health", 503, "", "/v1/health", node=node)
            await self.expect_verdict(f"{description}: a rival", "", plan, node, 503)
        await self.cluster.stop_nodes(self.nodes)

    async def expect_refused_start(self, description, name):
        self.cluster.start_nodes([name])
        await wait_until(self.cluster.processes[name].poll, 15)
        exit_code = self.cluster.processes[name].poll()
        self.report_result(f"{description} does not start", exit_code == 1, self.read_log(name).splitlines()[-1])
        await self.cluster.stop_nodes([name])

    @contextlib.contextmanager
    def isolate_node(self, name):
        self.cluster.network.set_faults({link for link in itertools.permutations(self.nodes, 2) if name in link})
        try:
            yield
        finally:
            self.cluster.network.set_faults()

    def read_log(self, name):
        return (self.directory / f"{name}.log").read_text()

    def flip_store_bit(self, name):
        path = max(self.cluster.get_data_directory(name).rglob("plans.blocks"), key=os.path.getsize)
        content = bytearray(path.read_bytes())
        content[100] ^= 1
        path.write_bytes(content)

    def flip_log_bits(self, name):
        for path in self.cluster.get_data_directory(name).glob("state/log/0*.log"):
            content = bytearray(path.read_bytes())
            content[20] ^= 1
            path.write_bytes(content)

    def create_command_environment(self, operator):
        token_file = self.directory / f"{operator}.jwt"
        token_file.write_text(self.cluster.tokens[operator])
        return os.environ | {
            "SKYWAY_CLUSTER": str(self.directory / "cluster"),
            "SKYWAY_TOKEN_FILE": str(token_file),
            "SKYWAY_SESSION_FILE": str(self.directory / f"{operator}.sessions"),
        }

    async def expect_command(self, description, exit_code, text, arguments, operator="acme", launcher=(SKYWAY,)):
        """Returns the standard output."""
        options = {"env": self.create_command_environment(operator), "capture_output": True, "text": True}
        result = await asyncio.to_thread(subprocess.run, [*launcher, *arguments], timeout=90, **options)
        output = " ".join((result.stderr + result.stdout).split())
        is_passed = result.returncode == exit_code and text in output
        self.report_result(description, is_passed, f"exit {result.returncode} {output}")
        return result.stdout

    async def write_backup(self, digest, launcher):
        options = [f"--cluster={self.directory / 'cluster'}", f"--token-file={self.directory / 'authority.jwt'}"]
        arguments = ["backup", *options, f"--output={self.directory / 'backup'}"]
        await self.expect_command("the backup has every acknowledged plan", 0, digest, arguments, "authority", launcher)

    async def expect_dependencies_in_reads(self, cell):
        """The second flight's verdict depends on the first, and the third's on the cancellation."""

        async def submit_plan(plan):
            return await self.expect_answer("an acknowledgement", 200, "", "/v1/plans", plan)

        plan = create_full_flight([cell])
        first, second = await submit_plan(plan), await submit_plan(create_rival(plan))
        cancellation = await submit_plan(create_cancellation(first))
        third = await submit_plan(create_rival(create_rival(plan)))
        for verdict, status, dependency in ((second, "excluded", first), (third, "admitted", cancellation)):
            applied_set = (await self.expect_answer("a read", 200, status, f"/v1/plans/{verdict['id']}"))["applied_set"]
            is_included = dependency["position"] <= applied_set["through"] or dependency["id"] in applied_set["plus"]
            self.report_result("its applied set has the plan on which it depends", is_included, applied_set)
