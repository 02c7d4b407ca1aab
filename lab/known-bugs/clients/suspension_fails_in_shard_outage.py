#!/usr/bin/env python3
"""While one shard has no majority, an operator cannot be suspended, and files plans in the healthy shard.

Control: no outage. Running time: about 45 s.
"""

from local_cluster import IS_CONTROL, Cluster, create_flight, get_slot_start, require, run_reproduction
from shard_outage_setup import find_shard_cells, start_shard_outage


def reproduce():
    with Cluster(14000, shard_count=2) as cluster:
        cell, _ = find_shard_cells(cluster)
        if not IS_CONTROL:
            start_shard_outage(cluster)
        cluster.run_command("authority", "operator", "suspend", "acme", "--timeout-s=10")
        start = get_slot_start(1800)
        status, answer = cluster.send_request(
            "/v1/plans", create_flight("acme", "a", start, start + 60, [cell]), "acme"
        )
        require(status in (200, 403), f"the plan got {status} {answer}")
        return "403 for the operator's plan", status, status == 200


run_reproduction(reproduce)
