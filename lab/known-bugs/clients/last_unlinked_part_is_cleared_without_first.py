#!/usr/bin/env python3
"""The last part of a split flight, as 0.2.0 saved it, is cleared although the part before it is withdrawn.

Promise: C12. Control: the parts keep flight_start and flight_parts.
"""

from local_cluster import IS_CONTROL, Cluster, get_slot_start, run_reproduction
from split_flight_setup import import_survey


def reproduce():
    with Cluster(14260, region_count=1) as cluster:
        parts = import_survey(cluster, "acme", get_slot_start(600), 90)
        omitted = () if IS_CONTROL else ("flight_start", "flight_parts")
        ids = [cluster.submit_plan({key: value for key, value in part.items() if key not in omitted}) for part in parts]
        cluster.submit_plan({"operator": "authority", "reference": "withdrawal", "replaces": ids[:-1]})
        is_cleared = cluster.send_request(f"/v1/plans/{ids[-1]}/clearance")[1]["cleared"]
        return "cleared = False", f"cleared = {is_cleared}", is_cleared


run_reproduction(reproduce)
