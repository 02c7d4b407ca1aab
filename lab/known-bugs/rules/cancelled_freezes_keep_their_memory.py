#!/usr/bin/env python3
"""D18: after freezes have filled the index and are cancelled, flights get 429 far below its limit.

--control files no freezes.
"""

import itertools
import re
import time

from heap_checks import describe_index, list_tile_cells
from local_cluster import LocalCluster, create_reservation, format_time, run_scenario


def measure_used_fraction(cluster):
    used_mib, limit_mib = map(int, re.search(r"(\d+) used, limit (\d+)", describe_index(cluster)).groups())
    return used_mib / limit_mib


def is_refused(cluster, plan):
    for _ in range(3):
        if cluster.send_request("POST", "/v1/plans", plan)[0] != 429:
            return False
        time.sleep(1)
    return True


def fill_index(is_control):
    start_seconds = (int(time.time()) // 960 + 2) * 960
    cells = list_tile_cells(1000)
    with LocalCluster(region_count=1, heap_mib=640) as cluster:
        freezes = []
        while not is_control and (len(freezes) % 20 or measure_used_fraction(cluster) < 0.9):
            window = {"start": format_time(start_seconds - 120), "end": format_time(start_seconds - 60)}
            freeze = {"operator": f"city{len(freezes)}", "reference": "freeze"}
            freezes.append(
                (
                    freeze,
                    cluster.submit_plan(
                        freeze | {"constraints": [{"type": "freeze", "cells": cells} | window]}, "admitted"
                    )["id"],
                )
            )
        for freeze, freeze_id in freezes:
            cluster.submit_plan(freeze | {"replaces": [freeze_id]}, "admitted")
        time.sleep(8)
        for index in itertools.count():
            # Sixteen flights share each bucket, whose run is then longer than a freeze's record.
            begin = start_seconds + 60 * index
            reservations = [create_reservation(cells, begin, begin + 60)]
            if is_refused(cluster, {"operator": f"acme{index}", "reference": "survey", "reservations": reservations}):
                break
        return "429 only above 80% of the limit", describe_index(cluster), measure_used_fraction(cluster) < 0.8


run_scenario(fill_index)
