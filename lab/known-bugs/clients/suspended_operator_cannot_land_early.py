#!/usr/bin/env python3
"""A suspended operator cannot amend its flight in the air.

Promises: F4, F7. Control: the operator is not suspended.
"""

from local_cluster import IS_CONTROL, Cluster, create_flight, get_slot_start, require, run_reproduction


def reproduce():
    with Cluster(14260) as cluster:
        flight_id = cluster.submit_plan(create_flight("acme", "order", get_slot_start(-60), get_slot_start(1800)))
        if not IS_CONTROL:
            require(cluster.run_command("authority", "operator", "suspend", "acme").exit_code == 0, "suspend failed")
        exit_code = cluster.run_command("acme", "amend", flight_id, "--release-after", "+5m").exit_code
        return "exit code 0", f"exit code {exit_code}", exit_code != 0


run_reproduction(reproduce)
