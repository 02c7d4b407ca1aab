"""The small airspace of the check: six distant areas of four cells, and two corridor networks."""

from datetime import datetime, timezone

SLOT_SECONDS = 60
LAYER_COUNT = 2
DEFAULT_CAPACITY = 4
DEFAULT_NOISE_DB = 70
MAX_LINKED_CORRIDORS = 4
ORIGIN_CELL = 0x8926CB91287FFFF


def derive_cell(**digits):
    """Returns ORIGIN_CELL with H3 digits replaced: d3=5 sets the digit of resolution 3 to 5."""
    index = ORIGIN_CELL
    for name, digit in digits.items():
        shift = 3 * (15 - int(name[1:]))
        index = index & ~(7 << shift) | digit << shift
    return format(index, "x")


AREAS = [[derive_cell(d2=area, d6=index // 2, d9=index) for index in range(4)] for area in range(6)]
CELLS = [cell for area in AREAS for cell in area]
CAPACITIES = {AREAS[0][0]: 9, AREAS[1][1]: 1, AREAS[4][0]: 6}
NETWORKS = {
    "wide": {f"wide-{index}": [AREAS[index % 4][index // 4], AREAS[0][3]][: 1 + (index < 2)] for index in range(7)},
    "local": {f"local-{index}": [AREAS[4][index]] for index in range(3)},
}
ADDED_NETWORK = "local"
NETWORK_BY_CORRIDOR = {corridor: network for network, corridors in NETWORKS.items() for corridor in corridors}
CORRIDORS_BY_CELL = {
    cell: [name for corridors in NETWORKS.values() for name, cells in corridors.items() if cell in cells]
    for cell in CELLS
}


def create_airspace_json(network_names=tuple(NETWORKS)):
    return {
        "layer_count": LAYER_COUNT,
        "slot_seconds": SLOT_SECONDS,
        "default_capacity": DEFAULT_CAPACITY,
        "max_linked_corridors": MAX_LINKED_CORRIDORS,
        "capacities": [{"cells": [cell], "capacity": capacity} for cell, capacity in CAPACITIES.items()],
        "corridor_networks": [
            {"name": network, "corridors": [{"name": name, "cells": cells} for name, cells in corridors.items()]}
            for network, corridors in NETWORKS.items()
            if network in network_names
        ],
    }


def format_time(seconds, zone=timezone.utc):
    return datetime.fromtimestamp(seconds, zone).isoformat().replace("+00:00", "Z")


def parse_slot(text):
    return int(datetime.fromisoformat(text).timestamp() // SLOT_SECONDS)


def round_up_to_slot(text):
    return int(-(-datetime.fromisoformat(text).timestamp() // SLOT_SECONDS))


def list_slots(window):
    """Returns the slots that the window [start, end) overlaps."""
    return range(parse_slot(window["start"]), round_up_to_slot(window["end"]))
