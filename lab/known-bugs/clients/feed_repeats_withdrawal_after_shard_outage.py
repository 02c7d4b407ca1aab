#!/usr/bin/env python3
"""A feed delivers a withdrawal once during another shard's outage, and again after it.

Control: no outage. Running time: about 60 s.
"""

import time

from local_cluster import IS_CONTROL, Cluster, create_flight, get_slot_start, require, run_reproduction
from shard_outage_setup import find_shard_cells, start_shard_outage


def reproduce():
    with Cluster(14000, shard_count=2) as cluster:
        cell, _ = find_shard_cells(cluster)
        start = get_slot_start(1800)
        flight_id = cluster.submit_plan(create_flight("acme", "a", start, start + 60, [cell]))
        position = cluster.read_plan(flight_id)["position"]
        cluster.start_process(
            "watch", ["watch", "--json", "--after", position, *cluster.list_connection_options("acme")]
        )
        if not IS_CONTROL:
            start_shard_outage(cluster)
        cluster.submit_plan({"operator": "authority", "reference": "withdrawal", "replaces": [flight_id]})
        time.sleep(8)
        for name in cluster.nodes.keys() - cluster.processes.keys():
            cluster.start_node(name)
        cluster.wait_until_healthy()
        time.sleep(8)
        event_count = sum(flight_id in line for line in (cluster.directory / "watch.log").read_text().splitlines())
        require(event_count > 0, "watch printed no withdrawal")
        return "1 event for the withdrawal", f"{event_count} events", event_count > 1


run_reproduction(reproduce)
