#!/usr/bin/env python3
"""The open part of journal/bug-console-reviews-and-messages.md: a dismissal raises "excluded" of /v1/state.

Control: no dismissal.
"""

import time

from local_cluster import Cluster, IS_CONTROL, require, run_reproduction
from quarantine_setup import AIRSPACE, create_quarantined_plan


def reproduce_bug():
    with Cluster(24400, AIRSPACE, region_count=1) as cluster:
        plan_id = cluster.submit_plan(create_quarantined_plan("city"), "quarantined")
        if not IS_CONTROL:
            status, answer = cluster.send_request(f"/v1/plans/{plan_id}/review", {"action": "dismiss"})
            require(status == 200, f"the review's answer is {answer}")
        time.sleep(2)
        state = cluster.send_request("/v1/state")[1]
        return "excluded is 0", state, state["excluded"] != 0


run_reproduction(reproduce_bug)
