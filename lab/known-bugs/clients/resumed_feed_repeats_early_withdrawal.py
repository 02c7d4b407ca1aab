#!/usr/bin/env python3
"""A feed that is resumed from the last id during another shard's outage repeats the early withdrawals before the last 200.

Promise: C9. Control: 200 flights are withdrawn, not 201. Running time: about 60 s.
"""

import json

from local_cluster import IS_CONTROL, Cluster, create_flight, get_slot_start, require, run_reproduction
from shard_outage_setup import find_shard_cells, start_shard_outage

FLIGHT_COUNT = 200 if IS_CONTROL else 201
TARGET_COUNT = 20
PROGRESS_COUNT = 8


def read_withdrawals(cluster, after):
    """Returns the flights that the feed reports as withdrawn before PROGRESS_COUNT progress events, and its last id."""
    connection = cluster.open_connection("region0-0")
    connection.request("GET", f"/v1/feed?after={after}", headers=cluster.create_headers("acme"))
    flight_ids, progress_count = [], 0
    response = connection.getresponse()
    require(response.status == 200, f"the feed after {after} got {response.status}")
    for line in response:
        if line.startswith(b"id:"):
            after = line[3:].strip().decode()
        elif line.startswith(b"data:"):
            event = json.loads(line[5:])
            flight_ids += event.get("replaced", [])
            progress_count += event.get("type") == "progress"
            if progress_count == PROGRESS_COUNT:
                break
    connection.close()
    require(progress_count == PROGRESS_COUNT, f"the feed ended after {progress_count} progress events")
    return flight_ids, after


def reproduce():
    with Cluster(14000, shard_count=2) as cluster:
        cell, _ = find_shard_cells(cluster)
        starts = [get_slot_start(1800) + 120 * index for index in range(FLIGHT_COUNT)]
        flight_ids = [cluster.submit_plan(create_flight("acme", "a", start, start + 60, [cell])) for start in starts]
        position = cluster.read_plan(flight_ids[-1])["position"]
        start_shard_outage(cluster)
        for index in range(0, FLIGHT_COUNT, TARGET_COUNT):
            targets = flight_ids[index : index + TARGET_COUNT]
            cluster.submit_plan({"operator": "authority", "reference": "withdrawal", "replaces": targets})
        withdrawn_ids, last_id = read_withdrawals(cluster, position)
        require(sorted(withdrawn_ids) == sorted(flight_ids), f"the feed reported {len(withdrawn_ids)} withdrawals")
        repeated_ids, _ = read_withdrawals(cluster, last_id)
        return "no repeated withdrawal", f"{len(repeated_ids)} repeated", bool(repeated_ids)


run_reproduction(reproduce)
