"""The documented salvage of real nodes, compared with what their clients saw."""

import itertools
import json
import random
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster_harness import (
    CURRENT_LAUNCHER,
    PROJECT_DIRECTORY,
    Cluster,
    create_flight,
    create_plan,
    get_launcher,
    get_slot_start,
    require,
)

STALE_SURVIVOR = "region0-1"
LOST_NODES = ["region1-1", "region2-1", "region2-0"]


def submit_until_failure(cluster, cells, verdicts):
    """Files flights that conflict and cross shards, and cancels some."""
    generator, start = random.Random(1), get_slot_start(3600)
    for index in itertools.count():
        plan = create_flight(f"plan-{index}", start + 60 * generator.randrange(3), units=4)
        plan["reservations"][0]["cells"] = generator.sample(cells, generator.choice([1, 2]))
        if index % 3 == 2 and (admitted := [verdict for verdict in verdicts if verdict["status"] == "admitted"]):
            plan = {"operator": "acme", "reference": f"cancel-{index}", "replaces": [generator.choice(admitted)["id"]]}
        status, answer = cluster.send_request("/v1/plans", plan, node="region1-0")
        if status == 200:
            verdicts.append(answer)
        elif not cluster.processes:
            return


def salvage_cluster(cluster, name):
    cluster.run_command(*list_salvage_arguments(cluster, name))
    return json.loads((cluster.directory / f"{name}.report.json").read_text())


def list_salvage_arguments(cluster, name):
    return ["salvage", f"--data-root={cluster.data_root}", f"--lost={','.join(LOST_NODES)}", f"--output={name}"]


@pytest.mark.parametrize("release", [None, "0.3.0"])
def test_salvage_keeps_or_reports_each_verdict_if_a_survivor_missed_a_layout_change(release):
    with Cluster(
        shard_count=2, heap_mib=640, launcher=get_launcher(release) if release else CURRENT_LAUNCHER
    ) as cluster:
        verdicts = []
        cells = [cell for shard_cells in cluster.group_cells_by_shard() for cell in shard_cells[:3]]
        with ThreadPoolExecutor() as executor:
            load = executor.submit(submit_until_failure, cluster, cells, verdicts)
            try:
                time.sleep(3)
                cluster.kill_nodes(STALE_SURVIVOR)
                cluster.run_command("layout", "change", "--partitions=2")
                time.sleep(3)
            finally:
                cluster.kill_nodes()
        load.result()
        for name in LOST_NODES:
            cluster.erase_disk(name)

        cluster.launcher = CURRENT_LAUNCHER
        killed = cluster.start_command(*list_salvage_arguments(cluster, "salvaged"))
        killed.wait_for_output("reading the logs")
        killed.send_signal(signal.SIGKILL)
        killed.wait()
        report = salvage_cluster(cluster, "salvaged")
        assert salvage_cluster(cluster, "repeated") == report
        cluster.run_command("restore", "--backup=salvaged", *cluster.list_successor_options("restored"))
        cluster.use_successor("restored")
        cluster.start_nodes()

        listing = cluster.require_answer("/v1/plans?limit=10000&consistency=latest")["plans"]
        plans_by_id = {plan["id"]: plan for plan in listing}
        kept = [verdict for verdict in verdicts if verdict["id"] in plans_by_id]
        assert any(verdict["position"] > report["cut"] for verdict in kept)
        assert all(verdict in kept or verdict["position"] > report["cut"] for verdict in verdicts)
        for verdict, field in itertools.product(kept, ("status", "position", "conflict")):
            assert plans_by_id[verdict["id"]].get(field) == verdict.get(field)
        for verdict in kept[-30:]:
            cluster.require_answer(f"/v1/plans/{verdict['id']}/explanation")
        assert "live after a salvage" in cluster.run_command("verify").stdout


def test_salvage_ignores_a_disk_that_a_forced_recovery_of_0_3_0_gave_up():
    with Cluster(launcher=get_launcher("0.3.0")) as cluster:
        survivor, erased, superseded = cluster.names
        start = get_slot_start(3600)
        cluster.submit_plan(create_flight("first", start + 60))
        cluster.terminate_nodes(survivor)
        cluster.submit_plan(create_flight("lost", start, units=4), node=superseded)
        cluster.terminate_nodes()
        cluster.erase_disk(erased)
        old_disk = cluster.get_data_directory(superseded).rename(cluster.directory / "old-disk")
        cluster.launch_nodes(survivor, options=["--force-recovery"])
        cluster.wait_until_live(survivor)
        cluster.start_nodes(erased, superseded)
        cluster.submit_plan(create_flight("rival", start, units=4))
        time.sleep(1)
        cluster.kill_nodes()

        cluster.launcher = CURRENT_LAUNCHER
        arguments = ["salvage", f"--data={cluster.get_data_directory(survivor)}", f"--lost={erased},{superseded}"]
        cluster.run_command(*arguments, "--output=without")
        assert (
            "predates a forced recovery"
            in cluster.run_command(*arguments, f"--data={old_disk}", "--output=with").stdout
        )
        assert (cluster.directory / "with").read_bytes() == (cluster.directory / "without").read_bytes()


@pytest.mark.known_bug("salvage-trusts-garbage-in-log")
def test_salvage_notices_a_disk_that_has_dropped_its_last_writes():
    with Cluster(region_count=1) as cluster:
        disk = cluster.get_data_directory(cluster.names[0])
        cluster.terminate_nodes()
        earlier_content = shutil.copytree(disk, cluster.directory / "earlier-content")
        cluster.start_nodes()
        cluster.submit_plan(create_flight("dropped", get_slot_start(3600)))
        cluster.kill_nodes()
        shutil.rmtree(disk)
        earlier_content.rename(disk)

        cluster.run_command("salvage", f"--data-root={cluster.data_root}", "--output=salvaged")

        report = json.loads((cluster.directory / "salvaged.report.json").read_text())
        assert not all(partition["complete"] for partition in report["partitions"])


def list_plans(cluster, node):
    listing = cluster.require_answer("/v1/plans?limit=10000&consistency=latest", node=node)["plans"]
    return [{field: plan.get(field) for field in ("id", "position", "status", "replaced_by")} for plan in listing]


def test_adopted_stores_equal_those_of_a_full_restore():
    """One survivor is old, and the other shard has deferred attempts. A second machine adopts its stores later."""
    with Cluster(shard_count=2, heap_mib=640, init_options=["--partitions=2"]) as cluster:
        cells = [cell for shard_cells in cluster.group_cells_by_shard() for cell in shard_cells[:3]]
        with ThreadPoolExecutor() as executor:
            executor.submit(submit_until_failure, cluster, cells, [])
            try:
                time.sleep(8)
                cluster.kill_nodes(STALE_SURVIVOR)
                time.sleep(3)
                cluster.kill_nodes("region1-1", "region2-1")
                time.sleep(8)
            finally:
                cluster.kill_nodes()
        for name in LOST_NODES:
            cluster.erase_disk(name)
        salvage_cluster(cluster, "salvaged")
        cluster.run_command("restore", "--backup=salvaged", *cluster.list_successor_options("restored"))
        other_root = cluster.directory / "other-machine"
        other_root.mkdir()
        cluster.get_data_directory("region1-0").rename(other_root / "region1-0")
        inode = (cluster.get_data_directory("region0-0") / "state/store/plans.blocks").stat().st_ino
        command = ["restore", "--backup=salvaged", "--output=adopted"]

        refusal = cluster.run_command(*command, f"--adopt={other_root}", "--output-data-root=refused", check=False)
        cluster.run_command(*command, f"--adopt={cluster.data_root}", "--output-data-root=adopted-data")
        cluster.run_command(*command, f"--adopt={other_root}", "--output-data-root=later")

        assert "no node of shard 1" in refusal.stderr
        assert not list(cluster.data_root.glob("*/state/store*"))
        (cluster.directory / "later/region1-0").rename(cluster.directory / "adopted-data/region1-0")
        listings = []
        for label in ("restored", "adopted"):
            cluster.use_successor(label)
            cluster.start_nodes()
            listings += [list_plans(cluster, name) for name in cluster.names]
            if label == "restored":
                cluster.kill_nodes()
        assert (cluster.get_data_directory("region0-0") / "state/store/plans.blocks").stat().st_ino == inode
        assert len(listings[0]) > 50
        assert all(listing == listings[0] for listing in listings)
        cluster.run_command("config", "release-zones")
        cluster.submit_plan(create_flight("after", get_slot_start(7200), cells=cells))
        time.sleep(5)
        assert all(cluster.read_metrics(name)["skyway_differing_nodes"] == 0 for name in cluster.names)


def test_salvage_ignores_a_drill_that_ran_before_the_first_start():
    with Cluster(region_count=1, shard_count=2) as cluster:
        cells = cluster.group_cells_by_shard()[1][:1]
        original_id = cluster.submit_plan(create_flight("original", get_slot_start(3600), cells=cells))["id"]
        (cluster.directory / "backups").mkdir()
        cluster.run_command("backup", "--output=backups/original")
        cluster.terminate_nodes()
        for label in ("production", "drill"):
            cluster.run_command("restore", "--backup=backups/original", *cluster.list_successor_options(label))
        cluster.use_successor("drill")
        cluster.start_nodes()
        drill_id = cluster.submit_plan(create_flight("drill", get_slot_start(7200), cells=cells))["id"]
        cluster.run_command("backup", "--output=backups/drill")
        cluster.terminate_nodes()
        cluster.use_successor("production")
        cluster.start_nodes()
        cluster.submit_plan(create_flight("real", get_slot_start(7200), cells=cells))
        cluster.terminate_nodes()
        cluster.erase_disk("region0-1")

        options = [f"--data-root={cluster.data_root}", "--lost=region0-1", "--backup=backups", "--output=salvaged"]
        cluster.run_command("salvage", *options)
        cluster.run_command("restore", "--backup=salvaged", *cluster.list_successor_options("restored"))
        cluster.use_successor("restored")
        cluster.start_nodes()

        plan_ids = [plan["id"] for plan in cluster.require_answer("/v1/plans?consistency=latest")["plans"]]
        assert original_id in plan_ids
        assert drill_id not in plan_ids


@pytest.mark.parametrize(
    ("command", "has_drill_successor", "release"),
    [
        ("restore --backup=original", False, None),
        ("reshard --data-root=cluster-data", False, None),
        ("restore --backup=original", True, None),
        ("reshard --data-root=cluster-data", True, None),
        pytest.param(
            "restore --backup=original",
            False,
            "0.4.0",
            marks=pytest.mark.known_bug("salvage-believes-sibling-restore"),
        ),
    ],
)
def test_salvage_ignores_a_later_backup_of_a_drill_that_started_first(command, has_drill_successor, release):
    launcher = get_launcher(release) if release else CURRENT_LAUNCHER
    with Cluster(region_count=1, shard_count=2, launcher=launcher) as cluster:
        cells = cluster.group_cells_by_shard()[1][:1]
        original_id = cluster.submit_plan(create_flight("original", get_slot_start(3600), cells=cells))["id"]
        cluster.run_command("backup", "--output=original")
        cluster.terminate_nodes()
        for label in ("production", "drill"):
            cluster.run_command(*command.split(), *cluster.list_successor_options(label))
        cluster.use_successor("drill")
        cluster.start_nodes()
        cluster.run_command("backup", "--output=backups/drill")
        cluster.terminate_nodes()
        cluster.use_successor("production")
        cluster.start_nodes()
        cluster.submit_plan(create_flight("real", get_slot_start(7200), cells=cells))
        cluster.terminate_nodes()
        cluster.use_successor("drill")
        cluster.start_nodes()
        drill_id = cluster.submit_plan(create_flight("drill", get_slot_start(7200), cells=cells))["id"]
        if has_drill_successor:
            cluster.run_command("backup", "--output=whole-drill")
            cluster.terminate_nodes()
            cluster.run_command("restore", "--backup=whole-drill", *cluster.list_successor_options("second-drill"))
            cluster.use_successor("second-drill")
            cluster.start_nodes()
            cluster.run_command("backup", "--output=backups/later")
        else:
            cluster.run_command("backup", "--since=backups/drill", "--output=backups/later")
        cluster.terminate_nodes()
        cluster.launcher = CURRENT_LAUNCHER
        cluster.use_successor("production")
        cluster.erase_disk("region0-1")

        options = [f"--data-root={cluster.data_root}", "--lost=region0-1", "--backup=backups", "--output=salvaged"]
        cluster.run_command("salvage", *options)
        cluster.run_command("restore", "--backup=salvaged", *cluster.list_successor_options("restored"))
        cluster.use_successor("restored")
        cluster.start_nodes()

        plan_ids = [plan["id"] for plan in cluster.require_answer("/v1/plans?consistency=latest")["plans"]]
        assert original_id in plan_ids
        assert drill_id not in plan_ids


def salvage_without_second_shard(cluster):
    """Starts a successor from first.backup and the disk of shard 0."""
    time.sleep(7)
    cluster.terminate_nodes()
    cluster.erase_disk("region0-1")
    sources = [f"--data-root={cluster.data_root}", "--backup=first.backup", "--lost=region0-1"]
    cluster.run_command("salvage", *sources, "--output=salvaged")
    cluster.run_command("restore", "--backup=salvaged", *cluster.list_successor_options("new"))
    cluster.use_successor("new")
    cluster.start_nodes()


def test_kept_amendment_of_a_lost_flight_can_be_preempted_and_withdrawn():
    with Cluster(region_count=1, shard_count=2, airspace={"default_capacity": 1}) as cluster:
        kept_cells, lost_cells = cluster.group_cells_by_shard()
        start = get_slot_start(3600)
        cluster.run_command("backup", "--output=first.backup")
        amendment_ids = []
        for index in range(2):
            first_id = cluster.submit_plan(create_flight(f"order-{index}", start, cells=[lost_cells[index]]))["id"]
            amendment = create_flight(f"order-{index}", start, cells=[kept_cells[index]], replaces=[first_id])
            amendment_ids.append(cluster.submit_plan(amendment)["id"])
        salvage_without_second_shard(cluster)
        cluster.run_command("config", "release-zones")
        emergency = create_flight("rescue", start, cells=[kept_cells[0]], operator="authority", emergency=True)

        for arguments in (
            ["submit", "--preempt", cluster.write_json(emergency)],
            ["operator", "plans", "acme", "--withdraw"],
        ):
            result = cluster.run_command(*arguments, check=False)
            assert result.exit_code == 0, result

        assert [cluster.read_plan(plan_id)["active"] for plan_id in amendment_ids] == [False, False]


def test_resend_of_a_lost_delayed_flight_books_nothing_beside_its_kept_amendment():
    with Cluster(region_count=1, shard_count=2, airspace={"default_capacity": 1}) as cluster:
        kept_cells, lost_cells = cluster.group_cells_by_shard()
        start = get_slot_start(3600)
        cluster.run_command("backup", "--output=first.backup")
        cluster.submit_plan(create_flight("other", start, cells=lost_cells[:1], operator="bolt"))
        request = {"plan": create_flight("order", start, cells=lost_cells[:1])}
        booking = cluster.require_answer("/v1/flights?max_delay_seconds=300", request)
        require(booking["delay_seconds"] > 0, f"the booking is {booking}, expected a delay")
        cluster.submit_plan(create_flight("order", start, cells=kept_cells[:1], replaces=[booking["verdict"]["id"]]))
        salvage_without_second_shard(cluster)

        for path, body in (
            ("/v1/flights?max_delay_seconds=300&resent=true", request),
            ("/v1/flights?resent=true", request),
            ("/v1/plans?resent=true", request["plan"]),
        ):
            response = cluster.send_request(path, body)
            assert response.status == 400, (path, response)
            assert "kept a plan that replaces it" in response.body["error"]["message"]
        other = create_flight("other", start, cells=lost_cells[:1], operator="bolt")
        assert cluster.require_answer("/v1/plans?resent=true", other)["status"] == "admitted"


def test_first_version_names_the_current_one_although_those_between_are_lost():
    with Cluster(region_count=1, shard_count=2) as cluster:
        kept_cells, lost_cells = cluster.group_cells_by_shard()
        start = get_slot_start(3600)
        ids = [cluster.submit_plan(create_flight("order", start, cells=lost_cells[:1]))["id"]]
        cluster.run_command("backup", "--output=first.backup")
        for cell in (lost_cells[1], kept_cells[0]):
            ids.append(cluster.submit_plan(create_flight("order", start, cells=[cell], replaces=ids[-1:]))["id"])
        salvage_without_second_shard(cluster)
        require(cluster.send_request(f"/v1/plans/{ids[1]}").status == 404, "the second version is not lost")
        assert cluster.read_plan(ids[0]).get("current") == ids[2]

        amendment = create_flight("order", start, cells=kept_cells[1:2], replaces=ids[-1:])
        last_id = cluster.submit_plan(amendment)["id"]
        assert cluster.require_answer(f"/v1/plans/{ids[0]}/clearance").get("current") == last_id
        cluster.submit_plan(create_plan("acme", "cancellation", replaces=[last_id]))
        assert "current" not in cluster.read_plan(ids[0])


def test_console_reads_the_withdrawal_of_a_kept_flight():
    with Cluster(region_count=1, shard_count=2) as cluster:
        cluster.run_command("backup", "--output=first.backup")
        flight = create_flight("order", get_slot_start(3600), cells=cluster.group_cells_by_shard()[0][:1])
        entry = {"id": cluster.submit_plan(flight)["id"], "operator": "acme", "reference": "order"}
        withdrawal_id = cluster.submit_plan(create_plan("acme", "withdrawal", replaces=[entry["id"]]))["id"]
        salvage_without_second_shard(cluster)
        shutil.copytree(PROJECT_DIRECTORY / "node/server/src/main/resources/console", cluster.directory / "console")
        (cluster.directory / "console/package.json").write_text('{"type": "module"}')
        script = f"""
            const fetchUrl = fetch;
            globalThis.fetch = (path, options) => fetchUrl(new URL(path, "{cluster.get_endpoint()}"), options);
            globalThis.sessionStorage = {{ getItem: () => null }};
            const {{ readWithdrawal }} = await import("./console/withdrawals.js");
            console.log((await readWithdrawal("{withdrawal_id}", {json.dumps(entry)})).id);
            process.exit();
        """

        result = cluster.start_process("node", "--input-type=module", "--eval", script).wait_for_result(check=False)

        assert result.stdout.strip() == withdrawal_id, result


@pytest.mark.parametrize(
    "release", [None, pytest.param("0.4.0", marks=pytest.mark.known_bug("salvaged-amendment-blocks-emergency"))]
)
def test_flight_that_started_in_a_lost_version_is_not_withdrawn(release):
    launcher = get_launcher(release) if release else CURRENT_LAUNCHER
    with Cluster(region_count=1, shard_count=2, launcher=launcher) as cluster:
        kept_cells, lost_cells = cluster.group_cells_by_shard()
        cluster.run_command("backup", "--output=first.backup")
        first_id = cluster.submit_plan(create_flight("order", get_slot_start(), 900, cells=lost_cells[:1]))["id"]
        amendment = create_flight("order", get_slot_start(1200), cells=kept_cells[:1], replaces=[first_id])
        targets = [cluster.submit_plan(amendment)["id"]]
        withdrawal = create_plan("authority", "withdrawal", replaces=targets, unless_started=True)
        require(cluster.send_request("/v1/plans", withdrawal).status == 400, "the flight does not count as started")
        cluster.launcher = CURRENT_LAUNCHER
        salvage_without_second_shard(cluster)

        assert cluster.send_request("/v1/plans", withdrawal).status == 400
