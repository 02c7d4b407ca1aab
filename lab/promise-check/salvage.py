"""Destroys random disks of a cluster under load, follows docs/maintenance.md#salvage, and checks the successor.

A seed chooses the layout, the plans and the faults. It does not reproduce the timing of the processes.
"""

import argparse
import hashlib
import json
import shutil
import signal
import sys
import time
from collections import Counter
from collections.abc import Iterator
from dataclasses import asdict, dataclass, replace
from datetime import datetime
from pathlib import Path
from random import Random

from airspace import CELLS, create_airspace_json
from check_salvage import check_clients, check_history, check_withdrawals, get_partition, has_equal_verdict
from cluster_harness import (
    CURRENT_LAUNCHER,
    Cluster,
    Json,
    SetupError,
    create_flight,
    format_time,
    get_launcher,
    get_slot_start,
    poll_until,
    require,
)
from cluster_harness.deployment import SCOPES_BY_OPERATOR
from salvage_load import RecordedLoad

ARCHIVE_AGE_SECONDS = 3 * 86400


@dataclass(frozen=True)
class Scenario:
    seed: int
    region_count: int
    shard_count: int
    is_secure: bool
    changes_layout: bool
    has_backup: bool
    has_archive: bool
    is_old_release: bool
    adopts_stores: bool = False

    @staticmethod
    def choose_scenario(seed: int) -> "Scenario":
        random = Random(seed)
        region_count, shard_count = random.choice([(3, 1), (5, 1), (3, 2), (3, 2), (3, 2), (1, 3)])
        flags = [random.random() < probability for probability in (0.25, 0.4, 0.3, 0.15, 0.2)]
        return Scenario(seed, region_count, shard_count, *flags)


def hash_files(directory: Path) -> dict[Path, bytes | None]:
    return {path: hashlib.sha1(path.read_bytes()).digest() if path.is_file() else None for path in directory.rglob("*")}


def list_states(entries: dict[str, Json]) -> list[list[object]]:
    return [[entry.get(name) for name in ("id", "position", "status", "replaced_by")] for entry in entries.values()]


class SalvageRun:
    def __init__(self, scenario: Scenario, cluster: Cluster) -> None:
        self.scenario, self.cluster = scenario, cluster
        self.random = Random(f"faults-{scenario.seed}")
        self.load = RecordedLoad(cluster, scenario.seed)
        self.input_directory = cluster.directory / "inputs"
        self.input_directory.mkdir()
        self.input_options: list[str] = []
        self.archived_verdicts: list[tuple[Json, Json]] = []
        self.counts: Counter[str] = Counter()

    # The disaster

    def submit_old_plans(self) -> None:
        cluster = self.cluster
        for index in range(12):
            cells = self.random.sample(CELLS, 2)
            plan = create_flight(f"old-{index}", cluster.get_time() + 600, cells=cells, units=3)
            self.archived_verdicts.append((plan, cluster.submit_plan(plan, None)))
        cluster.terminate_nodes()
        cluster.clock_offset_seconds = 0
        if cluster.is_secure:
            for operator, scopes in SCOPES_BY_OPERATOR.items():
                cluster.issue_token(operator, scopes + ",read" * (operator == "authority"))
        cluster.start_nodes()
        cluster.run_command("cluster", "confirm-time", format_time(cluster.get_time()))

    def copy_running_disk(self, name: str) -> None:
        self.cluster.signal_nodes(signal.SIGSTOP, name)
        time.sleep(0.05)
        shutil.copytree(self.cluster.get_data_directory(name), self.input_directory / name)
        self.cluster.signal_nodes(signal.SIGCONT, name)

    def start_layout_change(self) -> None:
        """Returns at a random step of the change, which continues until the nodes are killed."""
        cluster, region_count = self.cluster, self.scenario.region_count
        if self.scenario.shard_count == 1 and region_count == 3:
            self.layout_command = cluster.start_layout_change(range(region_count), 2)
        elif self.random.random() < 0.5 and self.scenario.shard_count > 1:
            self.layout_command = cluster.start_layout_change(range(region_count), self.scenario.shard_count - 1)
        else:
            self.layout_command = cluster.start_command("layout", "change", "--partitions=3")
        command, line_count = self.layout_command, self.random.randint(3, 8)
        poll_until(lambda: command.poll() is not None or command.read_output().count("\n") >= line_count, 40)

    def stop_nodes_randomly(self) -> None:
        cluster, isolated_names = self.cluster, []
        for name in self.random.sample(cluster.names, self.random.randrange(len(cluster.names))):
            fault = self.random.choice(["kill", "kill", "terminate", "isolate", "isolate"])
            print(f"  {fault} {name}")
            if fault == "kill":
                cluster.kill_nodes(name)
            elif fault == "terminate":
                cluster.signal_nodes(signal.SIGTERM, name)
            elif cluster.has_proxies:
                isolated_names.append(name)
                cluster.block_links(isolated_names, cluster.names)
            else:
                cluster.signal_nodes(signal.SIGSTOP, name)
            time.sleep(self.random.choice([0.02, 0.3, 2, 4]))
        cluster.kill_nodes()

    def damage_file(self, directory: Path) -> None:
        """Damages the written part of a random file of a log or store."""
        paths = sorted(path for path in directory.rglob("*") if path.is_file() and "state" in path.parts)
        sizes = [len(path.read_bytes().rstrip(b"\0")) for path in paths]
        if not any(sizes):
            return
        ((path, size),) = self.random.choices(list(zip(paths, sizes, strict=True)), [size**0.25 for size in sizes])
        damage, offset = self.random.choice(["overwrite", "overwrite", "zero", "truncate", "delete"]), 0
        with path.open("r+b") as file:
            offset = file.seek(self.random.randrange(size))
            if damage == "truncate":
                file.truncate()
            elif damage == "delete":
                path.unlink()
            else:
                file.write((bytes(4096) if damage == "zero" else self.random.randbytes(8))[: size - offset])
        print(f"  {damage} {path.relative_to(self.input_directory)} at {offset} of {size}")

    def cause_disaster(self) -> None:
        cluster, scenario = self.cluster, self.scenario
        if scenario.has_archive:
            self.submit_old_plans()
        aged_names = [name for name in cluster.names if self.random.random() < 0.25]
        with self.load.run_clients():
            poll_until(lambda: sum(item.status == 200 for item in self.load.exchanges) > 150, 30)
            if scenario.has_backup:
                cluster.run_command("backup", f"--output={self.input_directory / 'backup'}")
                self.input_options.append(f"--backup={self.input_directory / 'backup'}")
            for name in aged_names:
                time.sleep(self.random.random())
                self.copy_running_disk(name)
            if scenario.has_archive:
                cluster.run_command("archive", "--older-than-days=1", f"--directory={self.input_directory / 'archive'}")
                self.input_options.append(f"--backup={self.input_directory / 'archive'}")
            if scenario.changes_layout:
                self.start_layout_change()
            time.sleep(self.random.uniform(0, 2))
            self.stop_nodes_randomly()
        if scenario.changes_layout:
            print(f"  layout change: {self.layout_command.wait_for_result(0, check=False).output.splitlines()[-3:]}")
        (cluster.directory / "exchanges.json").write_text(json.dumps(list(map(asdict, self.load.exchanges))))
        for name in cluster.names:
            self.collect_disk(name, name in aged_names)
        shutil.copytree(cluster.cluster_directory, self.input_directory / "cluster")
        cluster.cluster_directory = self.input_directory / "cluster"

    def collect_disk(self, name: str, is_aged: bool) -> None:
        source, destination = self.cluster.get_data_directory(name), self.input_directory / name
        state = "aged" if is_aged else self.random.choice(["lost", "lost", "intact", "intact", "damaged"])
        print(f"  the disk of {name} is {state}")
        if state in ("aged", "lost") or not source.exists():
            self.input_options.append(f"--lost={name}")
        else:
            shutil.copytree(source, destination)
            if state == "damaged":
                self.damage_file(destination)
        if destination.exists():
            self.input_options.append(f"--data={destination}")

    # The recovery

    def interrupt_command(self, arguments: list[str], output_pattern: str) -> None:
        """Sends SIGKILL soon after a path that matches output_pattern appears."""
        process = self.cluster.start_command(*arguments)
        poll_until(lambda: process.poll() is not None or any(self.cluster.directory.glob(output_pattern)), 90, 0.002)
        time.sleep(self.random.choice([0, 0.02, 0.1, 0.3]))
        self.counts["killed commands"] += process.wait_for_result(0, check=False).exit_code is None

    def salvage_and_restore(self) -> Iterator[str]:
        cluster, directory = self.cluster, self.cluster.directory
        input_hashes = hash_files(self.input_directory)
        cluster.launcher = CURRENT_LAUNCHER
        cluster.run_command("salvage", *self.input_options, "--output=salvaged")
        for arguments, output_name in (
            (["salvage", *reversed(self.input_options), "--output=repeated"], "repeated"),
            (["restore", "--backup=salvaged", *cluster.list_successor_options("restored")], "restored"),
        ):
            self.interrupt_command(arguments, f"*{output_name}*")
            for path in directory.glob("restored*.partial"):
                shutil.rmtree(path)  # The refusal of a repeated restore asks for this.
            if not (directory / output_name).exists():
                cluster.run_command(*arguments)
        for suffix in ("", ".report.json"):
            if (directory / f"salvaged{suffix}").read_bytes() != (directory / f"repeated{suffix}").read_bytes():
                yield f"salvaged{suffix} differs after a repetition with reordered inputs"
        if hash_files(self.input_directory) != input_hashes:
            yield "an input has changed"
        cluster.use_successor("adopted" if self.scenario.adopts_stores and self.adopt_stores() else "restored")
        if cluster.has_proxies:
            cluster.heal_links()
        topology = json.loads((cluster.cluster_directory / "topology.json").read_text())
        cluster.start_nodes(*(node["name"] for node in topology["nodes"]))

    def adopt_stores(self) -> bool:
        """Kills and repeats `restore --adopt`. Returns False if it refuses the surviving stores."""
        cluster, data_root = self.cluster, self.cluster.directory / "surviving-data"
        data_root.mkdir()
        for source in self.input_directory.glob("region*"):
            shutil.copytree(source, data_root / source.name)
        arguments = ["restore", "--backup=salvaged", f"--adopt={data_root}", *cluster.list_successor_options("adopted")]
        self.interrupt_command(arguments, "*adopted*")
        for path in cluster.directory.glob("adopted*.partial"):
            shutil.rmtree(path)
        if not (cluster.directory / "adopted").exists():
            result = cluster.run_command(*arguments, check=False)
            print(f"  adoption: {result.output.strip()}")
            is_refused = "restore without --adopt" in result.stderr or "no node with usable stores" in result.stderr
            require(result.exit_code == 0 or is_refused, f"{arguments} ended with {result}")
        self.counts["adoptions"] += (cluster.directory / "adopted").exists()
        return (cluster.directory / "adopted").exists()

    def list_entries(self, node: str = "region0-0") -> dict[str, Json]:
        entries: dict[str, Json] = {}
        path = "/v1/plans?limit=10000&consistency=latest&include=plan&retained=true"
        page = self.cluster.require_answer(path, node=node)
        while True:
            for entry in page["plans"]:
                require(entries.setdefault(entry["id"], entry) is entry, f"the listing repeats {entry}")
            if "next_after" not in page:
                return entries
            page = self.cluster.require_answer(f"{path}&after={page['next_after']}", node=node)

    def check_sessions(self, report: Json, entries: dict[str, Json]) -> Iterator[str]:
        answers = [item.answer for item in self.load.exchanges if item.status in (200, 202)]
        missing_answers = [answer for answer in answers if answer["id"] not in entries]
        for answer in answers[::20] + missing_answers[:10] + missing_answers[-10:]:
            status, body = self.cluster.send_request("/v1/state", session=answer["session"])
            expected_code = "history_lost" if answer["session"] > report["cut"] else None
            if body.get("error", {}).get("code") != expected_code:
                yield f"the session of {answer} gets {status} {body}, expected the error code {expected_code}"

    def check_zones(self, report: Json, entries: dict[str, Json], is_released: bool) -> Iterator[str]:
        for cell in CELLS:
            partition = report["partitions"][get_partition(cell, report["shard_map"])]
            is_damaged = not partition["complete"] or cell in json.dumps(report["in_doubt"])
            if report["has_damaged_zones"] and not is_damaged:
                continue
            expected_status = 503 if is_damaged and not is_released else 200
            flight = create_flight(f"probe-{is_released}", get_slot_start(20 * 86400), cells=[cell])
            responses = [self.cluster.send_request("/v1/plans", flight)]
            flight_ids = [
                plan_id
                for plan_id, entry in entries.items()
                if entry.get("active") and any(cell in item["cells"] for item in entry["plan"].get("reservations", []))
            ]
            responses += [self.cluster.send_request(f"/v1/plans/{plan_id}/clearance") for plan_id in flight_ids[-2:]]
            for response in responses:
                is_denied = response.body.get("denial") in ("ended", "closed")
                if response.status != expected_status and not is_denied:
                    yield f"cell {cell} with {is_released=} gets {response}, expected status {expected_status}"

    def resend_plans(self, entries: dict[str, Json]) -> Iterator[str]:
        """Resends every request that may have been saved, in the original order."""
        for plan, verdict in self.archived_verdicts:
            if not has_equal_verdict(verdict, answer := self.cluster.submit_plan(plan, None)):
                yield f"the archived verdict {verdict} has changed to {answer}"
        for exchange in self.load.exchanges:
            if exchange.status not in (0, 200, 202, 504):
                continue
            status, answer = self.cluster.send_request("/v1/plans?resent=true", exchange.plan)
            if entry := entries.get(exchange.answer.get("id", "")):
                if status != 200 or not has_equal_verdict(answer, entry):
                    yield f"the resend of {entry} gets {status} {answer}"
            elif status not in (200, 400, 404):
                yield f"the resend of {exchange} gets {status} {answer}"
            else:
                self.counts[f"resent {answer.get('status', status)}"] += 1

    def check_recovery(self) -> Iterator[str]:
        cluster, exchanges = self.cluster, self.load.exchanges
        yield from self.salvage_and_restore()
        report = json.loads((cluster.directory / "salvaged.report.json").read_text())
        entries = self.list_entries()
        for name in cluster.processes:
            if list_states(self.list_entries(name)) != list_states(entries):
                yield f"the listing of {name} differs from that of the first node"
        acknowledged_ids = {item.answer["id"] for item in exchanges if item.status in (200, 202)}
        self.counts.update(acknowledged=len(acknowledged_ids), missing=len(acknowledged_ids - entries.keys()))
        self.counts.update({field: len(report[field]) for field in ("in_doubt", "withdrawals", "damaged_files")})
        self.counts.update(replayed=report["replayed_count"])
        known_seconds = max(datetime.fromisoformat(item["known_time"]).timestamp() for item in report["partitions"])
        yield from check_clients(exchanges, report, entries)
        yield from check_history(report, entries)
        yield from check_withdrawals(exchanges, report, entries, known_seconds)
        yield from self.check_sessions(report, entries)
        yield from self.check_zones(report, entries, is_released=False)
        yield from self.resend_plans(entries)
        if report["has_damaged_zones"]:
            cluster.run_command("config", "release-zones", "--no-session")
        entries = self.list_entries()
        (cluster.directory / "entries.json").write_text(json.dumps(entries))
        yield from (f"after the resends, {violation}" for violation in check_history(report, entries))
        yield from self.check_zones(report, entries, is_released=True)
        cluster.run_command("verify", *[f"--archive={self.input_directory / 'archive'}"] * self.scenario.has_archive)


def run_scenario(scenario: Scenario) -> bool:
    """Returns whether all checks pass."""
    print(scenario)
    violations: list[str] = []
    with Cluster(
        region_count=scenario.region_count,
        shard_count=scenario.shard_count,
        airspace=create_airspace_json(),
        init_options=[f"--partitions={1 + scenario.seed % 2}"],
        is_secure=scenario.is_secure,
        has_proxies=not scenario.changes_layout,
        round_trip_ms=30,
        launcher=get_launcher("0.3.0") if scenario.is_old_release else CURRENT_LAUNCHER,
        clock_offset_seconds=-ARCHIVE_AGE_SECONDS * scenario.has_archive,
    ) as cluster:
        run = SalvageRun(scenario, cluster)
        try:
            run.cause_disaster()
            violations.extend(run.check_recovery())
        except SetupError as error:
            violations.append(f"a step has failed: {error}")
    for violation in violations:
        print(f"  VIOLATION: {violation}")
    print(f"seed {scenario.seed}: {len(violations)} violations, {dict(run.counts)}", flush=True)
    return not violations


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("seeds", type=int, nargs="+")
    parser.add_argument("--adopt", action="store_true", help="start the successor on the surviving stores")
    options = parser.parse_args()
    results = [run_scenario(replace(Scenario.choose_scenario(s), adopts_stores=options.adopt)) for s in options.seeds]
    sys.exit(0 if all(results) else 1)
