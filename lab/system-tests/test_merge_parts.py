"""Flights and closures that earlier releases split, merged by this one."""

import json
import re

import pytest

from cluster_harness import CURRENT_LAUNCHER, Cluster, create_plan, create_window, format_time, get_launcher

ROUTE = {"type": "LineString", "coordinates": [[-100.4, 31], [-100, 31]]}
ZONE = {
    "type": "Polygon",
    "coordinates": [[[-100.3, 30.8], [-99.8, 30.8], [-99.8, 31.2], [-100.3, 31.2], [-100.3, 30.8]]],
}


def file_parts(cluster: Cluster, geometry: dict, operator: str, *options: str) -> list[str]:
    arguments = ["import", cluster.write_json(geometry), f"--operator={operator}", *options]
    plans = [json.loads(line) for line in cluster.start_launcher(*arguments).wait_for_result().stdout.splitlines()]
    assert len(plans) > 1
    return [cluster.submit_plan(plan)["id"] for plan in plans]


def list_cells(cluster: Cluster, plan_ids: list[str], field: str) -> list[str]:
    effects = [effect for plan_id in plan_ids for effect in cluster.read_plan(plan_id)["plan"][field]]
    return sorted({cell for effect in effects for cell in effect["cells"]})


def read_digest(cluster: Cluster) -> str:
    return cluster.require_answer("/v1/state?consistency=latest")["digest"]


@pytest.mark.parametrize("release", ["0.2.0", "0.3.0"])
def test_airborne_flight_and_standing_closure_merge_and_restore(release: str) -> None:
    with Cluster(launcher=get_launcher(release)) as cluster:
        now = cluster.get_time()
        times = [f"--start={format_time(now - 600)}", f"--end={format_time(now + 10800)}"]
        flight_ids = file_parts(cluster, ROUTE, "acme", "--altitude-m=45", *times)
        closure_ids = file_parts(cluster, ZONE, "authority")
        area = {"cells": list_cells(cluster, flight_ids, "reservations"), **create_window(now - 900, 12000)}
        entries, digest = cluster.require_answer("/v1/occupancy", area)["entries"], read_digest(cluster)
        cluster.terminate_nodes()
        cluster.launcher = CURRENT_LAUNCHER
        cluster.start_nodes()
        assert read_digest(cluster) == digest

        listing = cluster.start_command("merge-parts", "--dry-run")
        assert listing.wait(60) == 1
        confirmations = re.findall(r"--confirm=\w+", listing.read_output())
        assert len(confirmations) == (2 if release == "0.2.0" else 1)
        cluster.run_command("merge-parts", *confirmations)

        (flight_id,) = {cluster.read_plan(plan_id)["replaced_by"] for plan_id in flight_ids}
        (closure_id,) = {cluster.read_plan(plan_id)["replaced_by"] for plan_id in closure_ids}
        assert cluster.read_plan(flight_id)["active"]
        assert cluster.require_answer("/v1/occupancy?consistency=latest", area)["entries"] == entries
        freeze = cluster.read_plan(closure_ids[0])["plan"]["constraints"][0]
        freeze["cells"] = list_cells(cluster, closure_ids, "constraints")
        union = create_plan("authority", "area", constraints=[freeze], replaces=closure_ids)
        assert cluster.submit_plan(union)["id"] == closure_id

        backup = cluster.directory / "backup"
        cluster.run_command("backup", f"--output={backup}")
        restore = cluster.run_command("restore", f"--backup={backup}", *cluster.list_successor_options("restored"))
        assert read_digest(cluster) in restore.stdout
