#!/usr/bin/env python3
"""With a relative future --start, a repeated `close-area` neither cancels nor lists the freeze of a delayed request.

Promise: G15, and docs/cli.md ("Any other freezes are listed as `also frozen`").
Trigger: a proxy holds the first run's request until the second run, which starts in a later slot, has ended.
Control: the proxy forwards it before the second run.
"""

import threading
import time

from local_cluster import CELL, IS_CONTROL, ApiProxy, Cluster, create_flight, get_slot_start, require, run_reproduction


def reproduce_bug():
    with Cluster(24520, {"slot_seconds": 10}, region_count=1, is_secure=False) as cluster:
        proxy, release = ApiProxy(cluster), threading.Event()
        proxy.before_request = lambda target, body: b"freeze" in body and release.wait()
        closure = ["close-area", "--cells", CELL, "--start", "+5m", "--end", "+2h", "--json"]
        first = cluster.run_command("authority", *closure, "--no-discovery", "--timeout-s", 3, endpoint=proxy.endpoint)
        require(first.exit_code == 4, f"the exit code is {first.exit_code}, expected 4")
        if IS_CONTROL:
            release.set()
        time.sleep(8)
        (report,) = cluster.run_command("authority", *closure).parse_objects()
        release.set()
        time.sleep(2)
        freeze_ids = report["freezes"] + [freeze["id"] for freeze in report["other_freezes"]]
        require(cluster.run_command("authority", "cancel", *freeze_ids).exit_code == 0, "cancel failed")
        start = get_slot_start(1800)
        answer = cluster.send_request("/v1/plans", create_flight("acme", "order-1", start, start + 60))[1]
        return "a flight is admitted", answer, answer["status"] != "admitted"


run_reproduction(reproduce_bug)
