"""Upgrades one node at a time, from a build of the latest release."""

import json
import os
import shutil
import signal
import subprocess
import time
from datetime import UTC, datetime, timedelta
from pathlib import Path

import pytest

from cluster_harness import CURRENT_LAUNCHER, Cluster, Json, create_flight, create_plan, poll_until, wait_until
from cluster_harness.releases import get_launcher, get_previous_launcher

LOAD_RATE = int(os.environ.get("LOAD_RATE", "200"))
LOAD_SECONDS = int(os.environ.get("LOAD_SECONDS", "210"))


@pytest.fixture
def airspace(tmp_path: Path) -> Json:
    """Returns the airspace of the workload `rush`."""
    options = ["--rate=100", "--seconds=1", f"--output={tmp_path / 'workload'}"]
    subprocess.run([CURRENT_LAUNCHER, "bench", "generate", *options], check=True)
    return json.loads((tmp_path / "workload/airspace.json").read_text())


def read_versions(cluster: Cluster, field: str) -> set[int]:
    return {cluster.require_answer("/v1/status", node=name)["cluster_version"][field] for name in cluster.names}


def get_version_file(cluster: Cluster, name: str) -> Path:
    return cluster.get_data_directory(name) / "cluster-version"


def write_pin(cluster: Cluster, name: str, active_version: int) -> None:
    """Writes what a finalization leaves if its node crashes before it files the change."""
    fields = f"active={active_version} pinned={active_version + 1} base_version=0"
    checksum = 0xFFFFFFFF
    for byte in fields.encode():
        checksum ^= byte
        for _ in range(8):
            checksum = checksum >> 1 ^ 0x82F63B78 * (checksum & 1)
    signed_checksum = int.from_bytes((checksum ^ 0xFFFFFFFF).to_bytes(4, "big"), "big", signed=True)
    get_version_file(cluster, name).write_text(f"{fields} checksum={signed_checksum}\n")


def read_files(directory: Path) -> dict[Path, tuple[int, int]]:
    return {path: (path.stat().st_size, path.stat().st_mtime_ns) for path in directory.rglob("*")}


def check_messages_and_digests(cluster: Cluster) -> None:
    for name in cluster.names:
        metrics = cluster.read_metrics(name)
        assert metrics["skyway_malformed_messages_total"] == 0
        assert metrics["skyway_differing_nodes"] == 0


def start_nodes(cluster: Cluster, launcher: Path, *names: str) -> None:
    cluster.launcher = launcher
    cluster.launch_nodes(*names)
    assert cluster.poll_until_healthy(*names, timeout_seconds=60)


def restart_nodes_in_turn(cluster: Cluster, launcher: Path, names: list[str]) -> None:
    for name in names:
        arguments = ["cluster", "can-stop", name]
        assert poll_until(lambda arguments=arguments: cluster.run_command(*arguments, check=False).exit_code == 0, 30)
        check_messages_and_digests(cluster)
        cluster.terminate_nodes(name)
        start_nodes(cluster, launcher, name)


def check_start_fails(cluster: Cluster, launcher: Path, name: str, version: int) -> None:
    cluster.launcher = launcher
    cluster.launch_nodes(name)
    result = cluster.processes.pop(name).wait_for_result(60, check=False)
    assert result.exit_code == 1
    assert f"needs cluster version {version}" in result.output


def interrupt_finalization(cluster: Cluster, version: int) -> None:
    """Kills the command as soon as all nodes are pinned."""
    files = [get_version_file(cluster, name) for name in cluster.names]
    command = cluster.start_command("cluster", "finalize")
    wait_until(
        lambda: all(file.exists() and f"pinned={version}" in file.read_text() for file in files),
        60,
        "all nodes are pinned",
        0.001,
    )
    command.kill()


@pytest.mark.slow
@pytest.mark.timeout(600 + LOAD_SECONDS)
@pytest.mark.parametrize("kills_nodes", [False, True])
def test_upgrade_rollback_and_finalization_fail_no_plan(kills_nodes: bool, airspace: Json) -> None:
    with Cluster(launcher=get_previous_launcher(), airspace=airspace, is_secure=True, round_trip_ms=40) as cluster:
        (old_version,) = read_versions(cluster, "active")
        new_version = old_version + 1
        _, old_disk_node, empty_disk_node = cluster.names
        old_disk, history = cluster.directory / "old-disk", cluster.directory / "history"
        options = [f"--rate={LOAD_RATE}", f"--seconds={LOAD_SECONDS}", "--http2"]
        options.append(f"--timeout-ms={90_000 if kills_nodes else 10_000}")
        loads = {history: cluster.start_command("bench", "run", *options, f"--history={history}")}
        # On a slow machine the upgrade outlasts the first load, and this one continues it without a gap.
        late_start_time = datetime.now(UTC) + timedelta(seconds=LOAD_SECONDS)
        late_history = cluster.directory / "late-history"
        options += ["--run=1", "--offset-hours=24", f"--start-at={late_start_time:%Y-%m-%dT%H:%M:%SZ}"]
        late_load = cluster.start_command("bench", "run", *options, f"--history={late_history}")
        wait_until(lambda: cluster.require_answer("/v1/state")["admitted"] > 0, 60, "the load has started")
        cluster.terminate_nodes(old_disk_node)
        shutil.copytree(cluster.get_data_directory(old_disk_node), old_disk)
        start_nodes(cluster, CURRENT_LAUNCHER, old_disk_node)

        refusal = cluster.run_command("cluster", "finalize", check=False)
        assert refusal.exit_code == 1
        assert "upgrade it first" in refusal.output
        restart_nodes_in_turn(cluster, CURRENT_LAUNCHER, [name for name in cluster.names if name != old_disk_node])
        restart_nodes_in_turn(cluster, get_previous_launcher(), cluster.names)
        restart_nodes_in_turn(cluster, CURRENT_LAUNCHER, cluster.names)
        assert read_versions(cluster, "pinned") == {old_version}
        assert f"{old_version}, supports {new_version}" in cluster.run_command("cluster", "status").stdout

        if kills_nodes:
            interrupt_finalization(cluster, new_version)
            cluster.kill_nodes()
            files = read_files(cluster.data_root)
            for name in cluster.names:
                check_start_fails(cluster, get_previous_launcher(), name, new_version)
            assert read_files(cluster.data_root) == files
            start_nodes(cluster, CURRENT_LAUNCHER)
        assert cluster.run_command("cluster", "finalize", check=False).exit_code == 0
        assert poll_until(lambda: read_versions(cluster, "active") == {new_version}, 5)
        check_messages_and_digests(cluster)

        for name in (old_disk_node, empty_disk_node):
            cluster.terminate_nodes(name)
            cluster.erase_disk(name)
            if name == old_disk_node:
                shutil.copytree(old_disk, cluster.get_data_directory(name))
            check_start_fails(cluster, get_previous_launcher(), name, new_version)
            start_nodes(cluster, CURRENT_LAUNCHER, name)
        assert read_versions(cluster, "active") == {new_version}

        if datetime.now(UTC) < late_start_time - timedelta(seconds=5):
            late_load.kill()
        else:
            loads[late_history] = late_load
        assert any(load.poll() is None for load in loads.values()), "the loads have ended before the upgrade"
        for load in loads.values():
            result = load.wait_for_result(LOAD_SECONDS + 120, check=False)
            print(result.stdout)
            assert result.exit_code == 0
        check_messages_and_digests(cluster)
        verification = cluster.run_command("verify", *loads, check=False)
        print(verification.output)
        assert verification.exit_code == 0


def test_abort_permits_a_rollback() -> None:
    with Cluster(launcher=get_previous_launcher()) as cluster:
        (version,) = read_versions(cluster, "active")
        cluster.terminate_nodes()
        for name in cluster.names:
            write_pin(cluster, name, version)
        start_nodes(cluster, CURRENT_LAUNCHER)
        assert read_versions(cluster, "pinned") == {version + 1}
        plan_id = cluster.submit_plan(create_flight("flight", cluster.get_time() + 3600))["id"]

        assert cluster.run_command("cluster", "finalize", "--abort", check=False).exit_code == 0

        assert read_versions(cluster, "pinned") == {version}
        change = {"base_version": 0, "cluster_version": {"number": version + 1}}
        assert cluster.submit_plan(create_plan("authority", "delayed", change=change), None)["status"] == "excluded"
        restart_nodes_in_turn(cluster, get_previous_launcher(), cluster.names)
        assert cluster.read_plan(plan_id)["active"]


def upgrade_stopped_cluster(cluster: Cluster) -> int:
    """Returns the cluster version that a finalization would activate."""
    (version,) = read_versions(cluster, "active")
    cluster.terminate_nodes()
    start_nodes(cluster, CURRENT_LAUNCHER)
    return version + 1


@pytest.mark.parametrize("filing_seconds", [0.15, 0.35])
def test_earlier_release_on_an_empty_disk_follows_the_outcome_of_an_interrupted_finalization(
    filing_seconds: float,
) -> None:
    with Cluster(launcher=get_previous_launcher(), shard_count=2, has_proxies=True, proxy_delay_seconds=0.1) as cluster:
        cells = [cells[0] for cells in cluster.group_cells_by_shard()]
        plan_id = cluster.submit_plan(create_flight("before", cluster.get_time() + 3600, cells=cells))["id"]
        version = upgrade_stopped_cluster(cluster)
        *other_names, erased_name = cluster.names
        interrupt_finalization(cluster, version)
        time.sleep(filing_seconds)
        cluster.kill_nodes(erased_name)
        cluster.signal_nodes(signal.SIGSTOP, *other_names)
        cluster.erase_disk(erased_name)
        cluster.launcher = get_previous_launcher()
        cluster.launch_nodes(erased_name)
        cluster.wait_until_live(erased_name)
        cluster.signal_nodes(signal.SIGCONT, *other_names)

        # The outcome of the interrupted request is open, so this change races with it.
        cluster.launcher = CURRENT_LAUNCHER
        cluster.wait_until_healthy(*other_names)
        cluster.run_command("cluster", "finalize", "--abort", check=False)
        time.sleep(5)
        reports = [cluster.require_answer("/v1/status", node=name)["cluster_version"] for name in other_names]
        (active_version,) = {report[field] for report in reports for field in ("active", "pinned")}
        print(f"the active version is {active_version}")
        if active_version == version:
            assert cluster.processes.pop(erased_name).wait_for_result(30, check=False).exit_code == 1
            start_nodes(cluster, CURRENT_LAUNCHER, erased_name)
        assert cluster.poll_until_healthy(timeout_seconds=60)
        assert cluster.read_plan(plan_id, node=erased_name)["active"]
        cluster.submit_plan(create_flight("after", cluster.get_time() + 7200, cells=cells), node=erased_name)
        check_messages_and_digests(cluster)


def test_finalization_waits_for_an_isolated_node_and_reaches_every_shard() -> None:
    with Cluster(launcher=get_previous_launcher(), shard_count=2, has_proxies=True, proxy_delay_seconds=0.1) as cluster:
        version = upgrade_stopped_cluster(cluster)
        isolated_name = cluster.names[-1]
        cluster.isolate_node(isolated_name)
        assert cluster.run_command("cluster", "finalize", check=False).exit_code != 0
        assert read_versions(cluster, "pinned") == {version - 1}
        cluster.heal_links()
        cluster.wait_until_healthy()

        interrupt_finalization(cluster, version)
        time.sleep(0.15)
        cluster.isolate_node(isolated_name)
        cluster.kill_nodes(isolated_name)
        check_start_fails(cluster, get_previous_launcher(), isolated_name, version)
        cluster.heal_links()
        start_nodes(cluster, CURRENT_LAUNCHER, isolated_name)
        assert f" {version}" in cluster.run_command("cluster", "finalize").stdout

        assert poll_until(lambda: read_versions(cluster, "active") == {version}, 5)
        flight = create_flight("new", cluster.get_time() + 3600) | {"aircraft_id": "N123"}
        plan_id = cluster.submit_plan(flight)["id"]
        assert cluster.read_plan(plan_id, node=isolated_name)["plan"]["aircraft_id"] == "N123"
        check_messages_and_digests(cluster)


def test_new_plan_fields_need_a_finalization_which_may_skip_a_version() -> None:
    with Cluster(launcher=get_launcher("0.3.0"), is_secure=True) as cluster:
        cluster.terminate_nodes()
        start_nodes(cluster, CURRENT_LAUNCHER)
        assert read_versions(cluster, "active") == {4}
        new_plan = create_flight("new", cluster.get_time() + 86_400) | {"aircraft_id": "N123"}
        assert cluster.send_request("/v1/plans/check", new_plan).status == 400
        assert cluster.send_request("/v1/plans", new_plan).status == 400

        cluster.run_command("cluster", "finalize")

        assert poll_until(lambda: read_versions(cluster, "active") == read_versions(cluster, "latest"), 5)
        cluster.require_answer("/v1/plans/check", new_plan)
        cluster.submit_plan(new_plan)
        check_messages_and_digests(cluster)


def test_sync_of_the_earlier_release_keeps_the_permits_of_equally_named_zones() -> None:
    def create_zone(west: float, properties: Json) -> Json:
        ring = [[west, 32.78], [west + 0.01, 32.78], [west + 0.01, 32.79], [west, 32.79], [west, 32.78]]
        return {"type": "Feature", "properties": properties, "geometry": {"type": "Polygon", "coordinates": [ring]}}

    names = ["Prison", "Prison", "Port (2/2)", "a" * 110, "b" * 200]
    labels = [*({"name": name} for name in names), {"id": "first"}, {"id": "second"}]
    features = [create_zone(-96.8 + 0.1 * index, label) for index, label in enumerate(labels)]
    zones = {"type": "FeatureCollection", "features": [*features, features[0]]}
    request = {"operator": "caa", "source": "national", "zones": zones}
    with Cluster(region_count=1, launcher=get_previous_launcher()) as cluster:
        cluster.require_answer("/v1/zones/sync", request)
        cluster.run_command("permit", "--operator=caa", "--reference=zones/national/Prison", "--grant=acme")
        for launcher in (CURRENT_LAUNCHER, get_previous_launcher()):
            cluster.terminate_nodes()
            start_nodes(cluster, launcher)
            assert cluster.require_answer("/v1/zones/sync", request)["changes"] == []
            # Only the upgraded node's sync files anything, whose references the earlier release must find.
            if launcher == CURRENT_LAUNCHER:
                zones["features"].insert(0, create_zone(-97, {"name": "Prison"}))
                assert cluster.require_answer("/v1/zones/sync", request)["changes"] != []


def test_release_refuses_a_later_cluster_version() -> None:
    with Cluster() as cluster:
        (version,) = read_versions(cluster, "active")
        assert "unchanged" in cluster.run_command("cluster", "finalize").stdout

        change = {"base_version": 0, "cluster_version": {"number": version + 1}}
        status, body = cluster.send_request("/v1/plans", create_plan("authority", "premature", change=change))

        assert status == 400
        assert "upgrade it first" in body["error"]["message"]
        assert read_versions(cluster, "pinned") == {version}
        name = cluster.names[0]
        cluster.terminate_nodes(name)
        write_pin(cluster, name, version)
        files = read_files(cluster.get_data_directory(name))
        check_start_fails(cluster, CURRENT_LAUNCHER, name, version + 1)
        assert read_files(cluster.get_data_directory(name)) == files
