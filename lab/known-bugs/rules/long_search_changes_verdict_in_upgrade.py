#!/usr/bin/env python3
"""A3, J14: a verdict for which 0.1.0 searched long becomes a quarantine if the upgraded node replays the plan.

Needs SKYWAY_OLD. --control waits for a checkpoint before the stop.
"""

import os
import random
import time

from local_cluster import LAUNCHER, LocalCluster, format_time, run_scenario

NAMES = [f"c{index}" for index in range(40)]
SET_COUNT = int(os.environ.get("SET_COUNT", "14"))


def create_formula(seed, start_seconds):
    generator = random.Random(seed)
    constraints = []
    for _ in range(SET_COUNT):
        fields = {
            "corridors": generator.sample(NAMES, 20),
            "at_least": 10,
            "start": format_time(start_seconds),
            "end": format_time(start_seconds + 60),
        }
        constraints += [fields | {"type": "corridor_closure"}, fields | {"type": "corridor_access"}]
    return {"operator": "city", "reference": f"formula {seed}", "constraints": constraints}


def upgrade_node(is_control):
    airspace = {
        "max_linked_corridors": 40,
        "corridor_networks": [{"name": "n", "corridors": [{"name": name, "cells": []} for name in NAMES]}],
    }
    with LocalCluster(airspace, region_count=1, launcher=os.environ["SKYWAY_OLD"]) as cluster:
        plan = create_formula(int(os.environ.get("SEED", "6")), int(time.time()) // 60 * 60 + 3600)
        old_status = cluster.submit_plan(plan, None)["status"]
        time.sleep(12 if is_control else 0)
        cluster.stop_nodes()
        cluster.launcher = LAUNCHER
        cluster.start_nodes()
        new_status = cluster.submit_plan(plan, None)["status"]
    return old_status, new_status, old_status != new_status


run_scenario(upgrade_node)
