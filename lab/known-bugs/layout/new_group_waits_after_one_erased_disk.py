#!/usr/bin/env python3
"""After a layout change during which one node was down, one erased disk stops the group, although all nodes run.

Promises: J7, A8, D6 (known bug 2).

Trigger: c-0 is down, with an intact disk, during `layout change --partitions 2`. Before it returns, b-0 loses its disk.
Then c-0 is started, and b-0 15 s later. With --control, the layout change is omitted.
With --attest, the operator then runs `cluster attest`.

Running time: about 100 s.
"""

import sys
import time

from layout_cluster import IS_CONTROL, Cluster, create_flight, get_future_slot_start, run_reproduction, wait_until

RECOVERY_TIMEOUT_SECONDS = 50


def run_scenario():
    with Cluster("abc", base_port=16300) as cluster:
        cluster.start_cluster()
        cluster.submit_admitted_plan("a-0", create_flight("before", get_future_slot_start()))
        cluster.stop_nodes("c-0")
        if not IS_CONTROL:
            cluster.run_checked_command("layout", "change", "--partitions=2")
        cluster.submit_admitted_plan("a-0", create_flight("after", get_future_slot_start()))
        cluster.stop_nodes("b-0")
        cluster.erase_disk("b-0")
        cluster.erase_restart_records()
        cluster.start_nodes("c-0")
        time.sleep(15)
        cluster.start_nodes("b-0")
        if "--attest" in sys.argv:
            wait_until(lambda: cluster.send_request("b-0", "/v1/live")[0], 90, "b-0 answers")
            cluster.run_checked_command("cluster", "attest")
        is_healthy = wait_until(lambda: all(map(cluster.is_healthy, cluster.processes)), RECOVERY_TIMEOUT_SECONDS)
        health_by_node = {name: cluster.send_request(name, "/v1/health") for name in cluster.processes}
        return f"all nodes are healthy within {RECOVERY_TIMEOUT_SECONDS} s", health_by_node, not is_healthy


run_reproduction(run_scenario)
