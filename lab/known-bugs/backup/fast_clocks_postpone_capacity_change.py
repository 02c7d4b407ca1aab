#!/usr/bin/env python3
"""While most clocks are ahead, a change to capacity 0 is admitted over a future flight, and then does not close the cell.

Promise: J3. Control: only one of three clocks is ahead.
--command uses `config airspace` instead of the API, and --no-conflict omits the future flight.
"""

import sys
import time


from maintenance_harness import IS_CONTROL, Cluster, create_flight, derive_cell, run_script


def check_change():
    with Cluster(14800) as cluster:
        cluster.initialize_cluster()
        cluster.start_nodes()
        now, cell, names = int(time.time()), derive_cell(), cluster.list_names()
        if "--no-conflict" not in sys.argv:
            cluster.submit_plan(create_flight("booked", [cell], now + 7200), "admitted")
        cluster.stop_nodes()
        for index, name in enumerate(names):
            cluster.clock_offset_seconds = 3 * 3600 if index < (1 if IS_CONTROL else 2) else 0
            cluster.start_nodes([name], waits=False)
        cluster.wait_until_healthy()
        time.sleep(12)
        edit = {"base_version": 0, "airspace": {"capacities": [{"cells": [cell], "capacity": 0}]}}
        if "--command" in sys.argv:
            _, output = cluster.run_on_cluster(
                "config", "airspace", "--cells", cell, "--capacity=0", must_succeed=False
            )
            assert "applied:" in output or "refused:" in output, output
            status = "admitted" if "applied:" in output else "excluded"
        else:
            status = cluster.submit_plan({"operator": "admin", "reference": "close", "change": edit})["status"]
        cluster.stop_nodes()
        cluster.start_nodes()
        flight = cluster.submit_plan(create_flight("new", [cell], now + 1800))
        actual = [status, flight["status"]]
        return "the change or the new flight is excluded", actual, actual == ["admitted", "admitted"]


run_script(check_change)
