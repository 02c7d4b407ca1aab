#!/usr/bin/env python3
"""A node that missed `layout change --add-corridors` answers 400 to an admitted plan that is resent with its session.

Promises: B10 (the same verdict from any node at any time), C3 (a request with a session reflects it, or gets 503),
G11 (INVALID_REQUEST for a resent plan means that it was never booked).

Trigger: c-0 is paused during the change, and gets the resent plan, which names the new corridor, as it resumes. A node
that is cut off answers like that until the partition ends. With --control, the plan names an older corridor.

Running time: about 90 s.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor


from layout_cluster import CELL, IS_CONTROL, Cluster, format_time, get_future_slot_start, run_reproduction


def create_corridor_file(corridor_name):
    return {"corridor_networks": [{"name": "city", "corridors": [{"name": corridor_name, "cells": [CELL]}]}]}


def run_scenario():
    with Cluster("abc", airspace=create_corridor_file("old"), base_port=16500) as cluster:
        cluster.start_cluster()
        cluster.signal_nodes(signal.SIGSTOP, "c-0")
        path = cluster.write_json("corridors.json", create_corridor_file("new"))
        print(cluster.run_checked_command("layout", "change", f"--add-corridors={path}"))

        window = {"start": format_time(get_future_slot_start()), "end": format_time(get_future_slot_start(7200))}
        closure = {"type": "corridor_closure", "corridors": ["old" if IS_CONTROL else "new"], **window}
        plan = {"operator": "city", "reference": "works", "constraints": [closure]}
        verdict = cluster.submit_admitted_plan("a-0", plan)
        with ThreadPoolExecutor() as executor:
            request = executor.submit(cluster.send_request, "c-0", "/v1/plans", plan, verdict["session"])
            time.sleep(0.5)
            cluster.signal_nodes(signal.SIGCONT, "c-0")
            status, answer = request.result()
        return "200 with the same verdict, 503 or 504", f"{status} {answer}", status == 400


run_reproduction(run_scenario)
