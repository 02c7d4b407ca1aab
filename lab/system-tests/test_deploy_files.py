"""The backup script and the dashboard's queries, against a cluster that Prometheus scrapes."""

import fcntl
import json
import math
import os
import time

from cluster_harness import Cluster, poll_until
from cluster_harness.ports import HOST, allocate_port
from cluster_harness.prometheus import Prometheus
from cluster_harness.scenarios import create_indexed_flight


def run_backup_script(cluster: Cluster, token: str) -> int:
    script = cluster.launcher.parents[1] / "deploy/skyway-backup"
    arguments = ["backups", "backup.prom", f"--cluster={cluster.cluster_directory}"]
    process = cluster.start_process(script, *arguments, environment={"SKYWAY_TOKEN": token})
    return process.wait_for_result(check=False).exit_code


def read_backup_time(cluster: Cluster) -> int:
    return int((cluster.directory / "backup.prom").read_text().split()[-1])


def test_backup_script_keeps_restorable_chains_and_reports_only_successes() -> None:
    with Cluster(region_count=1, is_secure=True) as cluster:
        backups = cluster.directory / "backups"
        for week in range(1, 7):
            (backups / f"2020-W0{week}").mkdir(parents=True)
            if week != 5:
                (backups / f"2020-W0{week}/old.backup").touch()
        assert run_backup_script(cluster, cluster.tokens["acme"]) != 0
        assert read_backup_time(cluster) == 0
        assert len(list(backups.glob("*/old.backup"))) == 5

        for index in range(3):
            if index != 1:
                cluster.submit_plan(create_indexed_flight(f"flight-{index}", index))
            time.sleep(1)
            assert run_backup_script(cluster, cluster.tokens["authority"]) == 0

        assert time.time() - read_backup_time(cluster) < 60
        assert sorted(path.parent.name for path in backups.glob("*/old.backup")) == ["2020-W03", "2020-W04", "2020-W06"]
        restore = cluster.run_command(
            "restore", f"--backup={max(backups.iterdir())}", *cluster.list_successor_options("new")
        )
        assert cluster.require_answer("/v1/state?consistency=latest")["digest"] in restore.stdout


def test_backup_script_starts_a_new_chain_and_still_keeps_four_weeks() -> None:
    with Cluster(region_count=1, is_secure=True) as cluster:
        backups = cluster.directory / "backups"
        old_names = ["2020-W01", "2020-W01-20200102T000000Z", "2020-W01-keep", "2020-W02", "2020-W03", "2020-W04"]
        for name in old_names:
            (backups / name).mkdir(parents=True)
            (backups / name / "old.backup").touch()
        assert run_backup_script(cluster, cluster.tokens["authority"]) == 0
        first_chain = max(backups.iterdir())
        next(first_chain.iterdir()).write_text("damaged")
        (first_chain / "killed.backup.1.partial").touch()

        for index in range(2):
            cluster.submit_plan(create_indexed_flight(f"flight-{index}", index))
            time.sleep(1)
            assert run_backup_script(cluster, cluster.tokens["authority"]) == 0

        assert sorted(path.parent.name for path in backups.glob("*/old.backup")) == old_names[2:]
        assert len(list(first_chain.iterdir())) == 1
        restore = cluster.run_command(
            "restore", f"--backup={max(backups.iterdir())}", *cluster.list_successor_options("new")
        )
        assert cluster.require_answer("/v1/state?consistency=latest")["digest"] in restore.stdout


def test_backup_script_continues_one_chain_after_a_run_with_a_fast_clock() -> None:
    with Cluster(region_count=1, is_secure=True) as cluster:
        backups = cluster.directory / "backups"
        for index in range(3):
            cluster.submit_plan(create_indexed_flight(f"flight-{index}", index))
            time.sleep(1)
            assert run_backup_script(cluster, cluster.tokens["authority"]) == 0
            if index == 0:
                (first_file,) = backups.glob("*/*.backup")
                first_file.rename(
                    first_file.with_stem(time.strftime("%Y%m%dT%H%M%SZ", time.gmtime(time.time() + 9000)))
                )

        restore = cluster.run_command(
            "restore", f"--backup={max(backups.iterdir())}", *cluster.list_successor_options("new"), check=False
        )
        assert cluster.require_answer("/v1/state?consistency=latest")["digest"] in restore.stdout, restore


def test_backup_script_waits_for_a_run_that_has_the_directory() -> None:
    with Cluster(region_count=1) as cluster:
        backups = cluster.directory / "backups"
        partial_file = backups / "2020-W01/running.backup.1.partial"
        partial_file.parent.mkdir(parents=True)
        partial_file.touch()
        script = cluster.launcher.parents[1] / "deploy/skyway-backup"
        descriptor = os.open(backups, os.O_RDONLY)
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX)
            process = cluster.start_process(script, "backups", "backup.prom", f"--cluster={cluster.cluster_directory}")
            time.sleep(2)
            assert partial_file.exists()
        finally:
            os.close(descriptor)
        process.wait_for_result()
        assert len(list(backups.glob("*/*.backup"))) == 1


def test_every_query_of_the_dashboard_has_a_value() -> None:
    with Cluster(is_secure=True) as cluster:
        assert run_backup_script(cluster, cluster.tokens["authority"]) == 0
        exporter_address = f"{HOST}:{allocate_port()}"
        options = ["--collector.disable-defaults", "--collector.textfile", "--collector.textfile.directory=."]
        cluster.start_process("prometheus-node-exporter", *options, f"--web.listen-address={exporter_address}")
        prometheus = Prometheus(cluster, exporter_address)
        dashboard = json.loads((cluster.launcher.parents[1] / "deploy/grafana-dashboard.json").read_text())
        queries = [target["expr"] for panel in dashboard["panels"] for target in panel["targets"]]
        empty_queries = {query.replace("$shard", ".*").replace("$__rate_interval", "1m") for query in queries}

        def remove_answered_queries() -> bool:
            cluster.submit_plan(create_indexed_flight(f"flight-{time.time()}", 0), None)
            for query in list(empty_queries):
                if any(math.isfinite(float(series["value"][1])) for series in prometheus.run_query(query)):
                    empty_queries.remove(query)
            return not empty_queries

        assert poll_until(remove_answered_queries, 30, 1), empty_queries
