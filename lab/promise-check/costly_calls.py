"""The most expensive valid input of each call, for overload_sweep.py. CALLS has one iteration of each loop."""

import asyncio
import functools
import json
import math
import time
from collections import Counter
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field
from typing import Any

from cluster_harness import Json, create_flight, create_plan, create_window, derive_cell, format_time
from cluster_harness.grpc_api import encode_field, frame_message
from http2_client import Http2Client
from http_client import NO_ANSWER, TRANSPORT_ERRORS

TIMEOUT_SECONDS = 45
HUB_CAPACITY = 2000
MAX_KEPT_BYTES = 4096
HTTP_STATUS_BY_GRPC_STATUS = {"0": 200, "8": 429, "14": 503}


def create_cell(index: int, resolution: int = 9) -> str:
    """Returns the cell of the resolution whose digits after the first are index in base 7."""
    digits = {f"d{digit}": index // 7 ** (resolution - digit) % 7 for digit in range(2, resolution + 1)}
    cell = int(derive_cell(**digits), 16) & ~(15 << 52) | resolution << 52
    return format(cell | (1 << 3 * (15 - resolution)) - 1, "x")


# Each is a tile of its own. LARGE_AREA has 470,596 cells, and covers most of them.
SURVEY_CELLS = [create_cell(49 * index + 3) for index in range(10_000)]
LARGE_AREA = [create_cell(index, resolution=3) for index in range(4)]
PARENT_CELLS = [create_cell(index, resolution=5) for index in range(4)]
HUB_CELL = create_cell(2 * 7**7)


@dataclass
class Fixture:
    """What the cluster holds. Surveys fill the slots from start on. A closure covers each operator's survey."""

    start: int
    survey_id_by_operator: dict[str, str] = field(default_factory=dict)
    excluded_id_by_operator: dict[str, str] = field(default_factory=dict)


@dataclass
class Operator:
    """One operator's connection, and the count of each status that it got."""

    name: str
    token: str
    client: Http2Client
    grpc_client: Http2Client
    fixture: Fixture
    status_counts: Counter[str] = field(default_factory=Counter)

    async def send_request(
        self, path: str, body: Json | bytes | None = None, *, headers: Json | None = None, pause_seconds: float = 0
    ) -> tuple[Any, Json]:
        """Returns the status, and the body if that is short. It reads no data for pause_seconds, and then leaves."""
        headers = {"authorization": f"Bearer {self.token}", **(headers or {})}
        status: Any = NO_ANSWER
        content = b""
        client = self.grpc_client if path.startswith("/skyway.") else self.client
        if pause_seconds:
            client = Http2Client(client.port, client.tls_context)
        try:
            async with asyncio.timeout(TIMEOUT_SECONDS):
                connection = await client.acquire_connection()
                method = "GET" if body is None else "POST"
                async with connection.open_stream(method, path, headers, body) as (code, fields, chunks):
                    if pause_seconds:
                        connection.writer.transport.pause_reading()
                        await asyncio.sleep(pause_seconds)
                        connection.writer.transport.abort()
                    else:
                        async for chunk in chunks:
                            content += chunk[: MAX_KEPT_BYTES - len(content)]
                    grpc_status = fields.get("grpc-status", "0")
                    status = HTTP_STATUS_BY_GRPC_STATUS.get(grpc_status, 400) if code == 200 else code
                    content = content or fields.get("grpc-message", "").encode()
        except TRANSPORT_ERRORS:
            pass
        is_complete = content[:1] == b"{" and len(content) < MAX_KEPT_BYTES
        answer = json.loads(content) if is_complete else {}
        reason = "" if status == 200 else answer.get("error", {}).get("message", content.decode(errors="replace"))
        self.status_counts[f"{status} {''.join(c for c in reason if not c.isdigit())[:70]}".strip()] += 1
        if status != 200:
            await asyncio.sleep(0.2)
        return status, answer

    async def call_grpc(self, method: str, message: bytes, pause_seconds: float = 0) -> None:
        headers = {"content-type": "application/grpc", "te": "trailers"}
        path = f"/skyway.v1.Skyway/{method}"
        await self.send_request(path, frame_message(message), headers=headers, pause_seconds=pause_seconds)

    async def submit_and_cancel(self, path: str, plan: Json) -> None:
        """The cancellation keeps the index from filling, which is a limit of its own."""
        _, verdict = await self.send_request(path, plan)
        if verdict.get("status") == "admitted":
            await self.send_request("/v1/plans", create_plan(self.name, create_reference(), replaces=[verdict["id"]]))

    def create_survey(self, **fields: Any) -> Json:
        """Its units exclude it in the first slot of the surveys."""
        start = self.fixture.start
        return create_flight(create_reference(), start, cells=SURVEY_CELLS, operator=self.name, units=4, **fields)

    def create_parent_flight(self) -> Json:
        windows = [create_window(self.fixture.start + 1200 * leg, 600) for leg in range(10)]
        reservations = [{"cells": PARENT_CELLS, "layers": [0], **window} for window in windows]
        return create_plan(self.name, create_reference(), units=4, reservations=reservations)

    def create_dense_flight(self) -> Json:
        """The largest flight that the engine checks in one step."""
        cells, start = [create_cell(index, resolution=6) for index in range(2)], self.fixture.start
        return create_flight(create_reference(), start, 32 * 60, cells=cells, layers=range(4), operator=self.name)

    def create_hub_flight(self) -> Json:
        return create_flight(create_reference(), self.fixture.start, cells=[HUB_CELL], operator=self.name)

    def create_constraint(self, **fields: object) -> Json:
        constraint = {"cells": LARGE_AREA, "start": format_time(self.fixture.start), **fields}
        return create_plan(self.name, create_reference(), constraints=[constraint])

    def create_route(self, length_degrees: float, **fields: object) -> Json:
        """A route in an area without other plans, whose units exclude it."""
        points = [[-110 + length_degrees * step / 50, 40 + length_degrees / 400 * (step % 2)] for step in range(51)]
        return {
            "plan": create_plan(self.name, create_reference(), units=5, **fields),
            "coordinates": {"type": "LineString", "coordinates": points},
            "start": format_time(self.fixture.start),
            **{"altitude_m": 70, "speed_mps": 30, "climb_mps": 4, "descent_mps": 3},
        }

    def create_area(self, cells: list[str], slot_count: int) -> Json:
        return {"cells": cells, **create_window(self.fixture.start, 60 * slot_count)}

    def get_survey_path(self, suffix: str = "") -> str:
        return f"/v1/plans/{self.fixture.survey_id_by_operator[self.name]}{suffix}"


def create_reference() -> str:
    return f"sweep-{time.time_ns()}"


def encode_window(number: int, start: int, duration_seconds: int) -> bytes:
    times = encode_field(1, encode_field(1, start)) + encode_field(2, encode_field(1, start + duration_seconds))
    return encode_field(number, times)


@functools.cache
def encode_survey_cells() -> bytes:
    return b"".join(encode_field(1, cell) for cell in SURVEY_CELLS)


def encode_survey(operator: Operator) -> bytes:
    reservation = encode_survey_cells() + encode_field(2, 0) + encode_window(3, operator.fixture.start, 60)
    labels = encode_field(1, operator.name) + encode_field(2, create_reference())
    return encode_field(1, labels + encode_field(3, 4) + encode_field(5, reservation))


def create_zones(operator: Operator) -> Json:
    angles = [2 * math.pi * (index % 5000) / 5000 for index in range(5001)]
    outline = [[round(-105 + math.cos(angle), 5), round(45 + 0.8 * math.sin(angle), 5)] for angle in angles]
    zone = {"type": "Feature", "properties": {"name": "a"}, "geometry": {"type": "Polygon", "coordinates": [outline]}}
    zones = {"type": "FeatureCollection", "features": [zone]}
    return {"operator": operator.name, "source": "sweep", "zones": zones, "dry_run": True}


async def wait_for_session(operator: Operator) -> None:
    """Reads at a position that the node reaches only after the read's timeout."""
    _, state = await operator.send_request(f"/v1/plans?operator={operator.name}&reference=none")
    if through := state.get("applied_set", {}).get("through"):
        headers = {"skyway-session": format(int(through, 16) + (1 << 40), f"0{len(through)}x")}
        await asyncio.gather(*(operator.send_request(operator.get_survey_path(), headers=headers) for _ in range(100)))


async def read_feeds(operator: Operator) -> None:
    path = "/v1/feed?after=" + "0" * 16
    await asyncio.wait([asyncio.create_task(operator.send_request(path)) for _ in range(8)], timeout=5)
    operator.status_counts["200"] += 1


LISTING_PATH = "/v1/plans?limit=10000&include=plan"
CALLS: dict[str, Callable[[Operator], Awaitable[object]]] = {
    "submit_cells": lambda o: o.send_request("/v1/plans", o.create_survey()),
    "submit_parents": lambda o: o.send_request("/v1/plans", o.create_parent_flight()),
    "submit_emergency": lambda o: o.send_request("/v1/plans", o.create_survey(emergency=True)),
    "submit_cap": lambda o: o.submit_and_cancel("/v1/plans", o.create_constraint(type="noise_cap", limit_db=120)),
    "submit_at_hub": lambda o: o.send_request("/v1/plans", o.create_hub_flight()),
    "close_area": lambda o: o.submit_and_cancel("/v1/closures", o.create_constraint(type="freeze")),
    "sync_zones": lambda o: o.send_request("/v1/zones/sync", create_zones(o)),
    "amend": lambda o: o.send_request(
        o.get_survey_path("/amend"),
        {"as_of": format_time(int(time.time())), "reference": create_reference(), "shift_seconds": 60},
    ),
    "submit_flight": lambda o: o.send_request("/v1/flights", o.create_route(4)),
    "submit_emergency_flight": lambda o: o.send_request("/v1/flights", o.create_route(4, emergency=True)),
    "submit_delayed": lambda o: o.send_request("/v1/flights?max_delay_seconds=3600", {"plan": o.create_survey()}),
    "submit_batch": lambda o: o.send_request(
        "/v1/flights/batch", {"flights": [o.create_route(0.02) for _ in range(256)]}
    ),
    "convert": lambda o: o.send_request("/v1/flights/convert", o.create_route(4)),
    "check_cells": lambda o: o.send_request("/v1/plans/check", o.create_survey()),
    "check_parents": lambda o: o.send_request("/v1/plans/check", o.create_parent_flight()),
    "check_dense": lambda o: o.send_request("/v1/plans/check", o.create_dense_flight()),
    "check_at_hub": lambda o: o.send_request("/v1/plans/check", o.create_hub_flight()),
    "check_cap": lambda o: o.send_request("/v1/plans/check", o.create_constraint(type="noise_cap", limit_db=120)),
    "alternatives": lambda o: o.send_request("/v1/plans/alternatives?max_delay_seconds=108000", o.create_survey()),
    "alternatives_parents": lambda o: o.send_request(
        "/v1/plans/alternatives?max_delay_seconds=108000", o.create_parent_flight()
    ),
    "get_plan": lambda o: o.send_request(o.get_survey_path()),
    "clearance": lambda o: o.send_request(o.get_survey_path("/clearance")),
    "explanation": lambda o: o.send_request(f"/v1/plans/{o.fixture.excluded_id_by_operator[o.name]}/explanation"),
    "certificate": lambda o: o.send_request(o.get_survey_path("/certificate")),
    "order": lambda o: o.send_request(o.get_survey_path("/order")),
    "occupancy": lambda o: o.send_request("/v1/occupancy", o.create_area(SURVEY_CELLS, 25)),
    "active_plans": lambda o: o.send_request("/v1/active-plans?limit=10000", o.create_area(LARGE_AREA, 40_000)),
    "inquiry": lambda o: o.send_request("/v1/inquiry?limit=10000", o.create_area(LARGE_AREA, 40_000)),
    "list_plans": lambda o: o.send_request(LISTING_PATH),
    "quarantine": lambda o: o.send_request("/v1/quarantine?limit=10000"),
    "grid": lambda o: o.send_request(f"/v1/grid?center={SURVEY_CELLS[0]}&rings=57"),
    "routing": lambda o: o.send_request("/v1/routing", {"cells": SURVEY_CELLS}),
    "state": lambda o: o.send_request("/v1/state?consistency=latest"),
    "airspace": lambda o: o.send_request("/v1/airspace?version=0"),
    "metrics": lambda o: o.send_request("/metrics"),
    "waiting_reads": wait_for_session,
    "feeds": read_feeds,
    "slow_listings": lambda o: o.send_request(LISTING_PATH, pause_seconds=5),
    "slow_plans": lambda o: o.send_request(o.get_survey_path(), pause_seconds=5),
    "grpc_submit": lambda o: o.call_grpc("SubmitPlan", encode_survey(o)),
    "grpc_check": lambda o: o.call_grpc("CheckPlan", encode_survey(o)),
    "grpc_alternatives": lambda o: o.call_grpc("FindAlternatives", encode_survey(o) + encode_field(2, 108_000)),
    "grpc_occupancy": lambda o: o.call_grpc(
        "GetOccupancy", encode_field(1, encode_survey_cells() + encode_window(2, o.fixture.start, 1500))
    ),
    "grpc_slow_listings": lambda o: o.call_grpc("ListPlans", encode_field(2, 10_000) + encode_field(4, 1), 5),
    "grpc_slow_feeds": lambda o: o.call_grpc("WatchFeed", encode_field(1, "0" * 16), 5),
}
