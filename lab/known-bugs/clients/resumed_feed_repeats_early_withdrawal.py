#!/usr/bin/env python3
"""A feed that is resumed from the last id during another shard's outage repeats an early withdrawal.

Promise: C9. Control: no outage. Running time: about 40 s.
"""

import json

from local_cluster import IS_CONTROL, Cluster, create_flight, get_slot_start, require, run_reproduction
from shard_outage_setup import find_shard_cells, start_shard_outage


def read_withdrawal(cluster, after):
    """Returns the replacement event among the first 15 events above the position after, or None."""
    connection = cluster.open_connection("region0-0")
    connection.request("GET", f"/v1/feed?after={after}", headers=cluster.create_headers("acme"))
    events = (json.loads(line[5:]) for line in connection.getresponse() if line.startswith(b"data:"))
    event = next((event for _, event in zip(range(15), events) if event.get("type") == "replacement"), None)
    connection.close()
    return event


def reproduce():
    with Cluster(14000, shard_count=2) as cluster:
        cell, _ = find_shard_cells(cluster)
        start = get_slot_start(1800)
        flight_id = cluster.submit_plan(create_flight("acme", "a", start, start + 60, [cell]))
        position = cluster.read_plan(flight_id)["position"]
        if not IS_CONTROL:
            start_shard_outage(cluster)
        cluster.submit_plan({"operator": "authority", "reference": "withdrawal", "replaces": [flight_id]})
        event = read_withdrawal(cluster, position)
        require(event is not None, "the feed sent no withdrawal")
        is_repeated = read_withdrawal(cluster, event["position"]) is not None
        return "no second event", "a second event" if is_repeated else "none", is_repeated


run_reproduction(reproduce)
