#!/usr/bin/env python3
"""A saved, pending plan gets 504 after 65 s instead of 202 at its wait_ms, if the request went to another shard's node.

Promise: G2 (a submission waits up to wait_ms, at most 600,000), E1 (any node takes any request).
Trigger: shard 1 loses its majority with an attempt across shards in progress. A plan of shard 0 that depends on it is
sent, with wait_ms=70000, to a node of shard 1.
Control: it is sent to a node of shard 0.
Running time: about 95 s.
"""

import json
import signal
import time

from local_cluster import IS_CONTROL, Cluster, create_flight, get_slot_start, require, run_reproduction
from shard_outage_setup import find_shard_cells


def reproduce():
    with Cluster(14620, shard_count=2) as cluster:
        cells = find_shard_cells(cluster)
        start = get_slot_start(1800)
        for name in ("region1-1", "region2-1"):
            cluster.processes[name].send_signal(signal.SIGSTOP)
        cluster.send_request(
            "/v1/plans?wait_ms=0", create_flight("acme", "across shards", start, start + 60, cells), "acme"
        )
        flight = create_flight("acme", "local", start, start + 60, cells[:1], units=4)
        connection = cluster.open_connection("region0-0" if IS_CONTROL else "region0-1", 90)
        send_time = time.monotonic()
        connection.request("POST", "/v1/plans?wait_ms=70000", json.dumps(flight), cluster.create_headers("acme"))
        status = connection.getresponse().status
        seconds = time.monotonic() - send_time
        require(seconds > 30, f"the plan was not pending: status {status}")
        return "202 after 70 s", f"{status} after {seconds:.1f} s", status != 202


run_reproduction(reproduce)
