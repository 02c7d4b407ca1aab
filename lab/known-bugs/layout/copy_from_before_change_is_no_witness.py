#!/usr/bin/env python3
"""A copy of a disk from before a layout change counts as a witness, so a group silently drops an acknowledged plan.

Trigger: all nodes take part in a layout change. While c-0 is down, a-0 and b-0 admit a plan. Then a-0 is erased,
b-0 gets a copy of its disk from before the change, and all nodes start after a reboot, without any operator statement.
With --control, b-0 is erased instead.
"""

import shutil
import signal
import time

from layout_cluster import IS_CONTROL, Cluster, create_flight, get_future_slot_start, run_reproduction, wait_until


def run_scenario():
    with Cluster("abc") as cluster:
        cluster.start_cluster()
        start_seconds = get_future_slot_start()
        cluster.submit_admitted_plan("a-0", create_flight("early", start_seconds + 600))
        time.sleep(2)
        cluster.signal_nodes(signal.SIGSTOP, "b-0")
        old_copy = shutil.copytree(cluster.directory / "data-b-0", cluster.directory / "old-copy")
        cluster.signal_nodes(signal.SIGCONT, "b-0")
        cluster.run_checked_command("layout", "change", "--partitions=2")
        cluster.wait_until_healthy("a-0", "b-0", "c-0")
        cluster.stop_nodes("c-0")
        first = cluster.submit_admitted_plan("a-0", create_flight("first", start_seconds, units=4))
        cluster.stop_nodes("a-0", "b-0")
        cluster.erase_disk("a-0")
        cluster.erase_disk("b-0")
        if not IS_CONTROL:
            old_copy.rename(cluster.directory / "data-b-0")
        cluster.erase_restart_records()
        cluster.start_nodes("a-0", "b-0", "c-0")
        wait_until(lambda: all(cluster.send_request(name, "/v1/live")[0] for name in cluster.nodes), 90, "all answer")
        wait_until(lambda: cluster.is_healthy("c-0"), 30)
        read_status, _ = cluster.send_request("c-0", f"/v1/plans/{first['id']}?consistency=latest")
        status, rival = cluster.send_request("c-0", "/v1/plans", create_flight("rival", start_seconds, units=4))
        actual = f"read of the first plan: {read_status}; rival: {status} {rival}"
        return "the group waits, or excludes the rival", actual, rival.get("status") == "admitted"


run_reproduction(run_scenario)
