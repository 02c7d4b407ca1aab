#!/usr/bin/env python3
"""The last part of a split flight, as 0.2.0 saved it, is cleared although the part before it is withdrawn.

Trigger: 256 plans have the reference, and the parts are filed over 60 s apart.
Promise: C12. Control: the parts keep flight_start and flight_parts.
"""

import time

from local_cluster import IS_CONTROL, Cluster, create_flight, get_slot_start, run_reproduction
from split_flight_setup import import_survey


def reproduce():
    with Cluster(14260, region_count=1) as cluster:
        parts = import_survey(cluster, "acme", get_slot_start(600), 90)
        omitted = () if IS_CONTROL else ("flight_start", "flight_parts")
        parts = [{key: value for key, value in part.items() if key not in omitted} for part in parts]
        cells = parts[-1]["reservations"][0]["cells"][:1]
        for index in range(256):
            start = get_slot_start(86400 + 120 * index)
            cluster.submit_plan(create_flight("acme", parts[0]["reference"], start, start + 60, cells))
        ids = [cluster.submit_plan(part) for part in parts[:-1]]
        time.sleep(61)
        ids.append(cluster.submit_plan(parts[-1]))
        cluster.submit_plan({"operator": "authority", "reference": "withdrawal", "replaces": ids[:-1]})
        is_cleared = cluster.send_request(f"/v1/plans/{ids[-1]}/clearance")[1]["cleared"]
        return "cleared = False", f"cleared = {is_cleared}", is_cleared


run_reproduction(reproduce)
