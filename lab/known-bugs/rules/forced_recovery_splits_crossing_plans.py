#!/usr/bin/env python3
"""After --force-recovery of one shard, plans that cross shards exist in the other shard only.

Trigger: shard 1's surviving node is down while the plans are filed. With --control it is running then.
--case=overload, --case=resend or --case=configuration judges only that symptom.
"""

import shutil
import subprocess
import sys
import time

from local_cluster import LocalCluster, run_scenario
from shard_outage import create_flight, list_cells_by_shard

SURVIVOR, LOST_NODES = 1, [3, 5]


def start_forced_node(cluster, index):
    name = cluster.nodes[index]["name"]
    command = [
        cluster.launcher,
        "node",
        "--cluster=cluster",
        f"--name={name}",
        f"--data=data-{name}",
        "--force-recovery",
    ]
    with open(cluster.directory / f"{name}.log", "ab") as log:
        cluster.processes[index] = subprocess.Popen(
            command, cwd=cluster.directory, env=cluster.create_environment(), stdout=log, stderr=log
        )


def resend_plan(cluster, plan):
    """Returns the last status and answer of up to three attempts, each to another node."""
    for node in (1, 2, 5):
        status, answer = cluster.send_request("POST", "/v1/plans?wait_ms=5000", plan, node)
        if status == 200:
            break
    return status, answer


def check_forced_recovery(is_control):
    with LocalCluster(shard_count=2) as cluster:
        cells = list_cells_by_shard(cluster)
        start = int(time.time()) // 60 * 60 + 3600
        # The home shard of a plan is that of its first reservation.
        plans = [create_flight(f"home-{home}", [cells[home][home]], start, units=4) for home in (0, 1)]
        for home, plan in enumerate(plans):
            plan["reservations"] += create_flight("", [cells[1 - home][home]], start + 60)["reservations"]
        if not is_control:
            cluster.stop_nodes([SURVIVOR])
            time.sleep(2)
        verdicts = [cluster.submit_plan(plan, node=2) for plan in plans]
        if (result := cluster.run_command("operator", "suspend", "first")).returncode != 0:
            raise RuntimeError(f"operator suspend failed: {result.stderr}")
        time.sleep(1)
        cluster.stop_nodes(LOST_NODES + [SURVIVOR] * is_control)
        for index in LOST_NODES:
            shutil.rmtree(cluster.directory / f"data-{cluster.nodes[index]['name']}")
        start_forced_node(cluster, SURVIVOR)
        time.sleep(4)
        for index in LOST_NODES:
            start_forced_node(cluster, index)
        cluster.wait_until_healthy(range(6))
        time.sleep(2)

        resent = [resend_plan(cluster, plan) for plan in plans]
        rival = cluster.submit_plan(
            create_flight("rival", [cells[1][0]], start + 60, units=4) | {"operator": "bolt"}, None
        )
        cleared = [
            cluster.send_request("GET", f"/v1/plans/{verdict['id']}/clearance")[1].get("cleared")
            for verdict in (verdicts[0], rival)
        ]
        read_status = cluster.send_request("GET", f"/v1/plans/{verdicts[1]['id']}?consistency=latest")[0]
        blocked = cluster.submit_plan(create_flight("blocked", [cells[0][1]], start + 60), None)
        changes = [
            cluster.run_command("operator", "suspend", "second", f"--endpoint=http://127.0.0.1:{node['api_port']}")
            for node in cluster.nodes[:2]
        ]
        results = {
            "overload": (
                cleared == [True, True],
                f"resend {resent[0][0]} {resent[0][1].get('status')}, rival {rival['status']}, cleared {cleared}",
            ),
            "resend": (
                resent[1][0] != 200,
                f"resend {resent[1]}, read {read_status}, a flight in its cell of shard 0: {blocked.get('conflict')}",
            ),
            "configuration": (
                any(change.returncode != 0 for change in changes),
                [(change.returncode, (change.stdout + change.stderr).strip()[-250:]) for change in changes],
            ),
        }
        cases = [argument.removeprefix("--case=") for argument in sys.argv if argument.startswith("--case=")] or results
        return (
            "one cleared flight of 4 units in a cell of capacity 4; each resent plan gets a verdict; a change is admitted",
            "".join(f"\n  {case}: {results[case]}" for case in cases),
            any(results[case][0] for case in cases),
        )


run_scenario(check_forced_recovery)
