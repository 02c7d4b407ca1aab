#!/usr/bin/env python3
"""A split flight without links, in one healthy shard, gets no clearance while the other shard has no majority.

Promises: E4, C12.
Control: the parts keep their `flight_parts`.
"""

import time

from local_cluster import IS_CONTROL, Cluster, get_slot_start, run_reproduction
from split_flight_setup import import_survey


def reproduce():
    with Cluster(14080, shard_count=2, is_secure=False) as cluster:
        start = get_slot_start(600)
        parts = import_survey(cluster, "acme", start, 100)
        cells = sorted({cell for part in parts for entry in part["reservations"] for cell in entry["cells"]})
        (shard,) = set(cluster.send_request("/v1/routing", {"cells": cells})[1]["shards"])
        if not IS_CONTROL:
            parts = [{key: value for key, value in part.items() if not key.startswith("flight_")} for part in parts]
        part_ids = [cluster.submit_plan(part) for part in parts]
        cluster.kill_process(f"region1-{1 - shard}")
        cluster.kill_process(f"region2-{1 - shard}")
        time.sleep(5)
        answers = [
            cluster.send_request(f"/v1/plans/{part_id}/clearance", node=f"region0-{shard}") for part_id in part_ids
        ]
        return "each part is cleared", answers, not all(answer.get("cleared") for _, answer in answers)


run_reproduction(reproduce)
