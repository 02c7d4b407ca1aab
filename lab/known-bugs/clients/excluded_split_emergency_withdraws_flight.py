#!/usr/bin/env python3
"""`submit --preempt` withdraws a flight for a split emergency that is not admitted.

Promise: G14 (flights are replaced only if the emergency is admitted), G13 (all or nothing).
Trigger: both parts preempt a flight.
Another emergency takes a cell of part 2 between the command's dry runs and its first submission.
Control: the other emergency is filed before the command starts.
Running time: about 15 s.
"""

import json

from local_cluster import IS_CONTROL, ApiProxy, Cluster, get_slot_start, require, run_reproduction
from split_flight_setup import import_survey


def create_overlapping_flight(operator, reservation, **fields):
    reservations = [reservation | {"cells": reservation["cells"][-1:]}]
    return {"operator": operator, "reference": f"flight of {operator}", "reservations": reservations} | fields


def reproduce():
    with Cluster(11100, airspace={"default_capacity": 1}, region_count=1, is_secure=False) as cluster:
        parts = [part | {"emergency": True} for part in import_survey(cluster, "rescue", get_slot_start(3600), 100)]
        require(len(parts) == 2, f"import printed {len(parts)} plans, expected 2")
        file = cluster.directory / "emergency.jsonl"
        file.write_text("\n".join(map(json.dumps, parts)))
        flight_id = cluster.submit_plan(create_overlapping_flight("acme", parts[0]["reservations"][0]))
        cluster.submit_plan(create_overlapping_flight("bolt", parts[1]["reservations"][0]))
        unsent_plans = [create_overlapping_flight("police", parts[1]["reservations"][-1], emergency=True)]

        def submit_other_emergency(target, body):
            if body and target.split("?")[0] == "/v1/plans" and unsent_plans:
                cluster.submit_plan(unsent_plans.pop())

        if IS_CONTROL:
            cluster.submit_plan(unsent_plans.pop())
        proxy = ApiProxy(cluster)
        proxy.before_request = submit_other_emergency
        result = cluster.run_command("rescue", "submit", "--preempt", file, endpoint=proxy.endpoint)
        require(result.exit_code == 3 and not unsent_plans, f"submit exited with {result.exit_code}, expected 3")
        is_active = cluster.read_plan(flight_id)["active"]
        is_reported = flight_id in result.stdout + result.stderr
        return (
            "the emergency is not admitted, so the flight of acme stays active",
            f"active: {is_active}; named in the command's output: {is_reported}",
            not is_active,
        )


run_reproduction(reproduce)
