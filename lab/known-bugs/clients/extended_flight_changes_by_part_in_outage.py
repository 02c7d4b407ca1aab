#!/usr/bin/env python3
"""While an unrelated shard is down, `amend --shift-s` moves only part 1 of an extended split flight, and exits with 0.

Promises: F4, G15, docs/flights.md#withdrawals (all parts of a split flight or none).
With --withdraw, `close-area --withdraw` withdraws only part 1 instead.
Control: no node fails.
"""

import sys
import time

from local_cluster import IS_CONTROL, Cluster, format_time, get_slot_start, run_reproduction
from split_flight_setup import import_survey


def reproduce():
    with Cluster(14200, shard_count=2, is_secure=False) as cluster:
        start = get_slot_start(3600)
        _, old_second_id = map(cluster.submit_plan, import_survey(cluster, "acme", start, 100))
        parts = import_survey(cluster, "acme", start, 170)
        part_ids = [cluster.submit_plan(part) for part in parts]
        cluster.submit_plan({"operator": "acme", "reference": "cancellation", "replaces": [old_second_id]})
        cells = sorted({cell for part in parts for entry in part["reservations"] for cell in entry["cells"]})
        (shard,) = set(cluster.send_request("/v1/routing", {"cells": cells})[1]["shards"])
        if not IS_CONTROL:
            for region_index in range(3):
                cluster.kill_process(f"region{region_index}-{1 - shard}")
        time.sleep(5)
        node = f"region0-{shard}"
        if "--withdraw" in sys.argv:
            window = ["--start", format_time(start), "--end", format_time(start + 600)]
            arguments = ["authority", "close-area", "--at", "32.6,-96.6", "--radius-m", 200, *window, "--withdraw"]
        else:
            arguments = ["acme", "amend", part_ids[0], "--shift-s=-1800"]
        exit_code = cluster.run_command(*arguments, "--timeout-s", 10, endpoint=cluster.get_endpoint(node)).exit_code
        active_flags = [
            cluster.send_request(f"/v1/plans/{part_id}?consistency=latest", node=node)[1]["active"]
            for part_id in part_ids
        ]
        return (
            "all parts are replaced, or none",
            f"exit code {exit_code}; parts active: {active_flags}",
            len(set(active_flags)) > 1,
        )


run_reproduction(reproduce)
