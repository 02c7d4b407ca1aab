#!/usr/bin/env python3
"""J7: after `layout abort`, a node that the change added exits with 0 but keeps its copy of all plans.

--control runs $SKYWAY_BASE. The harness is that of lab/known-bugs/backup.
"""

import os
import signal
import time

from maintenance_harness import IS_CONTROL, SKYWAY, Cluster, create_flight, derive_cell, require, run_script

REFERENCE = "flight-that-the-new-node-copies"


def list_copies(directory):
    return [
        str(file.relative_to(directory))
        for file in directory.rglob("plans.blocks")
        if REFERENCE.encode() in file.read_bytes()
    ]


def check_abort():
    with Cluster(14600, region_count=1, launcher=os.environ["SKYWAY_BASE"] if IS_CONTROL else SKYWAY) as cluster:
        cluster.initialize_cluster()
        cluster.start_nodes()
        cluster.submit_plan(create_flight(REFERENCE, [derive_cell()], cluster.get_time() + 600), "admitted")
        topology_file = cluster.write_json("next.json", cluster.create_topology(2, 1))
        process = cluster.start_command(
            "layout", "change", "--topology", topology_file, "--cluster", cluster.cluster_directory
        )
        try:
            for line in process.stdout:
                if "copy the cluster directory" in line and "r1-0" not in cluster.processes:
                    cluster.start_nodes(["r1-0"], waits=False)
                if "starting the new groups" in line:
                    break
        finally:
            process.send_signal(signal.SIGKILL)
            process.wait()
        directory, deadline = cluster.data_root / "r1-0", time.monotonic() + 60
        while not list_copies(directory):
            require(time.monotonic() < deadline, "r1-0 has not copied the plan within 60 s")
            time.sleep(0.5)
        print(cluster.run_on_cluster("layout", "abort")[1])
        exit_code = cluster.processes["r1-0"].wait(60)
        copies = list_copies(directory)
        return "r1-0 deletes its copy", f"r1-0 exited with {exit_code}; copies: {copies}", bool(copies)


run_script(check_abort)
