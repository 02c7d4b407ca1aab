#!/usr/bin/env python3
"""J8: `skyway backup` fails with its default timeout once the history has a few thousand consecutive plans of 10,000 cells.

Trigger: 4,000 plans of 10,000 cells (PLAN_COUNT). --control gives them 100 cells. COMMAND_HEAP_MIB is the command's heap.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import product

from maintenance_harness import IS_CONTROL, Cluster, create_flight, derive_cell, format_time, run_script


def check_backup():
    with Cluster(14400, region_count=1) as cluster:
        cluster.compiler_options = ""
        cluster.heap_mib = 4096
        cluster.command_heap_mib = int(os.environ.get("COMMAND_HEAP_MIB", 4096))
        cluster.initialize_cluster()
        cluster.start_nodes()
        cells = [derive_cell(d5=d5, d6=d6, d7=d7, d8=d8, d9=d9) for d5, d6, d7, d8, d9 in product(range(7), repeat=5)]
        cells = cells[: 100 if IS_CONTROL else 10_000]
        start_seconds = cluster.get_time() // 60 * 60 + 7200
        freeze = {
            "type": "freeze",
            "cells": cells[:1],
            "start": format_time(start_seconds),
            "end": format_time(start_seconds + 60),
        }
        cluster.submit_plan({"operator": "authority", "reference": "freeze", "constraints": [freeze]}, "admitted")
        with ThreadPoolExecutor(6) as executor:
            list(
                executor.map(
                    lambda index: cluster.submit_plan(
                        create_flight(f"survey-{index}", cells, start_seconds, operator=f"operator-{index % 300}")
                    ),
                    range(int(os.environ.get("PLAN_COUNT", 4000))),
                )
            )
        results = []
        for index, options in enumerate(([], ["--timeout-s", 90])):
            start_time = time.monotonic()
            exit_code, output = cluster.run_on_cluster(
                "backup", "--output", cluster.directory / f"backup-{index}", *options, must_succeed=False
            )
            results.append((exit_code, output[:400], f"{time.monotonic() - start_time:.0f} s"))
        print("the node's health status is", cluster.send_request("/v1/health")[0])
        return "both backups exit with 0", results, results[0][0] != 0


run_script(check_backup)
