#!/usr/bin/env python3
"""A token with only scope plans cancels its operator's freeze, and then books the closed airspace.

Promise: K3. Scope plans allows filing and replacing own flights; replacing own constraints needs scope constraints.
Trigger: one operator has a token of each scope. With --overstay, the constraints token cancels a declared overstay of a
flight instead. The control has the constraints token cancel a flight, which is refused.
Running time: about 20 s.
"""

import sys


from secure_cluster import (
    IS_CONTROL,
    Cluster,
    create_cell,
    create_reservation,
    format_time,
    get_slot_start,
    run_reproduction,
)


def check_promise():
    with Cluster(17120, region_count=1) as cluster:
        plans_token = cluster.issue_token("city", "plans")
        constraints_token = cluster.issue_token("city", "constraints")
        start = get_slot_start()
        cells = [create_cell(0)]
        flight = {"operator": "city", "reference": "flight"}
        flight["reservations"] = [create_reservation(cells, [1], start, start + 600)]
        freeze = {"operator": "city", "reference": "stadium"}
        freeze["constraints"] = [
            {"type": "freeze", "cells": cells, "start": format_time(start), "end": format_time(start + 600)}
        ]
        if IS_CONTROL:
            target, token = cluster.admit_plan(plans_token, flight), constraints_token
        elif "--overstay" in sys.argv:
            overstay = freeze | {"contingency_for": cluster.admit_plan(plans_token, flight)["id"]}
            target, token = cluster.admit_plan(plans_token, overstay), constraints_token
        else:
            assert cluster.send_request(plans_token, "POST", "/v1/plans", freeze)[0] == 403
            target, token = cluster.admit_plan(constraints_token, freeze), plans_token

        def file_flight(reference):
            return cluster.send_request(plans_token, "POST", "/v1/plans", flight | {"reference": reference})[1][
                "status"
            ]

        status_before = file_flight("before")
        cancellation = {"operator": "city", "reference": "cancellation", "replaces": [target["id"]]}
        status, answer, _ = cluster.send_request(token, "POST", "/v1/plans", cancellation)
        return (
            status != 403,
            "403 for the cancellation",
            f"{status} {answer.get('status') or answer}; a flight there is {status_before} before it, "
            f"and {file_flight('after')} after it",
        )


run_reproduction(check_promise)
