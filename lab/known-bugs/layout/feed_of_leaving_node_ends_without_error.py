#!/usr/bin/env python3
"""A node that leaves in a layout change closes its feeds without the `error` event.

Promise: C11 (`error` ends the feed at a stop).

Trigger: a change removes c-0. With --control, c-0 gets SIGTERM instead.

Running time: about 30 s.
"""

import http.client
import signal
import time


from layout_cluster import IS_CONTROL, Cluster, run_reproduction


def run_scenario():
    with Cluster("abc", base_port=16240) as cluster:
        cluster.start_cluster()
        connection = cluster.open_connection("c-0", 30)
        connection.request("GET", "/v1/feed")
        response = connection.getresponse()
        if IS_CONTROL:
            cluster.signal_nodes(signal.SIGTERM, "c-0")
        else:
            cluster.start_layout_change("ab")
        event_type, deadline = None, time.monotonic() + 90
        try:
            for line in response:
                if time.monotonic() > deadline:
                    raise TimeoutError("the feed is still open after 90 s")
                if line.startswith(b"event: "):
                    event_type = line.decode().split()[1]
        except (ConnectionError, http.client.IncompleteRead):
            pass
        return "the last event is error", f"the last event is {event_type}", event_type != "error"


run_reproduction(run_scenario)
