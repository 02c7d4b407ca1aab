#!/usr/bin/env python3
"""A split flight that lies in one healthy shard gets no clearance while the other shard has no majority.

Promises: E4, C12.
With --unsplit, the flight is one small plan that follows an amended flight with its reference in the same cell.
Control: no node fails.
"""

import sys
import time

from local_cluster import IS_CONTROL, Cluster, create_flight, get_slot_start, run_reproduction
from split_flight_setup import import_survey


def reproduce():
    with Cluster(14080, shard_count=2, is_secure=False) as cluster:
        start = get_slot_start(600)
        parts = import_survey(cluster, "acme", start, 100)
        cells = sorted({cell for part in parts for entry in part["reservations"] for cell in entry["cells"]})
        (shard,) = set(cluster.send_request("/v1/routing", {"cells": cells})[1]["shards"])
        if "--unsplit" in sys.argv:
            target_id = cluster.submit_plan(create_flight("acme", "order", start - 60, start + 240, cells[:1]))
            cluster.submit_plan(create_flight("acme", "order", start, start + 300, cells[:1], replaces=[target_id]))
            parts = [create_flight("acme", "order", start + 300, start + 600, cells[:1])]
        part_ids = [cluster.submit_plan(part) for part in parts]
        if not IS_CONTROL:
            cluster.kill_process(f"region1-{1 - shard}")
            cluster.kill_process(f"region2-{1 - shard}")
        time.sleep(5)
        answers = [
            cluster.send_request(f"/v1/plans/{part_id}/clearance", node=f"region0-{shard}") for part_id in part_ids
        ]
        return "each part is cleared", answers, not all(answer.get("cleared") for _, answer in answers)


run_reproduction(reproduce)
