"""Cells, times and plans. All times are Unix seconds."""

import time
from collections.abc import Iterable
from datetime import datetime, timezone
from typing import Any

Json = dict[str, Any]

CELL = "8926cb91287ffff"


def derive_cell(**digits: int) -> str:
    """Returns CELL with H3 digits replaced: d3=5 sets the digit of resolution 3 to 5."""
    index = int(CELL, 16)
    for name, digit in digits.items():
        shift = 3 * (15 - int(name[1:]))
        index = index & ~(7 << shift) | digit << shift
    return format(index, "x")


def format_time(unix_seconds: float) -> str:
    return datetime.fromtimestamp(unix_seconds, timezone.utc).isoformat().replace("+00:00", "Z")


def get_slot_start(offset_seconds: int = 0) -> int:
    """Returns the start of the minute that is offset_seconds from now."""
    return int(time.time() + offset_seconds) // 60 * 60


def create_window(start: float, duration_seconds: float = 60) -> Json:
    return {"start": format_time(start), "end": format_time(start + duration_seconds)}


def create_plan(operator: str, reference: str, **fields: object) -> Json:
    return {"operator": operator, "reference": reference, **fields}


def create_flight(
    reference: str,
    start: float,
    duration_seconds: float = 60,
    *,
    cells: Iterable[str] = (CELL,),
    layers: Iterable[int] = (0,),
    operator: str = "acme",
    **fields: object,
) -> Json:
    reservation = {"cells": list(cells), "layers": list(layers), **create_window(start, duration_seconds)}
    return create_plan(operator, reference, reservations=[reservation], **fields)
