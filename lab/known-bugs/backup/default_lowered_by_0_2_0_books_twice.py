#!/usr/bin/env python3
"""B10: after 0.2.0 has lowered default_noise_db, a flight that is resent with the old default is booked again.

Trigger: 0.2.0 runs `reconfigure airspace`; with --control the present release does.
Needs $SKYWAY_BASE, the launcher of 0.2.0. Running time: about 20 s.
"""

import os

from maintenance_harness import IS_CONTROL, SKYWAY, Cluster, create_flight, derive_cell, require, run_script


def check_identity():
    with Cluster(15950, launcher=SKYWAY if IS_CONTROL else os.environ["SKYWAY_BASE"]) as cluster:
        cluster.initialize_cluster()
        cluster.start_nodes()
        flight = create_flight("flight", [derive_cell()], cluster.get_time() + 3600)
        first_id = cluster.submit_plan(flight, "admitted")["id"]
        require(cluster.submit_plan(flight | {"noise_db": 70})["id"] == first_id, "a stated default changed the id")
        cluster.reconfigure_airspace({"default_noise_db": 65})
        cluster.stop_nodes()
        cluster.launcher = SKYWAY
        cluster.start_nodes()
        resent_id = cluster.submit_plan(flight | {"noise_db": 70})["id"]
        return first_id, resent_id, resent_id != first_id


run_script(check_identity)
