#!/usr/bin/env python3
"""A plan with a malformed session or an unknown query parameter is missing from the series of SkywayPlansRefused.

--control sends invalid bodies instead.
"""

import re
import urllib.request

from local_cluster import run_scenario
from recovery_cluster import RecoveryCluster


def check_refusal_count(is_control):
    with RecoveryCluster(region_count=1) as cluster:
        statuses = [
            cluster.send_request("POST", "/v1/plans", {}, session=None if is_control else "zz")[0],
            cluster.send_request("POST", "/v1/plans" if is_control else "/v1/plans?x=1", {})[0],
        ]
        if statuses != [400, 400]:
            raise RuntimeError(f"statuses is {statuses}, expected [400, 400]")
        with urllib.request.urlopen(f"http://127.0.0.1:{cluster.nodes[0]['api_port']}/metrics") as response:
            metrics = response.read().decode()
        refused_count = float(re.search(r"^skyway_api_refused_submissions_total\S* (\S+)", metrics, re.MULTILINE)[1])
        return "2 refused submissions", f"{refused_count:.0f} refused submissions", refused_count != 2


run_scenario(check_refusal_count)
