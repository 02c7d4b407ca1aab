#!/usr/bin/env python3
"""A forced recovery of one shard never ends if the other shard has archived plans above the survivor's position.

The survivor's disk is from before the end of the archive. --control omits the archive.
Needs libfaketime. The harness is that of lab/known-bugs/rules.
"""

import signal
import time

from local_cluster import create_clock_environment, format_time, run_scenario
from recovery_cluster import START_SECONDS, RecoveryCluster
from shard_outage import SHARD_1_MAJORITY, create_flight, list_cells_by_shard

SURVIVOR = 1
OFFSET_SECONDS = -3 * 86400


def run_checked_command(cluster, *arguments):
    result = cluster.run_command(*arguments, "--cluster=cluster")
    if result.returncode != 0:
        raise RuntimeError(f"{arguments} exited with {result.returncode}: {result.stdout} {result.stderr}")


def check_forced_recovery(is_control):
    with RecoveryCluster(shard_count=2, environment=create_clock_environment(OFFSET_SECONDS)) as cluster:
        cells = [shard_cells[0] for shard_cells in list_cells_by_shard(cluster)]
        cluster.submit_plan(create_flight("first", cells[1:], START_SECONDS + OFFSET_SECONDS))
        cluster.stop_nodes([SURVIVOR], signal.SIGTERM)
        old_directory = cluster.get_data_directory(SURVIVOR).rename(cluster.directory / "old-data")
        cluster.start_nodes([SURVIVOR])
        cluster.submit_plan(create_flight("second", cells[:1], START_SECONDS + OFFSET_SECONDS))
        cluster.stop_nodes(None, signal.SIGTERM)
        cluster.environment = {}
        cluster.start_nodes()
        run_checked_command(cluster, "cluster", "confirm-time", format_time(int(time.time())))
        cluster.submit_plan(create_flight("recent", cells[:1], START_SECONDS))
        if not is_control:
            run_checked_command(cluster, "archive", "--older-than-days=1", "--directory=archive")
        time.sleep(3)
        cluster.stop_nodes([SURVIVOR, *SHARD_1_MAJORITY])
        cluster.erase_data([SURVIVOR, *SHARD_1_MAJORITY])
        old_directory.rename(cluster.get_data_directory(SURVIVOR))
        cluster.start_nodes([SURVIVOR], False, ["--force-recovery"])
        cluster.poll_path(SURVIVOR, 60, "/v1/live")
        cluster.start_nodes(SHARD_1_MAJORITY, False)
        health = cluster.poll_path(SURVIVOR, 50)
        other_statuses = [cluster.send_request("GET", "/v1/live", node=index)[0] for index in (0, 2, 4)]
        return "shard 1 serves", f"health {health}; /v1/live of shard 0: {other_statuses}", health[0] != 200


run_scenario(check_forced_recovery)
