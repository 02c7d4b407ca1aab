#!/usr/bin/env python3
"""A split flight of 3 units in a healthy shard cannot be delayed while another shard has no majority.

Promises: E4, docs/flights.md#in-the-air. Control: the flight has 1 unit. With --no-outage, no node fails.
The harness is that of lab/known-bugs/clients.
"""

import sys
import time

from local_cluster import IS_CONTROL, Cluster, get_slot_start, run_reproduction
from split_flight_setup import import_survey


def reproduce():
    with Cluster(10000, shard_count=2, is_secure=False) as cluster:
        parts = import_survey(cluster, "acme", get_slot_start(), 100, "--units", 1 if IS_CONTROL else 3)
        cells = sorted({cell for part in parts for entry in part["reservations"] for cell in entry["cells"]})
        (shard,) = set(cluster.send_request("/v1/routing", {"cells": cells})[1]["shards"])
        part_ids = [cluster.submit_plan(part) for part in parts]
        if "--no-outage" not in sys.argv:
            cluster.kill_process(f"region1-{1 - shard}")
            cluster.kill_process(f"region2-{1 - shard}")
        time.sleep(5)
        endpoint = cluster.get_endpoint(f"region0-{shard}")
        result = cluster.run_command("acme", "amend", part_ids[0], "--shift-s=600", "--timeout-s=15", endpoint=endpoint)
        shifted_count = sum("current" in cluster.read_plan(part_id) for part_id in part_ids)
        actual = f"exit code {result.exit_code}, {shifted_count} are shifted"
        return f"{len(part_ids)} parts are shifted", actual, shifted_count != len(part_ids)


run_reproduction(reproduce)
