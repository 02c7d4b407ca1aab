#!/usr/bin/env python3
"""A token from a machine whose clock is 10 minutes ahead stays valid after `operator revoke-tokens`.

Control: that clock is right. Needs faketime. Running time: about 15 s.
"""

import subprocess
import time

from local_cluster import IS_CONTROL, LAUNCHER, Cluster, require, run_reproduction


def reproduce():
    with Cluster(14000, region_count=1) as cluster:
        clock = ["faketime", "-m", "--exclude-monotonic", "-f", "+0" if IS_CONTROL else "+600"]
        command = [*clock, LAUNCHER, "token", "--cluster", cluster.cluster_directory, "--operator", "acme"]
        environment = cluster.create_environment() | {"FAKETIME_FORCE_MONOTONIC_FIX": "0"}
        cluster.tokens["acme"] = subprocess.check_output(command, env=environment, text=True).strip()
        result = cluster.run_command("authority", "operator", "revoke-tokens", "acme")
        require(result.exit_code == 0, "the revocation failed")
        time.sleep(2)
        status, answer = cluster.send_request("/v1/state", operator="acme")
        require(status in (200, 401), f"the read got {status} {answer}")
        return "401 for a token from before the revocation", status, status == 200


run_reproduction(reproduce)
