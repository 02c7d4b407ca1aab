#!/usr/bin/env python3
"""A survivor with outdated layouts rolls the cluster back, although a running survivor holds a later generation.

Trigger: a-0 is down during a layout change, and gets the new cluster directory. A second change replaces it with d-0.
After a plan is admitted, b-0 and c-0 lose their disks. The operator follows the manual: d-0 starts with --force-recovery,
then the empty nodes, and last the removed a-0 with the option. d-0 is paused from the start of the empty nodes until a-0 runs.
With --no-pause, a-0 starts with d-0; the loss then requires that b-0 and c-0 first answer in the same poll of a-0.
With --outdated-directories, the empty nodes get the cluster directory of the first change too.
With --control, a-0 also gets the cluster directory of the second change.
"""

import shutil
import signal
import sys
import time

from layout_cluster import IS_CONTROL, Cluster, create_flight, get_future_slot_start, run_reproduction, wait_until

LOST_NAMES = ("b-0", "c-0")


def has_started(cluster, name):
    return cluster.send_request(name, "/v1/live")[0] or cluster.processes[name].poll() is not None


def start_and_wait(cluster, names, options=()):
    cluster.node_options = list(options)
    cluster.start_nodes(*names)
    wait_until(lambda: all(has_started(cluster, name) for name in names), 90, f"{names} answer or exit")


def run_scenario():
    with Cluster("abc") as cluster:
        cluster.start_cluster()
        start_seconds = get_future_slot_start()
        cluster.submit_admitted_plan("a-0", create_flight("early", start_seconds + 600))
        cluster.stop_nodes("a-0", signal_number=signal.SIGTERM)
        cluster.run_checked_command("layout", "change", "--partitions=2")
        cluster.copy_cluster_directory("a-0")
        cluster.change_layout("bcd")
        if IS_CONTROL:
            cluster.copy_cluster_directory("a-0")
        cluster.wait_until_healthy("d-0")
        first = cluster.submit_admitted_plan("d-0", create_flight("first", start_seconds, units=4))
        time.sleep(3)
        cluster.stop_nodes(*LOST_NAMES)
        cluster.stop_nodes("d-0", signal_number=signal.SIGTERM)
        for name in LOST_NAMES:
            cluster.erase_disk(name)
            if "--outdated-directories" in sys.argv:
                shutil.rmtree(cluster.directory / f"cluster-{name}")
                shutil.copytree(cluster.directory / "cluster-a-0", cluster.directory / f"cluster-{name}")
        cluster.erase_restart_records()
        if "--no-pause" in sys.argv:
            start_and_wait(cluster, ["a-0", "d-0"], ["--force-recovery"])
            cluster.node_options = []
            cluster.start_nodes(*LOST_NAMES)
        else:
            start_and_wait(cluster, ["d-0"], ["--force-recovery"])
            cluster.signal_nodes(signal.SIGSTOP, "d-0")
            start_and_wait(cluster, LOST_NAMES)
            start_and_wait(cluster, ["a-0"], ["--force-recovery"])
            cluster.signal_nodes(signal.SIGCONT, "d-0")
        wait_until(lambda: cluster.is_healthy("b-0"), 45)
        read_status, _ = cluster.send_request("b-0", f"/v1/plans/{first['id']}?consistency=latest")
        status, rival = cluster.send_request("b-0", "/v1/plans", create_flight("rival", start_seconds, units=4))
        actual = (
            f"read: {read_status}; rival: {status} {rival.get('status')}; exit code of d-0: "
            f"{cluster.processes['d-0'].poll()}; layouts: {cluster.read_progress('b-0').get('layouts')}"
        )
        return "the cluster waits, or excludes the rival", actual, rival.get("status") == "admitted"


run_reproduction(run_scenario)
