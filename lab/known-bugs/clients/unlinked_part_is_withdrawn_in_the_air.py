#!/usr/bin/env python3
"""A hand-written plan with unless_started withdraws the later part of an airborne flight, as 0.2.0 saved it.

Promise: F9. Control: the parts keep flight_start and flight_parts.
"""

from local_cluster import IS_CONTROL, Cluster, get_slot_start, run_reproduction
from split_flight_setup import import_survey


def reproduce():
    with Cluster(14260) as cluster:
        parts = import_survey(cluster, "acme", get_slot_start(-60), 90)
        omitted = () if IS_CONTROL else ("flight_start", "flight_parts")
        ids = [cluster.submit_plan({key: value for key, value in part.items() if key not in omitted}) for part in parts]
        withdrawal = {"operator": "authority", "reference": "w", "replaces": ids[-1:], "unless_started": True}
        status, _ = cluster.send_request("/v1/plans", withdrawal)
        return "400", str(status), status == 200


run_reproduction(reproduce)
