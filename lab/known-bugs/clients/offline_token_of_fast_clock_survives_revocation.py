#!/usr/bin/env python3
"""A token that was issued offline by a fast clock, and is unused until its `iat`, survives `operator revoke-tokens`.

Control: that clock is right. Needs faketime. Running time: about 50 s.
"""

import shutil
import subprocess
import time

from local_cluster import IS_CONTROL, LAUNCHER, Cluster, create_clock_prefix, require, run_reproduction

LEAD_SECONDS = 40


def reproduce():
    with Cluster(14000, region_count=1) as cluster:
        offline_directory = cluster.cluster_directory.with_name("offline")
        shutil.copytree(cluster.cluster_directory / "private", offline_directory / "private")
        clock = create_clock_prefix(0 if IS_CONTROL else LEAD_SECONDS)
        command = [*clock, LAUNCHER, "token", "--cluster", offline_directory, "--operator", "acme"]
        environment = cluster.create_environment() | {"FAKETIME_FORCE_MONOTONIC_FIX": "0"}
        cluster.tokens["acme"] = subprocess.check_output(command, env=environment, text=True).strip()
        issue_time = time.time() + LEAD_SECONDS
        result = cluster.run_command("authority", "operator", "revoke-tokens", "acme")
        require(result.exit_code == 0 and time.time() < issue_time - 5, "the revocation failed or was too slow")
        time.sleep(issue_time - time.time() + 1)
        status, answer = cluster.send_request("/v1/state", operator="acme")
        require(status in (200, 401), f"the read got {status} {answer}")
        return "401 for a token from before the revocation", status, status == 200


run_reproduction(reproduce)
