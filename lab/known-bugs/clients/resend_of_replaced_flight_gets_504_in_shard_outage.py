#!/usr/bin/python3
"""In another shard's outage, the resend of a decided and replaced flight gets 504 at every healthy node.

The flight lies wholly in healthy shard 0, and was amended into shard 1, whose nodes are then killed. Control: no outage.
Harness: lab/known-bugs/clients.
"""

import time

from local_cluster import IS_CONTROL, Cluster, create_flight, create_window, get_slot_start, run_reproduction
from shard_outage_setup import find_shard_cells


def reproduce():
    with Cluster(14000, shard_count=2) as cluster:
        healthy_cell, other_cell = find_shard_cells(cluster)
        start = get_slot_start(1800)
        flight = create_flight("acme", "order-1", start, start + 60, [healthy_cell])
        targets = [cluster.submit_plan(flight)]
        amendment_id = cluster.submit_plan(
            create_flight("acme", "order-1", start, start + 60, [other_cell], replaces=targets)
        )
        time.sleep(1)
        for name in [] if IS_CONTROL else ["region0-1", "region1-1", "region2-1"]:
            cluster.kill_process(name)
        time.sleep(3)
        area = {"cells": [healthy_cell]} | create_window(start, start + 60)
        inquiry_status, page = cluster.send_request("/v1/inquiry", area, "acme")
        replacements = [plan.get("replaced_by") for plan in page.get("plans", [])]
        statuses = [cluster.send_request("/v1/plans", flight, "acme", f"region{index}-0")[0] for index in range(3)]
        return (
            f"inquiry 200 {[amendment_id]}, resends [200, 200, 200]",
            f"inquiry {inquiry_status} {replacements}, resends {statuses}",
            "redacted" in replacements or 504 in statuses,
        )


run_reproduction(reproduce)
