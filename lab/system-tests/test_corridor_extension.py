"""A layout change that adds cells to a corridor."""

from concurrent.futures import ThreadPoolExecutor

from cluster_harness import CELL, Cluster, Json, create_flight, create_plan, create_window, wait_until
from cluster_harness.scenarios import advance_clocks


def create_airspace(*cells: str) -> Json:
    return {"corridor_networks": [{"name": "network", "corridors": [{"name": "north", "cells": list(cells)}]}]}


def create_closure(reference: str, start: int) -> Json:
    closure = {"type": "corridor_closure", "corridors": ["north"], **create_window(start)}
    return create_plan("city", reference, constraints=[closure])


def change_airspace(cluster: Cluster, base_version: int, **fields: list[str]) -> None:
    cluster.submit_plan(create_plan("authority", "change", change={"base_version": base_version, "airspace": fields}))


def close_corridor_at_handover(cluster: Cluster, start: int) -> Json:
    """Returns the verdict of a closure that races with the switch, which follows the handover by 1 s."""

    def find_handover_version() -> int | None:
        entry = cluster.require_answer("/v1/configuration")["history"][-1]
        return entry["version"] if "layout" in entry["plan"]["change"] else None

    version = wait_until(find_handover_version, 90, "the handover is admitted", 0.01)
    change_airspace(cluster, version, reinstated_corridors=["north"])
    return cluster.submit_plan(create_closure("racing", start), None)


def test_closure_counts_the_flights_in_added_cells() -> None:
    with Cluster(shard_count=2, airspace=create_airspace(CELL)) as cluster:
        added_cells = [next(cell for cell in cells if cell != CELL) for cells in cluster.group_cells_by_shard()]
        start = cluster.get_time() // 60 * 60 + 10_800
        flight_id = cluster.submit_plan(create_flight("earlier", start, cells=added_cells[:1]))["id"]
        other_flight_id = cluster.submit_plan(create_flight("other", start + 600, cells=added_cells[1:]))["id"]
        command = ["layout", "change", f"--add-corridors={cluster.write_json(create_airspace(CELL, *added_cells))}"]
        assert "retire it" in cluster.run_command(*command, check=False).stderr
        change_airspace(cluster, 0, retired_corridors=["north"])
        assert "repeat the command after" in cluster.run_command(*command, check=False).stderr
        advance_clocks(cluster, 3700)

        with ThreadPoolExecutor() as executor:
            racing_closure = executor.submit(close_corridor_at_handover, cluster, start)
            cluster.run_command(*command)

        assert racing_closure.result()["conflict"]["core"] == [flight_id]
        assert cluster.submit_plan(create_closure("other", start + 600), None)["conflict"]["core"] == [other_flight_id]
        cluster.submit_plan(create_closure("later", start + 1200))
        for cell in added_cells:
            assert cluster.submit_plan(create_flight("later", start + 1200, cells=[cell]), None)["status"] == "excluded"
        backup = cluster.directory / "backup"
        cluster.run_command("backup", f"--output={backup}")
        restore = cluster.run_command("restore", f"--backup={backup}", *cluster.list_successor_options("restored"))
        assert cluster.require_answer("/v1/state?consistency=latest")["digest"] in restore.stdout
