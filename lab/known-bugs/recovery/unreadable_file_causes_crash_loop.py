#!/usr/bin/env python3
"""A file that the disk cannot read (EIO, as for a bad sector) is not set aside, so the node exits at every start.

Promise: D7, D6. On damage other than a torn frame, a node moves `state` to `corrupt-N` and recovers from its peers.
Trigger: reads of one node's plans.blocks (or of --file=GLOB below `state`) fail with EIO. All other files work.
Control: the same file is readable, but zeroed. Needs gcc.
Running time: about 30 s.
"""

import signal

from disk_faults import DiskFaults
from harness import IS_CONTROL, TestCluster, create_flight, get_option, run_reproduction

MAX_START_COUNT = 4


async def run_scenario(directory):
    async with TestCluster(directory, 3, 12400, init_options=["--partitions=1"]) as cluster:
        node = cluster.names[0]
        data_directory = cluster.get_data_directory(node)
        await cluster.require_healthy()
        await cluster.submit_until_decided(node, create_flight("first", 0))
        await cluster.stop_nodes([node], signal.SIGTERM)
        path = min((data_directory / "state").glob(get_option("file", "store/plans.blocks")))
        faults = DiskFaults(cluster, node)
        if IS_CONTROL:
            path.write_bytes(bytes(path.stat().st_size))
        else:
            faults.fail_reads(path)
        exit_count = 0
        for _ in range(MAX_START_COUNT):
            cluster.start_nodes([node])
            if await cluster.wait_for_first_health_answer(node):
                await cluster.require_healthy([node])
                break
            exit_count += 1
            print((directory / f"{node}.log").read_text().splitlines()[-1])
        return (
            exit_count == MAX_START_COUNT,
            "the node moves its state to corrupt-1 and serves",
            f"{exit_count} starts exited; set aside: {[path.name for path in data_directory.glob('corrupt-*')]}",
        )


if __name__ == "__main__":
    run_reproduction(run_scenario)
