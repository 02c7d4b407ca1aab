"""Slots and corridors of the check's airspace."""

from datetime import datetime

from cluster_harness.dense_airspace import AREAS as AREAS
from cluster_harness.dense_airspace import CAPACITIES as CAPACITIES
from cluster_harness.dense_airspace import CELLS, NETWORKS, SLOT_SECONDS
from cluster_harness.dense_airspace import DEFAULT_CAPACITY as DEFAULT_CAPACITY
from cluster_harness.dense_airspace import LAYER_COUNT as LAYER_COUNT
from cluster_harness.dense_airspace import MAX_LINKED_CORRIDORS as MAX_LINKED_CORRIDORS
from cluster_harness.dense_airspace import create_airspace_json as create_airspace_json
from cluster_harness.plans import derive_cell as derive_cell
from cluster_harness.plans import format_time as format_time

DEFAULT_NOISE_DB = 70
ADDED_NETWORK = "local"
NETWORK_BY_CORRIDOR = {corridor: network for network, corridors in NETWORKS.items() for corridor in corridors}
CORRIDORS_BY_CELL = {
    cell: [name for corridors in NETWORKS.values() for name, cells in corridors.items() if cell in cells]
    for cell in CELLS
}


def parse_slot(text):
    return int(datetime.fromisoformat(text).timestamp() // SLOT_SECONDS)


def round_up_to_slot(text):
    return int(-(-datetime.fromisoformat(text).timestamp() // SLOT_SECONDS))


def list_slots(window):
    """Returns the slots that the window [start, end) overlaps."""
    return range(parse_slot(window["start"]), round_up_to_slot(window["end"]))
