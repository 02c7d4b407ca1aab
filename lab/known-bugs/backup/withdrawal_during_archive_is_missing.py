#!/usr/bin/env python3
"""J13, B6: an old flight that is withdrawn while `archive` runs stays active in an inquiry.

--control withdraws it before the run. Needs libfaketime.
"""

import json
import signal

from maintenance_harness import IS_CONTROL, Cluster, create_flight, derive_cell, format_time, require, run_script


def check_inquiry():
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
            process = cluster.start_command(*arguments)
            has_file = any(line.startswith("Verifying") for line in process.stdout)
            process.send_signal(signal.SIGSTOP)
            version = cluster.send_request("/v1/configuration?consistency=latest")[1]["version"]
            require(has_file and version == 0, "the command was not paused between its write and its change")
        withdrawal = cluster.submit_plan(
            {"operator": "authority", "reference": "withdrawal", "replaces": [flight["id"]]}, "admitted"
        )
        if IS_CONTROL:
            cluster.run_command(*arguments)
        else:
            process.send_signal(signal.SIGCONT)
            output = process.communicate()[0]
            require(process.returncode == 0, output)
        output = cluster.run_on_cluster(
            "inquiry",
            "--json",
            "--archive",
            archive_directory,
            "--cells",
            derive_cell(),
            "--start",
            format_time(start_seconds),
            "--end",
            format_time(start_seconds + 60),
        )[1]
        (entry,) = [json.loads(line) for line in output.splitlines() if line.startswith("{")]
        actual = f"active {entry['active']}, replaced_by {entry.get('replaced_by')}"
        return f"active False, replaced_by {withdrawal['id']}", actual, entry.get("replaced_by") != withdrawal["id"]


run_script(check_inquiry)
