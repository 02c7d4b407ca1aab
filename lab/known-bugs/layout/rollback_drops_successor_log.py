#!/usr/bin/env python3
"""A rollback loses plans that the survivor itself acknowledged, and whose entries are on its disk.

Trigger: a-0 admits plans until 2.5 s after a handover (--seconds=N), and is killed 0.15 s later. The others complete the
change and lose their disks. a-0 starts with --force-recovery. With --control it is killed after the change instead.
The loss depends on the time of its last store sync.
With --current-directory every node gets the operator's current cluster directory before the forced recovery.
"""

import sys
import time

from layout_cluster import (
    IS_CONTROL,
    Cluster,
    create_flight,
    get_future_slot_start,
    require_success,
    run_reproduction,
    wait_until,
)

LOAD_SECONDS = next((float(option.split("=")[1]) for option in sys.argv if option.startswith("--seconds=")), 2.5)


def run_scenario():
    with Cluster("abc") as cluster:
        cluster.start_cluster()
        start_seconds, plan_ids = get_future_slot_start(), []
        cluster.submit_admitted_plan("a-0", create_flight("early", start_seconds - 600))
        command = cluster.start_command("layout", "change", "--partitions=2")
        wait_until(lambda: cluster.read_progress("a-0").get("handover_admitted"), 90, "a-0 has the handover", 0.01)
        deadline = time.monotonic() + LOAD_SECONDS
        while time.monotonic() < deadline:
            start_seconds += 60
            plan = create_flight(f"flight-{len(plan_ids)}", start_seconds, units=4)
            plan_ids.append(cluster.submit_admitted_plan("a-0", plan)["id"])
            time.sleep(0.03)
        if IS_CONTROL:
            require_success(command)
        time.sleep(0.15)
        cluster.stop_nodes("a-0")
        require_success(command)
        cluster.stop_nodes("b-0", "c-0")
        cluster.erase_disk("b-0")
        cluster.erase_disk("c-0")
        cluster.erase_restart_records()
        if "--current-directory" in sys.argv:
            for name in cluster.nodes:
                cluster.copy_cluster_directory(name)
        cluster.node_options = ["--force-recovery"]
        cluster.start_nodes("a-0")
        cluster.node_options = []
        wait_until(lambda: cluster.send_request("a-0", "/v1/live")[0], 90, "a-0 answers")
        cluster.start_nodes("b-0", "c-0")
        wait_until(lambda: all(map(cluster.is_healthy, cluster.nodes)), 35)
        time.sleep(8)
        statuses = [cluster.send_request("a-0", f"/v1/plans/{plan_id}?consistency=latest")[0] for plan_id in plan_ids]
        status, rival = cluster.send_request("a-0", "/v1/plans", create_flight("rival", start_seconds, units=4))
        actual = f"reads: {statuses}; rival: {status} {rival}; layouts: {cluster.read_progress('a-0').get('layouts')}"
        has_lost_plan = 404 in statuses or rival.get("status") == "admitted"
    return "the cluster waits, or serves every plan that a-0 has admitted", actual, has_lost_plan


run_reproduction(run_scenario)
