"""The cluster, requests and exit codes that the scripts of this directory share."""

import argparse
import asyncio
import itertools
import os
import shutil
import signal
import sys
import tempfile
import time
import traceback
from pathlib import Path

os.environ["PYTHONDONTWRITEBYTECODE"] = "1"
sys.path.insert(0, str(Path.cwd() / "lab" / "promise-check"))

from airspace import derive_cell, format_time  # noqa: E402
from cluster import Cluster  # noqa: E402

CELLS = [derive_cell(d2=area, d7=0, d8=index // 7, d9=index % 7) for area in range(6) for index in range(14)]
BASE_SECONDS = int(time.time()) // 60 * 60 + 3600
SEQUENCE_NUMBERS = itertools.count()


def create_window(slot_index, slot_count=1):
    start = BASE_SECONDS + 60 * slot_index
    return {"start": format_time(start), "end": format_time(start + 60 * slot_count)}


def create_plan(operator, **fields):
    return {"operator": operator, "reference": f"plan-{next(SEQUENCE_NUMBERS)}", **fields}


def create_flight(operator, cells, window, units=1):
    return create_plan(operator, units=units, reservations=[{"cells": cells, "layers": [0], **window}])


def describe_answer(status, answer):
    return f"{status} {answer['error']['message']}" if answer and "error" in answer else str(status)


class Api:
    def __init__(self, cluster):
        self.cluster = cluster

    async def send_request(self, node, operator, path, body=None, session=None):
        """Returns (status, answer)."""
        headers = self.cluster.create_headers(operator, session)
        status, _, answer = await self.cluster.clients[node].send_request(
            "POST" if body else "GET", path, headers, body, 75
        )
        return status, answer

    async def require_answer(self, node, operator, path, body=None, session=None):
        """Repeats the request after a temporary failure, and raises unless it ends with status 200."""
        for _ in range(40):
            status, answer = await self.send_request(node, operator, path, body, session)
            if status == 200:
                return answer
            if status in (400, 401, 403, 404):
                break
            await asyncio.sleep(0.25)
        raise RuntimeError(f"{path} on {node} got {describe_answer(status, answer)}, expected 200")

    async def submit_plan(self, node, plan, expected_status="admitted"):
        verdict = await self.require_answer(node, plan["operator"], "/v1/plans", plan)
        if verdict["status"] != expected_status:
            raise RuntimeError(f"plan {plan} got {verdict}, expected {expected_status}")
        return verdict

    async def list_active_bookings(self, node, plan):
        path = f"/v1/plans?operator={plan['operator']}&reference={plan['reference']}&include=plan&consistency=latest"
        return [
            entry for entry in (await self.require_answer(node, plan["operator"], path))["plans"] if entry.get("active")
        ]

    async def group_cells_by_shard(self):
        shards = (await self.require_answer("region0-0", "acme", "/v1/routing", {"cells": CELLS}))["shards"]
        return [
            [cell for cell, shard in zip(CELLS, shards) if shard == index] for index in range(self.cluster.shard_count)
        ]

    async def wait_until_healthy(self):
        def raise_exit(node, exit_code):
            raise RuntimeError(f"{node} exited with {exit_code}")

        await self.cluster.wait_until_healthy(list(self.cluster.processes), raise_exit, 120)

    def block_links(self, nodes, other_nodes):
        links = set(itertools.product(nodes, other_nodes))
        self.cluster.network.set_faults(links | {link[::-1] for link in links})

    async def pause_nodes_under_load(self, nodes, plans):
        """Sends SIGSTOP to nodes while plans are in flight at region0-0."""
        self.cluster.signal_nodes(nodes, signal.SIGSTOP)
        headers, client = self.cluster.create_headers("bolt"), self.cluster.clients["region0-0"]
        await asyncio.gather(*(client.send_request("POST", "/v1/plans", headers, plan, 2) for plan in plans))


def run_reproduction(scenario, description, default_port, shard_count=1, region_count=3):
    """Runs scenario(api, is_control), which returns (expected, actual, has_bug), on a new secure cluster."""
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--control", action="store_true", help="leave out the trigger")
    is_control = parser.parse_args().control
    directory = Path(tempfile.mkdtemp(prefix="skyway-"))
    launcher = Path(os.environ.get("SKYWAY", "bin/skyway")).resolve()
    base_port = int(os.environ.get("BASE_PORT", default_port))

    async def run_scenario():
        async with Cluster(directory, region_count, shard_count, True, base_port, launcher=launcher) as cluster:
            api = Api(cluster)
            await api.wait_until_healthy()
            for node, slot_index in itertools.product(cluster.nodes, range(3)):
                flight = create_flight("acme", [CELLS[-1], CELLS[13]], create_window(5000 + next(SEQUENCE_NUMBERS)))
                await api.submit_plan(node, flight)
            return await scenario(api, is_control)

    try:
        expected, actual, has_bug = asyncio.run(asyncio.wait_for(run_scenario(), 400))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    finally:
        shutil.rmtree(directory, ignore_errors=True)
    print(f"expected: {expected}\nactual:   {actual}")
    sys.exit(1 if has_bug else 0)
