#!/usr/bin/env python3
"""While a few operators run large dry runs, a new freeze stalls every feed of the node.

Promise: C10 and C11 (the feed reports a closure, sends progress each second, and ends only at expiry, at a stop or without a
majority), and D20.
Trigger: six operators each dry-run a flight of 10,000 reservations, one at a time, and one cancels 5 flights a second. The
authority then freezes the cell of bolt's flight, without an end. The control's dry runs have 10 reservations.
Running time: about 1 minute.
"""

import json
import threading
import time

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
    with Cluster(17740, region_count=1) as cluster:
        tokens = {
            name: cluster.issue_token(name) for name in ["bolt", "acme", *(f"survey-{index}" for index in range(6))]
        }
        authority_token = cluster.issue_token("authority", "authority,constraints")
        start = get_slot_start() + 3600
        steps = range(10 if IS_CONTROL else 10_000)
        route = [create_reservation([create_cell(step)], [1], start + step, start + step + 1) for step in steps]
        is_finished = threading.Event()

        def file_flight(operator, reference, cell):
            plan = {"operator": operator, "reference": reference}
            return cluster.admit_plan(
                tokens[operator], plan | {"reservations": [create_reservation([cell], [1], start, start + 60)]}
            )

        def run_dry_runs(operator):
            body = json.dumps(
                {"operator": operator, "reference": "survey", "reservations": route}, separators=(",", ":")
            ).encode()
            for _ in range(500):
                cluster.send_request(tokens[operator], "POST", "/v1/plans/check", body)
                if is_finished.wait(0.1):
                    return

        def cancel_flights():
            for index in range(300):
                flight_id = file_flight("acme", f"order-{index}", create_cell(200_000))["id"]
                cluster.admit_plan(tokens["acme"], {"operator": "acme", "reference": "cancel", "replaces": [flight_id]})
                if is_finished.wait(0.2):
                    return

        file_flight("bolt", "order-1", create_cell(100_000))
        threading.Thread(target=cancel_flights, daemon=True).start()
        for index in range(6):
            threading.Thread(target=run_dry_runs, args=(f"survey-{index}",), daemon=True).start()
        time.sleep(8)
        outcomes = []
        for index in range(4):
            events = cluster.read_feed(tokens["bolt"])
            next(events), next(events)
            freeze = {"type": "freeze", "cells": [create_cell(100_000)], "start": format_time(start)}
            cluster.admit_plan(
                authority_token, {"operator": "authority", "reference": f"fire-{index}", "constraints": [freeze]}
            )
            event_time, max_gap_seconds = time.monotonic(), 0
            for _, (event_type, data) in zip(range(20), events):
                event_time, max_gap_seconds = time.monotonic(), max(max_gap_seconds, time.monotonic() - event_time)
                if event_type != "progress":
                    break
            outcomes.append((event_type, round(max_gap_seconds, 1), data.get("error", {}).get("message")))
        is_finished.set()
        time.sleep(1)
        return (
            any(event_type != "closure" or seconds > 3 for event_type, seconds, _ in outcomes),
            "a closure event for each freeze, and no gap above 3 s",
            outcomes,
        )


run_reproduction(check_promise)
