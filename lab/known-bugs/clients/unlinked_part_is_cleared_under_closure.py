#!/usr/bin/env python3
"""The first part of a split flight, as 0.2.0 saved it, is cleared although its second part is frozen.

Promise: C12. Control: the parts keep flight_start and flight_parts.
"""

from local_cluster import IS_CONTROL, Cluster, get_slot_start, require, run_reproduction
from split_flight_setup import import_survey


def reproduce():
    with Cluster(14260) as cluster:
        parts = import_survey(cluster, "acme", get_slot_start(-60), 90)
        omitted = () if IS_CONTROL else ("flight_start", "flight_parts")
        ids = [cluster.submit_plan({key: value for key, value in part.items() if key not in omitted}) for part in parts]
        result = cluster.run_command("authority", "close-area", "--at", "32.6,-96.6", "--start", "+80m", "--end", "+3h")
        require(result.exit_code == 0, "close-area failed")
        is_cleared = cluster.send_request(f"/v1/plans/{ids[0]}/clearance")[1]["cleared"]
        return "cleared = False", f"cleared = {is_cleared}", is_cleared


run_reproduction(reproduce)
