#!/usr/bin/env python3
"""A resend with `wait_ms=1000` gets no answer until the `wait_ms` of an earlier, abandoned request has passed.

Promise: G2 (a submission waits up to its `wait_ms`).
Trigger: a plan across shards is sent with `wait_ms=60000` just as shard 1 loses its majority. The client closes the
connection after 2 s, and sends the plan again to the same node.
Control: the first request has `wait_ms=3000`.
Running time: about 40 s.
"""

import json
import time

from local_cluster import IS_CONTROL, Cluster, create_flight, get_slot_start, require, run_reproduction
from shard_outage_setup import find_shard_cells


def send_plan(cluster, plan, wait_millis, timeout_seconds):
    """Returns the status, or None after closing the connection at the timeout."""
    connection = cluster.open_connection("region0-0", timeout_seconds)
    try:
        connection.request("POST", f"/v1/plans?wait_ms={wait_millis}", json.dumps(plan), cluster.create_headers("acme"))
        return connection.getresponse().status
    except TimeoutError:
        return None
    finally:
        connection.close()


def reproduce():
    with Cluster(10840, shard_count=2, is_secure=False) as cluster:
        start = get_slot_start(600)
        plan = create_flight("acme", "order", start, start + 60, find_shard_cells(cluster))
        cluster.kill_process("region1-1")
        cluster.kill_process("region2-1")
        status = send_plan(cluster, plan, 3000 if IS_CONTROL else 60000, 2)
        require(status is None, f"the first request got {status}, expected no answer within 2 s")
        send_time = time.monotonic()
        status = send_plan(cluster, plan, 1000, 25)
        return "504 within about 5 s", f"{status} after {time.monotonic() - send_time:.1f} s", status is None


run_reproduction(reproduce)
