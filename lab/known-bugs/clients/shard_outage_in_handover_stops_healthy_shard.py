#!/usr/bin/env python3
"""A shard that fails in the second after a handover stops the verdicts of the healthy shard too.

Promise: E4. Control: it fails after the layout change. Running time: about 60 s.
"""

import time

from local_cluster import IS_CONTROL, Cluster, create_flight, get_slot_start, require, run_reproduction
from shard_outage_setup import find_shard_cells

SUBMISSION_SECONDS = 20


def submit_after_failure():
    """Returns the last status of a flight in shard 0."""
    with Cluster(14000, region_count=1, shard_count=2, is_secure=False) as cluster:
        cell, other_cell = find_shard_cells(cluster)
        network = {"name": "city", "corridors": [{"name": "new", "cells": [other_cell]}]}
        options = [
            "--cluster",
            cluster.cluster_directory,
            "--add-corridors",
            cluster.write_json({"corridor_networks": [network]}),
        ]
        command = cluster.start_process("change", ["layout", "change", *options])
        deadline = time.monotonic() + 120
        while not cluster.send_request("/v1/configuration?consistency=local")[1].get("version"):
            require(time.monotonic() < deadline, "no handover was decided in 120 s")
            time.sleep(0.01)
        if IS_CONTROL:
            require(command.wait(120) == 0, "the layout change failed")
        cluster.kill_process("region0-1")
        start = get_slot_start(1800)
        flight = create_flight("acme", "order", start, start + 60, [cell])
        status, deadline = None, time.monotonic() + SUBMISSION_SECONDS
        while status != 200 and time.monotonic() < deadline:
            time.sleep(2)
            status, _ = cluster.send_request("/v1/plans", flight)
        return status


def reproduce():
    # On a loaded machine, the failure can miss that second.
    statuses = (submit_after_failure() for _ in range(1 if IS_CONTROL else 3))
    status = next((status for status in statuses if status != 200), 200)
    return "200 for a flight in the healthy shard", status, status != 200


run_reproduction(reproduce)
