#!/usr/bin/env python3
"""A rollback does not wait for a second survivor that has answered with data, and loses the plans that it holds.

Trigger: of five nodes, a-0 stops, a plan is admitted, b-0 stops, and the layout changes. The other disks are erased.
All nodes have the current cluster directory.
The operator follows docs/operations.md: both survivors start with --force-recovery, and then the empty nodes.
b-0 is paused for 10 s at the rollback, like a node that needs that long to load its stores.
With --control there is no layout change, and b-0 is paused from the start of the empty nodes until 10 s after it.
"""

import signal
import time

from layout_cluster import IS_CONTROL, Cluster, create_flight, get_future_slot_start, run_reproduction, wait_until

SURVIVOR_NAMES = ("a-0", "b-0")
LOST_NAMES = ("c-0", "d-0", "e-0")
PAUSE_SECONDS = 10


def wait_until_live(cluster, names):
    wait_until(lambda: all(cluster.send_request(name, "/v1/live")[0] for name in names), 90, f"{names} answer")


def has_rolled_back(cluster):
    return '{"generation":0},{"successor":null}' in cluster.read_log("a-0")


def run_scenario():
    with Cluster("abcde") as cluster:
        cluster.start_cluster()
        start_seconds = get_future_slot_start()
        time.sleep(2)
        cluster.stop_nodes("a-0", signal_number=signal.SIGTERM)
        first = cluster.submit_admitted_plan("b-0", create_flight("first", start_seconds, units=4))
        time.sleep(2)
        cluster.stop_nodes("b-0", signal_number=signal.SIGTERM)
        if not IS_CONTROL:
            cluster.run_checked_command("layout", "change", "--partitions=2")
        cluster.stop_nodes(*LOST_NAMES)
        for name in LOST_NAMES:
            cluster.erase_disk(name)
        cluster.erase_restart_records()
        for name in cluster.nodes:
            cluster.copy_cluster_directory(name)
        cluster.node_options = ["--force-recovery"]
        cluster.start_nodes(*SURVIVOR_NAMES)
        cluster.node_options = []
        wait_until_live(cluster, SURVIVOR_NAMES)
        time.sleep(3)
        cluster.start_nodes(*LOST_NAMES)
        if not IS_CONTROL:
            wait_until(lambda: has_rolled_back(cluster), 45, interval_seconds=0.005)
        cluster.signal_nodes(signal.SIGSTOP, "b-0")
        wait_until_live(cluster, LOST_NAMES)
        time.sleep(PAUSE_SECONDS)
        cluster.signal_nodes(signal.SIGCONT, "b-0")
        wait_until(lambda: all(map(cluster.is_healthy, SURVIVOR_NAMES)), 20)
        read_status, _ = cluster.send_request("a-0", f"/v1/plans/{first['id']}?consistency=latest")
        status, rival = cluster.send_request("a-0", "/v1/plans", create_flight("rival", start_seconds, units=4))
        actual = f"read: {read_status}; rival: {status} {rival}; b-0: {cluster.send_request('b-0', '/v1/health')}"
        return "the plan that b-0 holds excludes the rival", actual, rival.get("status") == "admitted"


run_reproduction(run_scenario)
