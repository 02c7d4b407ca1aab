#!/usr/bin/env python3
"""If the clocks of another shard are behind, a feed sends each withdrawal that much later, without an early event or error.

Promise: C10. Harness: lab/known-bugs/clients. Control: no skew. Needs faketime. Running time: about 60 s.
"""

import glob
import json
import time

from local_cluster import IS_CONTROL, Cluster, create_flight, get_slot_start, run_reproduction
from shard_outage_setup import find_shard_cells

SKEW_SECONDS = 0 if IS_CONTROL else -120
READ_SECONDS = 30


class SkewedCluster(Cluster):
    offset_seconds = None

    def start_node(self, name):
        self.offset_seconds = SKEW_SECONDS if self.nodes[name]["shard"] == 1 else None
        super().start_node(name)
        self.offset_seconds = None

    def create_environment(self, heap="512m"):
        environment = super().create_environment(heap)
        if self.offset_seconds is None:
            return environment
        return environment | {
            "LD_PRELOAD": glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0],
            "FAKETIME": f"{self.offset_seconds:+d}",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            "FAKETIME_FORCE_MONOTONIC_FIX": "0",
        }


def reproduce():
    with SkewedCluster(12800, shard_count=2) as cluster:
        time.sleep(15)
        cell, _ = find_shard_cells(cluster)
        start = get_slot_start(1800)
        connection = cluster.open_connection("region0-0")
        connection.request("GET", "/v1/feed", headers=cluster.create_headers("acme"))
        events = (json.loads(line[5:]) for line in connection.getresponse() if line.startswith(b"data:"))
        next(events)
        flight_id = cluster.submit_plan(create_flight("acme", "flight", start, start + 60, [cell]))
        cluster.submit_plan({"operator": "authority", "reference": "withdrawal", "replaces": [flight_id]})
        expected, start_time = f"a replacement or error event within {READ_SECONDS} s", time.monotonic()
        while time.monotonic() - start_time < READ_SECONDS:
            event_type = next(events).get("type", "error")
            if event_type in ("replacement", "error"):
                return expected, f"{event_type} after {time.monotonic() - start_time:.1f} s", False
        return expected, "neither", True


run_reproduction(reproduce)
