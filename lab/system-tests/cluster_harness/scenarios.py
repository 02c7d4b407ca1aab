"""Clusters, plans and sequences of faults that tests in several files share."""

import time
from typing import Any

from .cluster import Cluster
from .dense_airspace import CELLS
from .plans import Json, create_flight, format_time, get_slot_start

DAY_SECONDS = 86_400
UNEVEN_ROUND_TRIPS_MS = [[0, 40, 55], [40, 0, 40], [55, 40, 0]]


def advance_clocks(cluster: Cluster, seconds: int, *, confirms_time: bool = True) -> None:
    """Restarts all nodes with clocks that are later by seconds."""
    cluster.terminate_nodes()
    cluster.clock_offset_seconds += seconds
    cluster.start_nodes()
    if confirms_time:
        cluster.run_command("cluster", "confirm-time", format_time(cluster.get_time()))


def start_shard_outage(cluster: Cluster) -> None:
    """Kills two of the three nodes of shard 1, and waits until the outage has lasted more than 10 s."""
    cluster.kill_nodes("region1-1", "region2-1")
    time.sleep(12)


def create_small_cluster(**options: Any) -> Cluster:
    """Returns a cluster with round trips of 40 ms, whose cells have capacity 1."""
    return Cluster(**{"round_trip_ms": 40, "airspace": {"default_capacity": 1}, **options})


def create_indexed_flight(reference: str, index: int) -> Json:
    """Returns a flight that starts in about an hour. Flights with different indexes do not conflict."""
    start = get_slot_start(3600) + 600 * (index // len(CELLS))
    return create_flight(reference, start, cells=[CELLS[index % len(CELLS)]])
