#!/usr/bin/env python3
"""The hyperedge of a quarantined amendment names the plan that it replaces, and a slot in which nothing is over the limit.

Promise: L4 (a plan's order has the hyperedge of its quarantine, valid and minimal), with B5.
Trigger: the amendment links corridors 11 to 23 in slots 0 and 1. Its target links 0 to 11 and 24 in slot 0; another plan
links 23 to 35 in slot 1, which alone causes the quarantine. --control cancels the target before, and names no target.
Running time: about 10 s.
"""

import time

from local_cluster import LocalCluster, derive_cell, format_time, run_scenario

CORRIDORS = [{"name": f"c{index}", "cells": [derive_cell(d8=index // 7, d9=index % 7)]} for index in range(36)]


def read_hyperedge(is_control):
    start_seconds = time.time() // 60 * 60 + 1800

    def create_choice(reference, indexes, start_slot, end_slot):
        constraint = {
            "type": "corridor_closure",
            "corridors": [f"c{index}" for index in indexes],
            "at_least": 1,
            "start": format_time(start_seconds + 60 * start_slot),
            "end": format_time(start_seconds + 60 * end_slot),
        }
        return {"operator": "city", "reference": reference, "constraints": [constraint]}

    with LocalCluster({"corridor_networks": [{"name": "dallas", "corridors": CORRIDORS}]}) as cluster:
        target_id = cluster.submit_plan(create_choice("target", [*range(12), 24], 0, 1))["id"]
        other_id = cluster.submit_plan(create_choice("other", range(23, 36), 1, 2))["id"]
        amendment = create_choice("amendment", range(11, 24), 0, 2)
        if is_control:
            cluster.submit_plan({"operator": "city", "reference": "cancellation", "replaces": [target_id]})
        else:
            amendment["replaces"] = [target_id]
        hyperedge = cluster.read_plan(cluster.submit_plan(amendment, "quarantined")["id"], "/order")["order"][
            "hyperedge"
        ]
    name_by_id = {target_id: "target", other_id: "other"}
    expected = (["other"], format_time(start_seconds + 60))
    actual = ([name_by_id[plan_id] for plan_id in hyperedge["core"]], hyperedge["slot_start"])
    return expected, actual, actual != expected


run_scenario(read_hyperedge)
