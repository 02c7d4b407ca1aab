"""Reads of a configuration whose history exceeds one page."""

import json

from cluster_harness import Cluster, create_plan

AREA_OPTIONS = ("--at=32.7,-96.8", "--radius-m=44000")
CHANGE_COUNT = 12


def list_versions(answer):
    return [entry["version"] for entry in answer["history"]]


def test_history_has_pages_and_commands_read_it_whole():
    with Cluster(region_count=1) as cluster:
        cluster.run_command("config", "airspace", *AREA_OPTIONS, "--capacity=5")
        change = cluster.require_answer("/v1/configuration?consistency=latest")["history"][-1]["plan"]["change"]
        capacity = change["airspace"]["capacities"][0]
        for version in range(1, CHANGE_COUNT):
            change["base_version"], capacity["capacity"] = version, 5 + version % 2
            cluster.submit_plan(create_plan("authority", f"change-{version}", change=change))

        path = "/v1/configuration?consistency=latest"
        whole = cluster.require_answer(path)
        first_page = cluster.require_answer(f"{path}&after_version=0")
        second_page = cluster.require_answer(f"{path}&after_version={list_versions(first_page)[-1]}")
        without_cells = cluster.require_answer(f"{path}&after_version=0&cells=false")

        assert list_versions(whole) == list_versions(without_cells) == list(range(1, CHANGE_COUNT + 1))
        assert second_page["history"]
        assert first_page["history"] + second_page["history"] == whole["history"]
        assert len(json.dumps(without_cells)) < 10_000
        assert cluster.run_command("config", "history", "--json").parse_json_lines() == whole["history"]
        assert cluster.run_command("config", "airspace", *AREA_OPTIONS, "--capacity=6").stdout.startswith("unchanged")
        assert cluster.run_command("config", "airspace", *AREA_OPTIONS, "--capacity=5").stdout.startswith("applied")
