#!/usr/bin/env python3
"""In a shard's outage, a feed that resumes before a closure across shards delivers no withdrawal, and reports no error.

Promise: E5, C10 (after 10 s, if a node of that shard answers, `replacement` and `closure` events are sent), C9.
Trigger: an active freeze spans both shards. Shard 1 loses its majority; one of its nodes still answers. The authority
withdraws a flight in shard 0. `watch` then resumes from a position before the freeze.
Control: the freeze lies in shard 0 only.
Running time: about 55 s.
"""

import time

from local_cluster import IS_CONTROL, Cluster, create_flight, create_window, get_slot_start, run_reproduction
from shard_outage_setup import find_shard_cells, start_shard_outage

WATCH_SECONDS = 20


def reproduce():
    with Cluster(14820, shard_count=2) as cluster:
        cells = find_shard_cells(cluster)
        start = get_slot_start(1800)
        flight_id = cluster.submit_plan(create_flight("acme", "order-1", start, start + 300, cells[:1]))
        position = cluster.read_plan(flight_id)["position"]
        freeze = {"type": "freeze", "cells": cells[: 1 if IS_CONTROL else 2]} | create_window(
            start + 3600, start + 7200
        )
        cluster.submit_plan({"operator": "city", "reference": "parade", "constraints": [freeze]})
        time.sleep(1)
        start_shard_outage(cluster)
        cluster.submit_plan({"operator": "authority", "reference": "withdrawal", "replaces": [flight_id]})
        time.sleep(8)
        result = cluster.run_command("acme", "watch", "--after", position, "--count", 1, timeout_seconds=WATCH_SECONDS)
        connection = cluster.open_connection("region0-0")
        connection.request("GET", f"/v1/feed?after={position}", headers=cluster.create_headers("acme"))
        response = connection.getresponse()
        print("the node's stream:", b"".join(response.readline() for _ in range(8)).decode())
        is_reported = flight_id in result.stdout
        actual = "reported" if is_reported else f"no event within {WATCH_SECONDS} s; standard error: {result.stderr!r}"
        return "watch reports the withdrawal", actual, not is_reported


run_reproduction(reproduce)
