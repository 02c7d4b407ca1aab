#!/usr/bin/env python3
"""Part 1 of an extended split flight is cleared although its new part 2 is frozen. --control omits the shorter flight."""

from local_cluster import IS_CONTROL, Cluster, format_time, get_slot_start, require, run_reproduction
from split_flight_setup import import_survey


def book_survey(cluster, start, minute_count):
    file = cluster.write_json(import_survey(cluster, "acme", start, minute_count))
    booking = cluster.run_command("acme", "submit", file, "--json")
    require(booking.exit_code == 0, "the flight is not booked")
    return [answer["id"] for answer in booking.parse_objects()]


def reproduce():
    with Cluster(15400) as cluster:
        start = get_slot_start(600)
        shorter_ids = [] if IS_CONTROL else book_survey(cluster, start, 85)
        first_id, _ = book_survey(cluster, start, 100)
        if shorter_ids:
            cluster.run_command("acme", "cancel", shorter_ids[1])
        times = ["--start", format_time(start + 82 * 60), "--end", format_time(start + 120 * 60)]
        cluster.run_command(
            "authority", "close-area", "--at", "32.6,-96.6", "--radius-m", 300, *times, "--reason", "fire"
        )
        answer = cluster.send_request(f"/v1/plans/{first_id}/clearance", operator="acme")[1]
        return "cleared = False", f"cleared = {answer['cleared']}", answer["cleared"]


run_reproduction(reproduce)
