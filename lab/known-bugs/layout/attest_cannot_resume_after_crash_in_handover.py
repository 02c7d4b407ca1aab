#!/usr/bin/env python3
"""If all nodes crash in a handover while a minority is down, `cluster attest` cannot resume the cluster.

Promises: D10 (a majority with intact disks resumes with `cluster attest`), D1, J7.

Trigger: c-0 is down, and a change replaces it by d-0. All nodes are killed about a second after the handover, once a-0
has checkpointed the handover, but before any new store has synced the switch. All nodes of the new layout restart
with intact disks. With --control, they are killed 3 s later, after that sync.

Running time: about 80 s.
"""

import signal
import time


from layout_cluster import IS_CONTROL, Cluster, create_flight, get_future_slot_start, run_reproduction, wait_until

# The first region checkpoints its stores at each multiple of the interval, and the next a third of it later.
CHECKPOINT_INTERVAL_SECONDS = 5
RECOVERY_TIMEOUT_SECONDS = 45
NAMES = ["a-0", "b-0", "d-0"]


def run_scenario():
    with Cluster("abc", base_port=16750) as cluster:

        def has_successor_state(name, condition):
            successor = cluster.read_progress(name).get("successor")
            return successor and condition(successor)

        cluster.start_cluster()
        cluster.submit_admitted_plan("a-0", create_flight("before", get_future_slot_start()))
        cluster.stop_nodes("c-0")
        command = cluster.start_layout_change("abd")

        # Pausing the command only selects the instant of the handover.
        def is_voting():
            return has_successor_state("a-0", lambda state: state["recovery"]["voting"])

        wait_until(is_voting, 90, "the new group has started", 0.005)
        command.send_signal(signal.SIGSTOP)
        for name in NAMES:
            wait_until(lambda: has_successor_state(name, lambda state: state["stage"] == "following"), 60, "ready")
        checkpoint_time = ((time.time() + 1.5) // CHECKPOINT_INTERVAL_SECONDS + 1) * CHECKPOINT_INTERVAL_SECONDS
        time.sleep(checkpoint_time - 0.95 - time.time())
        command.send_signal(signal.SIGCONT)
        wait_until(lambda: cluster.read_progress("a-0").get("handover_admitted"), 0.9, "the handover is timely", 0.01)
        time.sleep(checkpoint_time + (3.8 if IS_CONTROL else 0.8) - time.time())
        cluster.stop_nodes(*NAMES)
        command.kill()

        cluster.erase_restart_records()
        cluster.start_nodes(*NAMES)
        wait_until(lambda: all(cluster.send_request(name, "/v1/live")[0] for name in NAMES), 90, "all nodes answer")
        attest_results = []

        def attest_and_check_health():
            attest_results.append(cluster.run_command("cluster", "attest"))
            return all(map(cluster.is_healthy, NAMES))

        is_healthy = wait_until(attest_and_check_health, RECOVERY_TIMEOUT_SECONDS, interval_seconds=3)
        return (
            f"with cluster attest, all nodes are healthy within {RECOVERY_TIMEOUT_SECONDS} s",
            f"attestation {len(attest_results)}: {attest_results[-1]}; "
            f"health: {[cluster.send_request(name, '/v1/health') for name in NAMES]}",
            not is_healthy,
        )


run_reproduction(run_scenario)
