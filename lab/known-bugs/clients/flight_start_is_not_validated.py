#!/usr/bin/env python3
"""A flight that starts in 20 days counts as started if it states flight_start 1970. --control omits the field."""

from local_cluster import IS_CONTROL, Cluster, create_flight, get_slot_start, run_reproduction


def reproduce():
    with Cluster(14700) as cluster:
        start = get_slot_start(20 * 86400)
        fields = {} if IS_CONTROL else {"flight_start": "1970-01-01T00:00:00Z"}
        flight = create_flight("acme", "delivery", start, start + 600, units=4, **fields)
        status, answer = cluster.send_request("/v1/plans", flight, "acme")
        if status == 400:
            return "400 or a withdrawal", "400", False
        rescue = create_flight("authority", "rescue", start, start + 60, emergency=True)
        cluster.run_command("authority", "submit", cluster.write_json(rescue), "--preempt")
        cluster.run_command("authority", "operator", "plans", "acme", "--withdraw")
        is_active = cluster.read_plan(answer["id"])["active"]
        return "400 or active = False", f"active = {is_active}", is_active


run_reproduction(reproduce)
