#!/usr/bin/env python3
"""A part of a split flight that lies wholly in a healthy shard cannot be withdrawn in the other shard's outage.

The flight is no extension; its parts only arrived in reverse order, as concurrent requests can.
Promise: E4. With --dry-run, the parts arrive in order, and the dry run of the saved second part fails instead.
Control: the parts arrive in order; with --dry-run, no node fails.
"""

import sys
import time

from local_cluster import IS_CONTROL, Cluster, create_flight, get_slot_start, require, run_reproduction
from shard_outage_setup import find_shard_cells


def read_plan_id(cluster, plan):
    """Retries, because a healthy node may not yet reach the other shard."""
    for _ in range(30):
        status, answer = cluster.send_request("/v1/plans/check", plan)
        if status != 503:
            break
        time.sleep(1)
    require(status == 200, f"the dry run got {status} {answer}, expected 200")
    return answer["id"]


def reproduce():
    is_dry_run = "--dry-run" in sys.argv
    with Cluster(24500, region_count=1, shard_count=2, is_secure=False) as cluster:
        healthy_cell, failed_cell = find_shard_cells(cluster)
        start = get_slot_start(3600)
        parts = [
            create_flight("acme", "survey", start, start + 300, [failed_cell]),
            create_flight("acme", "survey", start + 300, start + 600, [healthy_cell]),
        ]
        ids = [read_plan_id(cluster, part) for part in parts]
        parts = [part | {"flight_parts": ids} for part in parts]
        for part in parts if IS_CONTROL or is_dry_run else reversed(parts):
            cluster.submit_plan(part)
        if not (is_dry_run and IS_CONTROL):
            cluster.kill_process("region0-1")
        time.sleep(3)
        if is_dry_run:
            answer = cluster.send_request("/v1/plans/check", parts[1])
        else:
            answer = cluster.send_request("/v1/plans", {"operator": "authority", "reference": "w", "replaces": ids[1:]})
        return "200", answer, answer[0] != 200


run_reproduction(reproduce)
