"""close-area --withdraw lifts the freeze of a plan that also reserves airspace, and lists it as "also frozen".

--control files the freeze and the flight as two plans.
"""

from local_cluster import (
    CELL,
    IS_CONTROL,
    Cluster,
    create_flight,
    derive_cell,
    format_time,
    get_slot_start,
    require,
    run_reproduction,
)


def reproduce():
    with Cluster(12100, region_count=1) as cluster:
        start, outside_cell = get_slot_start(3600), derive_cell(d7=5)
        freeze = {"type": "freeze", "cells": [CELL, outside_cell], "start": format_time(get_slot_start())}
        flight = create_flight("city", "police", start, start + 60)
        if IS_CONTROL:
            cluster.submit_plan(flight)
            freeze_id = cluster.submit_plan({"operator": "city", "reference": "cordon", "constraints": [freeze]})
        else:
            freeze_id = cluster.submit_plan(flight | {"constraints": [freeze]})
        cluster.submit_plan(create_flight("acme", "before", start, start + 60, [outside_cell]), "excluded")
        result = cluster.run_command("authority", "close-area", "--cells", CELL, "--end", "+2h", "--withdraw")
        require("are frozen" in result.stdout, f"close-area failed: {result}")
        is_listed = any("also frozen" in line and freeze_id in line for line in result.stdout.splitlines())
        probe = create_flight("acme", "after", start, start + 60, [outside_cell])
        _, verdict = cluster.send_request("/v1/plans", probe, "acme")
        _, clearance = cluster.send_request(f"/v1/plans/{verdict['id']}/clearance", operator="acme")
        return (
            "the city's freeze stays in force outside the closed area, so a flight there is excluded",
            f"listed as also frozen: {is_listed}; flight: {verdict['status']}; cleared: {clearance.get('cleared')}",
            verdict["status"] == "admitted",
        )


run_reproduction(reproduce)
