"""Large flights and closures, and rival amendments of flights on the ground and in the air."""

import asyncio
import itertools
import time
from random import Random
from typing import Any

from airspace import AREAS, LAYER_COUNT, format_time
from cells import BLOCK_RESOLUTION, ROUTE_AREAS, get_parent
from load import Client, Load

Record = dict[str, Any]

OPERATIONS_PER_SECOND = 3
MAX_VERSION_COUNT = 6
MAX_RESEND_DELAY_SECONDS = 12


class FlightLoad:
    """Runs beside the operations of a Load, which also read and replace its plans."""

    def __init__(self, load: Load, random: Random) -> None:
        self.load = load
        self.random = random
        self.sequence_numbers = itertools.count()
        self.tasks = asyncio.TaskGroup()

    async def run_operations(self) -> None:
        async with self.tasks:
            while not self.load.is_stopping:
                self.tasks.create_task(self.close_large_area() if self.random.random() < 0.12 else self.amend_flight())
                await asyncio.sleep(self.random.expovariate(OPERATIONS_PER_SECOND))

    def choose_start(self) -> int:
        """Returns a time around now, or just ahead of the windows of the dense load."""
        if self.random.random() < 0.6:
            return int(time.time()) + self.random.randrange(-150, 40)
        return max(int(time.time()), self.load.generator.get_newest_start()) + self.random.randrange(200, 500)

    def create_route(self, start: int, is_large: bool) -> list[Record]:
        """Returns consecutive reservations. A large route has at least 14,406 triples."""
        random, route = self.random, []
        area_indexes = random.sample(range(len(AREAS)), random.choice([1, 2]))
        for _ in range(3 if is_large else random.randint(3, 6)):
            cells, layers = random.sample(ROUTE_AREAS[random.choice(area_indexes)], 2), [random.randrange(LAYER_COUNT)]
            if is_large:
                cells, layers = [get_parent(cells[0], BLOCK_RESOLUTION)], list(range(LAYER_COUNT))
            end = start + random.choice([60, 75] if is_large else [20, 45, 60, 130])
            route.append({"cells": cells, "layers": layers, "start": format_time(start), "end": format_time(end)})
            start = end
        return route

    def create_plan(self, client: Client, **fields: object) -> Record:
        return {"operator": client.operator, "reference": f"flight-load-{next(self.sequence_numbers)}", **fields}

    async def close_large_area(self) -> None:
        """Closes 16,807 or 33,614 cells, and reopens most of them some seconds later."""
        random, start = self.random, self.choose_start()
        client = random.choice([client for client in self.load.clients if client.operator in ("city", "authority")])
        cells = [get_parent(area[0], BLOCK_RESOLUTION - 1) for area in random.sample(AREAS, random.choice([1, 2]))]
        freeze = {"type": "freeze", "cells": cells, "start": format_time(start), "end": format_time(start + 200)}
        answer = await self.load.submit_plan(client, self.create_plan(client, constraints=[freeze]), None, 4)
        if answer and random.random() < 0.9:
            await asyncio.sleep(random.uniform(0, 4))
            reopening = self.create_plan(client, replaces=[answer["id"]])
            await self.load.submit_plan(client, reopening, answer["session"], 4)

    async def amend_flight(self) -> None:
        """Files a flight, and sends up to three rival requests for each of its versions."""
        random = self.random
        client, is_large = random.choice(self.load.clients), random.random() < 0.12
        route = self.create_route(self.choose_start(), is_large)
        flight = self.create_plan(client, reservations=route, units=random.choice([1, 1, 2]), noise_db=58)
        flight |= self.load.generator.create_aircraft(client.operator)
        version = await self.load.submit_plan(client, flight, None, 4)
        for _ in range(random.randint(1, MAX_VERSION_COUNT)):
            if not version or version["status"] != "admitted" or self.load.is_stopping:
                return
            await asyncio.sleep(random.uniform(0, 2))
            requests = [self.create_request(is_large) for _ in range(random.choice([1, 1, 2, 3]))]
            answers = await asyncio.gather(*(self.send_copies(client, version, request) for request in requests))
            version = next((item for item in itertools.chain(*answers) if item.get("status") == "admitted"), version)
        if version and version["status"] == "admitted" and (is_large or random.random() < 0.5):
            request = {"as_of": format_time(time.time()), "release_after": format_time(int(time.time()) - 60)}
            await self.send_copies(client, version, request)

    def create_request(self, is_large: bool) -> Record:
        """The microseconds of as_of identify the request among those for one version."""
        random = self.random
        as_of = time.time() - random.uniform(0, random.choice([0.1, 0.1, 0.1, 90]))
        request: Record = {"as_of": format_time(as_of)}
        kind = random.choice(["shift", "shift", "shift", "release", "diversion", "diversion_in_air"])
        if kind == "shift":
            request["shift_seconds"] = random.choice([1, 7, 30, 60, 90, 200, -1, -45, -90])
        elif kind == "release":
            request["release_after"] = format_time(self.choose_start() + 200)
        elif kind == "diversion":
            request["reservations"] = self.create_route(self.choose_start(), is_large)
        else:
            route = self.create_route(int(as_of) + random.randrange(-10, 60), is_large)
            request |= {"reservations": route, "starts_in_air": True}
        if random.random() < 0.2:
            request["reference"] = f"flight-load-{next(self.sequence_numbers)}"
        return request

    async def send_copies(self, client: Client, version: Record, request: Record) -> list[Record]:
        """Sends the request to up to three nodes at once, and sometimes to another after later amendments."""

        async def send_copy(delay_seconds: float) -> Record:
            await asyncio.sleep(delay_seconds)
            path = f"/v1/plans/{version['id']}/amend" + self.random.choice(["", "", "", "", "", "?wait_ms=0"])
            status, answer = await self.load.send_request(
                "submit", client, path, request, version["session"], plan={}, amended_id=version["id"]
            )
            return answer if status == 200 else {}

        if self.random.random() < 0.5:
            self.tasks.create_task(send_copy(self.random.uniform(0, MAX_RESEND_DELAY_SECONDS)))
        return await asyncio.gather(*(send_copy(0) for _ in range(self.random.choice([1, 1, 3]))))
