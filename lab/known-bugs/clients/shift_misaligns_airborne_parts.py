#!/usr/bin/env python3
"""Successive `amend --shift-s` commands move the parts of an airborne flight by different totals, with exit code 0.

Promise: docs/flights.md#in-the-air. The harness is that of lab/known-bugs/clients.
Default: part 1 ends in 5 minutes; shifts of -600 and 600. Control: part 1 ends in 15 minutes.
--delays: part 1 ended a minute ago; shifts of 60, 240 and 300. Control: the last is 360.
--release: part 2 has started; a release of 600 s and two shifts of 600. Control: the release is 660 s.
"""

import sys
import time
from datetime import datetime

from local_cluster import IS_CONTROL, Cluster, format_time, get_slot_start, require, run_reproduction
from split_flight_setup import import_survey


def get_end_seconds(plan):
    return max(int(datetime.fromisoformat(e["end"].replace("Z", "+00:00")).timestamp()) for e in plan["reservations"])


def reproduce():
    with Cluster(10100, region_count=1, is_secure=False) as cluster:

        def read_current_id(part_id):
            return cluster.read_plan(part_id).get("current", part_id)

        def read_ends():
            return [get_end_seconds(cluster.read_plan(read_current_id(part_id))["plan"]) for part_id in part_ids]

        def amend_last_part(option):
            result = cluster.run_command("acme", "amend", read_current_id(part_ids[-1]), option)
            require(result.exit_code == 0, f"amend {option} exited with {result.exit_code}")

        if "--delays" in sys.argv:
            remaining_seconds, shifts = 60, [60, 240, 360 if IS_CONTROL else 300]
        elif "--release" in sys.argv:
            remaining_seconds, shifts = 60, [600, 600]
        else:
            remaining_seconds, shifts = 900 if IS_CONTROL else 300, [-600, 600]
        start = get_slot_start()
        part_seconds = get_end_seconds(import_survey(cluster, "acme", start, 45, radius_m=1800)[0]) - start
        first_end = get_slot_start(10) + remaining_seconds
        parts = import_survey(cluster, "acme", first_end - part_seconds, 45, radius_m=1800)
        require(len(parts) == 2, f"the flight has {len(parts)} parts, expected 2")
        part_ids = [cluster.submit_plan(part) for part in parts]
        if "--delays" in sys.argv:
            time.sleep(first_end + 61 - time.time())
        elif "--release" in sys.argv:
            time.sleep(max(0, first_end - 59 - time.time()))
            amend_last_part("--release-after=" + format_time(read_ends()[-1] - (660 if IS_CONTROL else 600)))
        initial_ends = read_ends()
        for shift_seconds in shifts:
            amend_last_part(f"--shift-s={shift_seconds}")
        totals = [end - initial_end for end, initial_end in zip(read_ends(), initial_ends)]
        _, clearance = cluster.send_request(f"/v1/plans/{read_current_id(part_ids[0])}/clearance")
        actual = f"the parts moved by {totals} s, cleared: {clearance.get('cleared')}"
        return f"each part moves by {sum(shifts)} s", actual, set(totals) != {sum(shifts)}


run_reproduction(reproduce)
