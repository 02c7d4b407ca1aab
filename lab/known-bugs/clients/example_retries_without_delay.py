#!/usr/bin/env python3
"""examples/file-flight.mjs spends its 12 attempts on a connection fault of 2 s, and reports a booked flight as failed.

Promise: docs/client.md (the example shows the retry rules), G1 (no answer leaves the outcome unknown).
Control: only the first answer is lost. Needs node.
"""

import os
import subprocess
import time
from pathlib import Path

from local_cluster import IS_CONTROL, LAUNCHER, ApiProxy, Cluster, run_reproduction


def reproduce_bug():
    with Cluster(24490, region_count=1, is_secure=False) as cluster:
        proxy, answer_times = ApiProxy(cluster), []

        def drops_answer(target, body):
            answer_times.append(time.monotonic())
            return answer_times[-1] - answer_times[0] <= (0 if IS_CONTROL else 2)

        proxy.drops_answer = drops_answer
        example = Path(LAUNCHER).parents[1] / "examples/file-flight.mjs"
        result = subprocess.run(["node", example], env=os.environ | {"SKYWAY_ENDPOINT": proxy.endpoint}, timeout=120)
        plans = cluster.send_request("/v1/plans?consistency=latest")[1]["plans"]
        actual = f"exit code {result.returncode}, the flight's active is {plans[0]['active']}"
        return "exit code 0", actual, result.returncode != 0


run_reproduction(reproduce_bug)
