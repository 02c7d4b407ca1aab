#!/usr/bin/env python3
"""`amend` of a silent flight of 0.1.0 is excluded where another flight uses a noise cap exactly.

Promise: F4. Control: the other flight is 1 dB below the cap. It needs the launcher of 0.1.0 in SKYWAY_OLD.
"""

import os

from local_cluster import (
    CELL,
    IS_CONTROL,
    LAUNCHER,
    Cluster,
    create_flight,
    create_window,
    get_slot_start,
    run_reproduction,
)


def reproduce():
    with Cluster(14260, is_secure=False, launcher=os.environ["SKYWAY_OLD"]) as cluster:
        start = get_slot_start()
        cap = {"type": "noise_cap", "cells": [CELL], "limit_db": 60} | create_window(start, start + 7200)
        cluster.submit_plan({"operator": "city", "reference": "hospital", "constraints": [cap]})
        cluster.submit_plan(create_flight("city", "other", start, start + 3600, noise_db=59 if IS_CONTROL else 60))
        flight_id = cluster.submit_plan(create_flight("acme", "order-1", start, start + 3600))
        for process in cluster.processes.values():
            process.terminate()
        for process in cluster.processes.values():
            process.wait(60)
        cluster.launcher = LAUNCHER
        for name in cluster.nodes:
            cluster.start_node(name)
        cluster.wait_until_healthy()
        result = cluster.run_command("acme", "amend", flight_id, "--release-after", "+10m", "--json")
        answer = result.parse_objects()[0]
        return "admitted", f"{answer['status']} {answer.get('conflict', '')}", answer["status"] != "admitted"


run_reproduction(reproduce)
