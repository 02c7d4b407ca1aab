#!/usr/bin/env python3
"""A forced recovery resumes from the only disk that is left, although it missed the end of a layout change.

The survivor a-0 stops before the change, stops in its handover, or is removed by it. In the other cases it misses
two changes, b-0 survives too, or the change removes another node. --case=NAME selects a case.
"""

import signal
import sys

from layout_cluster import Cluster, create_flight, get_future_slot_start, require_success, run_reproduction, wait_until

START_SECONDS = get_future_slot_start()


def start_forced_survivor(cluster):
    cluster.node_options = ["--force-recovery"]
    cluster.start_nodes("a-0")
    cluster.node_options = []


def excludes_rival(cluster, name, reference):
    plan = create_flight(reference, START_SECONDS, units=4)
    return wait_until(lambda: cluster.send_request(name, "/v1/plans", plan)[1].get("status") == "excluded", 90, None, 1)


def check_missed_change(cluster):
    """The survivor waits for every node. A lost disk that turns up later keeps its plans."""
    cluster.stop_nodes("a-0", signal_number=signal.SIGTERM)
    cluster.run_checked_command("layout", "change", "--partitions=2")
    cluster.stop_nodes("b-0", "c-0")
    cluster.erase_disk("b-0")
    data_directory = cluster.directory / "data-c-0"
    lost_disk = data_directory.rename(cluster.directory / "lost-disk")
    start_forced_survivor(cluster)
    cluster.start_nodes("b-0")

    def read_generation():
        return cluster.read_progress("a-0").get("layouts", {}).get("generation")

    wait_until(lambda: read_generation() == 1, 90, "a-0 has learned the layout")
    if wait_until(lambda: read_generation() == 0, 5):
        return False
    cluster.start_nodes("c-0")
    if not excludes_rival(cluster, "c-0", "rival"):
        return False
    cluster.wait_until_healthy("a-0", "b-0")
    cluster.stop_nodes("c-0")
    cluster.erase_disk("c-0")
    lost_disk.rename(data_directory)
    cluster.start_nodes("c-0")
    wait_until(lambda: any(data_directory.glob("superseded-*")), 90, "c-0 has learned of the rollback")
    cluster.run_checked_command("layout", "change", "--partitions=1")
    return excludes_rival(cluster, "c-0", "later rival") and any(data_directory.glob("superseded-*/state/log"))


def check_missed_deletion(cluster):
    command = cluster.start_command("layout", "change", "--partitions=2")
    wait_until(lambda: cluster.read_progress("a-0").get("handover_admitted"), 90, "a-0 has the handover", 0.01)
    cluster.stop_nodes("a-0")
    require_success(command)
    return recovers_after_erasure(cluster, "b-0", "c-0")


def check_removal(cluster):
    """The survivor is drained, and learns of its removal only from erased nodes."""
    command = cluster.start_layout_change("bc")
    wait_until(lambda: "closing the API" in cluster.read_log("a-0"), 90, "a-0 is drained", 0.01)
    wait_until(lambda: cluster.send_request("a-0", "/v1/live")[0] is None, 90, "a-0 has closed its API", 0.01)
    cluster.signal_nodes(signal.SIGSTOP, "a-0")
    require_success(command)
    restart_with_empty_disks(cluster, "b-0", "c-0")
    cluster.signal_nodes(signal.SIGCONT, "a-0")
    cluster.processes["a-0"].wait(90)
    if not (cluster.directory / "data-a-0/state").exists():
        return False
    start_forced_survivor(cluster)
    return excludes_rival(cluster, "a-0", "rival")


def check_two_changes(cluster):
    cluster.stop_nodes("a-0", signal_number=signal.SIGTERM)
    for partition_count in (2, 1):
        cluster.run_checked_command("layout", "change", f"--partitions={partition_count}")
    return recovers_after_erasure(cluster, "b-0", "c-0")


def check_two_survivors(cluster):
    cluster.stop_nodes("a-0", "b-0", signal_number=signal.SIGTERM)
    cluster.run_checked_command("layout", "change", "--partitions=2")
    restart_with_empty_disks(cluster, "c-0", "d-0", "e-0")
    cluster.node_options = ["--force-recovery"]
    cluster.start_nodes("a-0", "b-0")
    return excludes_rival(cluster, "a-0", "rival")


def check_other_removal(cluster):
    cluster.stop_nodes("a-0", signal_number=signal.SIGTERM)
    cluster.change_layout("abcd")
    cluster.processes["e-0"].wait(90)
    return recovers_after_erasure(cluster, "b-0", "c-0", "d-0")


def recovers_after_erasure(cluster, *names):
    restart_with_empty_disks(cluster, *names)
    start_forced_survivor(cluster)
    return excludes_rival(cluster, "a-0", "rival")


def restart_with_empty_disks(cluster, *names):
    cluster.stop_nodes(*names)
    for name in names:
        cluster.erase_disk(name)
    cluster.start_nodes(*names)
    wait_until(lambda: all(cluster.send_request(name, "/v1/live")[0] for name in names), 90, f"{names} answer")


def run_scenario():
    cases = {
        "missed-change": ("abc", check_missed_change),
        "missed-deletion": ("abc", check_missed_deletion),
        "removal": ("abc", check_removal),
        "two-changes": ("abc", check_two_changes),
        "two-survivors": ("abcde", check_two_survivors),
        "other-removal": ("abcde", check_other_removal),
    }
    results = {}
    for name in [name for name in cases if f"--case={name}" in sys.argv] or cases:
        regions, check_case = cases[name]
        with Cluster(regions) as cluster:
            cluster.start_cluster()
            cluster.submit_admitted_plan("a-0", create_flight("first", START_SECONDS, units=4))
            results[name] = bool(check_case(cluster))
    return "each cluster serves the survivor's plans", results, not all(results.values())


run_reproduction(run_scenario)
