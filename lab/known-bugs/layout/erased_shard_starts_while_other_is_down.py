#!/usr/bin/env python3
"""A shard whose disks are all erased makes a first start while the other shard is paused. With --control that runs."""

import signal

from layout_cluster import IS_CONTROL, Cluster, run_reproduction, wait_until


def run_scenario():
    with Cluster("a", shard_count=2) as cluster:
        cluster.start_cluster()
        file = cluster.directory / "data-a-0" / "started-shards"
        wait_until(lambda: file.exists() and file.read_bytes() == b"\x03", 60, "a-0 knows of both shards")
        cluster.stop_nodes("a-1")
        cluster.erase_disk("a-1")
        if not IS_CONTROL:
            cluster.signal_nodes(signal.SIGSTOP, "a-0")
        cluster.start_nodes("a-1")
        is_voting = bool(wait_until(lambda: cluster.send_request("a-1", "/v1/recovery")[1].get("voting"), 40))
        return "a-1 waits", f"voting: {is_voting}", is_voting


run_reproduction(run_scenario)
