#!/usr/bin/env python3
"""SkywayPlansRefused stays inactive while a node refuses most of its plans with 429 and 400.

Promise: M5. The alert is for a node that "refuses over 1% of its plans", because it "is overloaded ... or gets invalid plans".
Trigger: refusals by admission control (an operator above its request rate) and by validation (units 0).
The control has only refusals that a partition makes (flights that have ended). It needs prometheus, and takes about 50 s.
"""

import collections
import time
from concurrent.futures import ThreadPoolExecutor

from local_cluster import IS_CONTROL, Cluster, create_flight, require, run_script
from local_prometheus import Prometheus

NODE = "region0-0"
ALERT = "SkywayPlansRefused"


def create_plans(index):
    start_seconds = time.time() + 600 + 120 * index
    valid_plan = create_flight("acme", f"valid-{index}", start_seconds)
    if IS_CONTROL:
        return [valid_plan, create_flight("acme", f"ended-{index}", time.time() - 1800)]
    return [valid_plan, valid_plan | {"units": 0}, create_flight("bolt", f"excess-{index}", start_seconds)]


def check_alert():
    with Cluster(14200, region_count=1, is_secure=True) as cluster:
        cluster.initialize_cluster()
        cluster.start_all_nodes()
        for operator in ("acme", "bolt"):
            cluster.issue_token(operator, "plans")
        options = [
            "--cluster",
            cluster.cluster_directory,
            "--token-file",
            cluster.issue_token("admin", "configuration"),
        ]
        cluster.run_command("operator", "quota", "bolt", "--request-rate", 1, *options)
        prometheus = Prometheus(cluster)
        futures = []
        with ThreadPoolExecutor(200) as executor:
            for index in range(200):
                for plan in create_plans(index):
                    futures.append(
                        executor.submit(cluster.send_request, NODE, "/v1/plans", plan, cluster.tokens[plan["operator"]])
                    )
                time.sleep(0.1)
        counts = collections.Counter(future.result()[0] for future in futures)
        require(counts[400] + counts[429] > len(futures) // 3, f"the statuses are {counts}, expected more refusals")
        time.sleep(5)
        alerts = prometheus.list_active_alerts()
        refused_count = cluster.read_metrics(NODE, cluster.tokens["prometheus"])["skyway_refused_plans_total"]
        return (
            f"{ALERT} is pending",
            f"statuses {dict(counts)}; skyway_refused_plans_total {refused_count:.0f}; active alerts: {alerts}",
            ALERT not in alerts,
        )


run_script(check_alert)
