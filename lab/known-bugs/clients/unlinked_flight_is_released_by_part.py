#!/usr/bin/env python3
"""`amend --release-after` frees only the named part of a split flight, as 0.2.0 saved it.

Promise: docs/flights.md#in-the-air. Control: the parts keep flight_start and flight_parts.
"""

from local_cluster import IS_CONTROL, Cluster, get_slot_start, require, run_reproduction
from split_flight_setup import import_survey


def reproduce():
    with Cluster(14280, region_count=1) as cluster:
        parts = import_survey(cluster, "acme", get_slot_start(3600), 90)
        omitted = () if IS_CONTROL else ("flight_start", "flight_parts")
        ids = [cluster.submit_plan({key: value for key, value in part.items() if key not in omitted}) for part in parts]
        require(cluster.run_command("acme", "amend", ids[0], "--release-after=now").exit_code == 0, "amend failed")
        released_count = sum("replaced_by" in cluster.read_plan(part_id) for part_id in ids)
        return f"{len(ids)} parts are released", f"{released_count} are released", released_count != len(ids)


run_reproduction(reproduce)
