#!/usr/bin/env python3
"""After a restore on a machine whose clock is 2 minutes behind, a lost plan's session is accepted.

Control: that clock is right. Needs faketime. Running time: about 25 s.
"""

import subprocess

from local_cluster import (
    IS_CONTROL,
    LAUNCHER,
    Cluster,
    create_clock_prefix,
    create_flight,
    get_slot_start,
    require,
    run_reproduction,
)

NODE = "region0-0"


def reproduce():
    with Cluster(14000, region_count=1, is_secure=False) as cluster:
        backup, restored, data_root = (cluster.directory / name for name in ("backup", "restored", "restored-data"))
        require(cluster.run_command("authority", "backup", "--output", backup).exit_code == 0, "the backup failed")
        start = get_slot_start(1800)
        session = cluster.send_request("/v1/plans", create_flight("acme", "lost", start, start + 60))[1]["session"]
        cluster.kill_process(NODE)
        clock = create_clock_prefix(0 if IS_CONTROL else -120)
        inputs = ["--backup", backup, "--cluster", cluster.cluster_directory]
        outputs = ["--output", restored, "--output-data-root", data_root]
        environment = cluster.create_environment() | {"FAKETIME_FORCE_MONOTONIC_FIX": "0"}
        subprocess.run([*clock, LAUNCHER, "restore", *inputs, *outputs], env=environment, check=True)
        cluster.start_process(NODE, ["node", "--cluster", restored, "--name", NODE, "--data", data_root / NODE], "1g")
        cluster.wait_until_healthy()
        status, answer = cluster.send_request("/v1/state", session=session)
        return "503 history_lost", f"{status} {answer}", status == 200


run_reproduction(reproduce)
