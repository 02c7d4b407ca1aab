#!/usr/bin/env python3
"""Part 1 of a split flight that is rerouted with imported parts is cleared although part 2 is frozen.
--control books the new route without `replaces`."""

from local_cluster import IS_CONTROL, Cluster, format_time, get_slot_start, require, run_reproduction
from split_flight_setup import import_survey


def book_parts(cluster, parts):
    booking = cluster.run_command("acme", "submit", cluster.write_json(parts), "--json")
    require(booking.exit_code == 0, "the flight is not booked")
    return [answer["id"] for answer in booking.parse_objects()]


def reproduce():
    with Cluster(10100, region_count=1) as cluster:
        start = get_slot_start(600)
        parts = import_survey(cluster, "acme", start, 100, latitude=32.7)
        if not IS_CONTROL:
            old_ids = book_parts(cluster, import_survey(cluster, "acme", start, 100))
            parts = [part | {"replaces": [old_id]} for part, old_id in zip(parts, old_ids, strict=True)]
        part_ids = book_parts(cluster, parts)
        times = ["--start", format_time(start + 95 * 60), "--end", format_time(start + 120 * 60)]
        cluster.run_command(
            "authority", "close-area", "--at", "32.7,-96.6", "--radius-m", 300, *times, "--reason", "fire"
        )
        print("flight_parts of part 1:", cluster.read_plan(part_ids[0])["plan"].get("flight_parts"))
        actual = [
            cluster.send_request(f"/v1/plans/{part_id}/clearance", operator="acme")[1]["cleared"]
            for part_id in part_ids
        ]
        return "cleared = [False, False]", f"cleared = {actual}", any(actual)


run_reproduction(reproduce)
