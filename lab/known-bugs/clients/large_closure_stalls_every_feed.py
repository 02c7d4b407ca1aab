#!/usr/bin/env python3
"""One large, lasting closure silences the feeds of all operators, also of those whose flights are far from it.

Promise: C11 (`progress` follows each second without another event), C10 (withdrawals are reported).
Trigger: one flight is booked 29 days ahead, as there always is in service. The authority imports and submits a permanent
closure of about 130 by 120 km. It then withdraws a flight of another operator, far away. No fault is injected,
there is no other load, and the nodes use the optimizing compiler.
Control: the first flight is booked 1 hour ahead.
Running time: about 70 s.
"""

import json
import threading
import time

from local_cluster import IS_CONTROL, Cluster, create_flight, derive_cell, require, run_reproduction

OUTLINE = [[-97.5, 32.2], [-96.1, 32.2], [-96.1, 33.3], [-97.5, 33.3], [-97.5, 32.2]]
MAX_WAIT_SECONDS = 150


def record_events(cluster, events):
    connection = cluster.open_connection("region0-0", MAX_WAIT_SECONDS + 60)
    connection.request("GET", "/v1/feed", headers=cluster.create_headers("city"))
    for line in connection.getresponse():
        if line.startswith(b"data:"):
            events.append((time.monotonic(), json.loads(line[5:])))
            if events[-1][1].get("replaced"):
                return


def reproduce():
    Cluster.java_options = ""
    with Cluster(14720) as cluster:
        now = int(time.time())
        area = cluster.write_json({"type": "Polygon", "coordinates": [OUTLINE]})
        output = cluster.run_offline(
            "import", area, "--operator", "authority", "--reference", "summit", "--start", "now"
        )
        freezes = [json.loads(line) for line in output.splitlines()]
        start = now + (3600 if IS_CONTROL else 29 * 86400)
        cells = [cell for freeze in freezes for cell in freeze["constraints"][0]["cells"][::2000]]
        cluster.submit_plan(create_flight("acme", "advance booking", start, start + 600, cells))
        flight_id = cluster.submit_plan(create_flight("city", "order-1", now + 300, now + 900, [derive_cell(d1=0)]))

        events = []
        reader = threading.Thread(target=record_events, args=(cluster, events), daemon=True)
        reader.start()
        time.sleep(3)
        require(len(events) >= 2, "the feed sends no progress events")
        for freeze in freezes:
            cluster.submit_plan(freeze)
        cluster.submit_plan({"operator": "authority", "reference": "withdrawal", "replaces": [flight_id]})
        withdrawal_time = time.monotonic()
        reader.join(MAX_WAIT_SECONDS)
        times = [event_time for event_time, _ in events] + [time.monotonic()]
        gap_seconds = max(later - earlier for earlier, later in zip(times, times[1:]))
        outcome = "had not arrived" if reader.is_alive() else "arrived"
        return (
            "an event about every second",
            f"{len(freezes)} freezes; no event for {gap_seconds:.1f} s; "
            f"the withdrawal {outcome} after {times[-1] - withdrawal_time:.1f} s",
            gap_seconds > 5,
        )


run_reproduction(reproduce)
