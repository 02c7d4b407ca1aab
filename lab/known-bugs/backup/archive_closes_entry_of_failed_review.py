#!/usr/bin/env python3
"""F11: a lasting entry whose review failed, and was never repeated, leaves the queue once an archive passes that review.

The script files the record that a review leaves if its node fails before the revision. --control does not archive.
Running time: about 30 s.
"""

from maintenance_harness import IS_CONTROL, Cluster, create_flight, derive_cell, format_time, run_script

NAMES = ["a", "b", "c"]
NETWORK = {"name": "net", "corridors": [{"name": name, "cells": []} for name in NAMES]}


def check_queue():
    with Cluster(15950, airspace={"max_linked_corridors": 2, "corridor_networks": [NETWORK]}) as cluster:
        cluster.clock_offset_seconds = -2 * 86400
        cluster.initialize_cluster()
        cluster.start_nodes()
        closure = {
            "type": "corridor_closure",
            "corridors": NAMES,
            "at_least": 1,
            "start": format_time(cluster.get_time()),
        }
        entry_id = cluster.submit_plan(
            {"operator": "city", "reference": "entry", "constraints": [closure]}, "quarantined"
        )["id"]
        revision_id = cluster.send_request(
            "/v1/plans/check", create_flight("revision", [derive_cell()], cluster.get_time() + 600)
        )[1]["id"]
        cluster.submit_plan(
            {"operator": "city", "reference": f"revised as {revision_id}", "replaces": [entry_id]}, "excluded"
        )
        cluster.skip_time(2 * 86400)
        if not IS_CONTROL:
            cluster.run_on_cluster("archive", "--older-than-days", 1, "--directory", cluster.directory / "archive")
        queue = [entry["id"] for entry in cluster.send_request("/v1/quarantine?consistency=latest")[1]["plans"]]
        return [entry_id], queue, queue != [entry_id]


run_script(check_queue)
