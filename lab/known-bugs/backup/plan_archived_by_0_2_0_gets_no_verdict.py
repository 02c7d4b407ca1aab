#!/usr/bin/env python3
"""B10: a resent plan gets 410 and not its verdict if 0.2.0 archived it.

--control does not archive. Needs libfaketime and SKYWAY_BASE.
"""

import os

from maintenance_harness import IS_CONTROL, Cluster, create_flight, derive_cell, run_script


def check_resend():
    with Cluster(15550) as cluster:
        launcher, cluster.launcher = cluster.launcher, os.environ["SKYWAY_BASE"]
        cluster.clock_offset_seconds = -3 * 86400
        cluster.initialize_cluster()
        cluster.start_nodes()
        start_seconds, archive_directory = cluster.get_time() + 600, cluster.directory / "archive"
        flight = cluster.submit_plan(create_flight("flight", [derive_cell()], start_seconds), "admitted")
        cluster.skip_time(3 * 86400)
        arguments = [
            "archive",
            "--older-than-days",
            1,
            "--directory",
            archive_directory,
            "--cluster",
            cluster.cluster_directory,
        ]
        if not IS_CONTROL:
            cluster.run_command(*arguments)
        cluster.stop_nodes()
        cluster.launcher = launcher
        cluster.start_nodes()
        status, answer = cluster.send_request("/v1/plans", create_flight("flight", [derive_cell()], start_seconds))
        return f"200 for {flight['id']}", (status, answer), status == 410


run_script(check_resend)
