#!/usr/bin/env python3
"""After a forced recovery, a node with a new directory copies the log of a disk that turns up, and exits at each start.

Trigger: nodes 3 (empty) and 4 (superseded) start while the voters are paused. With --control the voters run.
"""

import signal
import time

from local_cluster import run_scenario
from recovery_cluster import RecoveryCluster, create_full_flight

VOTERS = [0, 1, 2]


def check_empty_node(is_control):
    with RecoveryCluster(region_count=5) as cluster:
        cluster.submit_plan(create_full_flight("first", 0))
        cluster.stop_nodes([0])
        lost = cluster.submit_plan(create_full_flight("lost", 1), node=4)
        time.sleep(12)
        cluster.stop_nodes([4], signal.SIGTERM)
        cluster.stop_nodes([1, 2, 3])
        cluster.erase_data([1, 2, 3])
        cluster.force_recovery([0], [1, 2])
        rival = cluster.submit_plan(create_full_flight("rival", 1))
        cluster.signal_nodes([] if is_control else VOTERS, signal.SIGSTOP)
        cluster.start_nodes([3, 4], False)
        time.sleep(20)
        cluster.signal_nodes(VOTERS, signal.SIGCONT)
        observations = []
        deadline = time.monotonic() + 30
        while time.monotonic() < deadline:
            if cluster.processes[3].poll() is not None:
                print("node 3 exits:", cluster.read_log(3).splitlines()[-1][:140])
                cluster.start_nodes([3], False)
            observation = [cluster.read_status(verdict, 3) for verdict in (lost, rival)]
            if observation not in observations[-1:]:
                observations.append(observation)
            time.sleep(0.02)
        for index in range(5):
            print(
                index, cluster.poll_path(index, 0.1), [cluster.read_status(verdict, index) for verdict in (lost, rival)]
            )
        has_bug = observations[-1] != [404, "admitted"] or any(pair[0] == "admitted" for pair in observations)
        return "node 3 answers [404, 'admitted'] for the lost plan and its rival", observations, has_bug


run_scenario(check_empty_node)
