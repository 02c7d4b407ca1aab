#!/usr/bin/env python3
"""B10: a resent plan gets 410 and not its verdict once it is archived.

--control does not archive. Needs libfaketime.
"""

from maintenance_harness import IS_CONTROL, Cluster, create_flight, derive_cell, run_script


def check_resend():
    with Cluster(15550) as cluster:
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
        status, answer = cluster.send_request("/v1/plans", create_flight("flight", [derive_cell()], start_seconds))
        return f"200 for {flight['id']}", (status, answer), status == 410


run_script(check_resend)
