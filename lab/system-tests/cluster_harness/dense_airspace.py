"""A small airspace in which plans conflict often: six distant areas of four cells, and two corridor networks."""

from collections.abc import Collection

from .plans import Json, derive_cell

SLOT_SECONDS = 60
LAYER_COUNT = 2
DEFAULT_CAPACITY = 4
MAX_LINKED_CORRIDORS = 4

AREAS = [[derive_cell(d2=area, d6=index // 2, d9=index) for index in range(4)] for area in range(6)]
CELLS = [cell for area in AREAS for cell in area]
CAPACITIES = {AREAS[0][0]: 9, AREAS[1][1]: 1, AREAS[4][0]: 6}
NETWORKS = {
    "wide": {f"wide-{index}": [AREAS[index % 4][index // 4], AREAS[0][3]][: 1 + (index < 2)] for index in range(7)},
    "local": {f"local-{index}": [AREAS[4][index]] for index in range(3)},
}


def create_airspace_json(network_names: Collection[str] = tuple(NETWORKS)) -> Json:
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
