"""Damages one file after another in a cluster's data directories, and checks each recovery. See docs/testing.md."""

import argparse
import contextlib
import gzip
import itertools
import json
import multiprocessing
import random
import re
import shutil
import sys
import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

from .cluster import Cluster
from .conditions import SetupError, poll_until, require
from .disk_faults import DiskFaults
from .file_damage import BLOCKS, FILE_KINDS, LOG_SEGMENTS, REPAIRED_BLOCK, TRAFFIC_SAMPLE, DamageCase, list_cases
from .plans import Json, create_flight
from .ports import allocate_port
from .scenarios import DAY_SECONDS, advance_clocks, create_indexed_flight, create_small_cluster

PLAN_COUNT = 120
CHECKPOINT_SECONDS = 6
RECOVERY_SECONDS = 90
# An idle machine needs up to 55 s. A scrub has the lowest priority.
SCRUB_SECONDS = 150


class CaseFailure(Exception):
    """Makes the cluster print its logs."""


class Supervisor:
    """Restarts a node that exits, and fails at its second exit."""

    def __init__(self, cluster: Cluster, name: str) -> None:
        self.cluster, self.name, self.exit_count = cluster, name, 0

    def poll_until(self, condition: Callable[[], bool], timeout_seconds: float) -> bool:
        def check_condition() -> bool:
            if (process := self.cluster.processes[self.name]).poll() is not None:
                self.exit_count += 1
                assert self.exit_count == 1, f"{self.name} has exited twice: {process.read_output()[-1500:]}"
                self.cluster.launch_nodes(self.name)
            return condition()

        return poll_until(check_condition, timeout_seconds, 0.3)

    def list_set_aside(self) -> list[Path]:
        return list(self.cluster.get_data_directory(self.name).glob("**/corrupt-*"))

    def count_repairs(self) -> int:
        return self.cluster.processes[self.name].read_output().count("repaired damaged blocks")


class DamageSweep:
    """The cases share the cluster, and damage its nodes in turn."""

    def __init__(self, cluster: Cluster, has_maintenance: bool) -> None:
        self.cluster = cluster
        self.faults = DiskFaults(cluster.directory)
        self.history: list[tuple[Json, Json]] = []
        self.flight_indexes = itertools.count()
        self.names = cluster.names
        if has_maintenance:
            self.run_maintenance()
        else:
            cluster.environment = self.faults.environment
            self.lower_cluster_version()
            cluster.start_nodes()
        cluster.run_command("cluster", "finalize")
        # The commands have filed plans of their own.
        admitted_count = cluster.require_answer("/v1/state?consistency=latest")["admitted"]
        self.command_plan_count = admitted_count - len(self.history)
        for _ in range(PLAN_COUNT):
            self.add_plan(self.names[0])
        version = cluster.require_answer("/v1/configuration?consistency=latest")["version"]
        self.suspension = {"operator": "bolt", "version": version + 1, "suspended": True}
        for name in self.names:
            cluster.require_answer("/v1/suspensions", self.suspension, node=name)
        # The plans are then in the stores, and no longer in the logs.
        time.sleep(2 * CHECKPOINT_SECONDS)
        self.require_known_files()

    def lower_cluster_version(self) -> None:
        """Only a finalization makes the nodes write their cluster-version."""
        file = self.cluster.cluster_directory / "cluster.json"
        manifest = json.loads(file.read_text())
        file.write_text(json.dumps(manifest | {"format_version": manifest["format_version"] - 1}))

    def run_maintenance(self) -> None:
        """Creates the files that only a restore, an archive, a move and a layout change leave."""
        cluster = self.cluster
        cluster.clock_offset_seconds = -3 * DAY_SECONDS
        cluster.start_nodes()
        cluster.run_command("backup", "--output=backup")
        cluster.terminate_nodes()
        cluster.run_command("restore", "--backup=backup", *cluster.list_successor_options("restored"))
        cluster.use_successor("restored")
        self.lower_cluster_version()
        cluster.launch_nodes()
        cluster.wait_until_live()
        bootstrap = cluster.start_command("cluster", "bootstrap")
        cluster.wait_until_healthy()
        bootstrap.kill()
        for index in range(20):
            flight = create_flight(f"archived-{index}", cluster.get_time() + 600 + 180 * index)
            self.history.append((flight, cluster.submit_plan(flight)))
        cluster.environment = self.faults.environment
        advance_clocks(cluster, 3 * DAY_SECONDS)
        cluster.run_command("archive", "--older-than-days=1", "--directory=archive")
        cluster.run_command("layout", "change", "--partitions=2")
        name = self.names[-1]
        cluster.nodes[name] |= {field: allocate_port() for field in ("peer_port", "api_port", "grpc_port")}
        cluster.run_command(
            "reconfigure", "addresses", f"--topology={cluster.write_topology(range(3), cluster.shard_count)}"
        )
        cluster.terminate_nodes(name)
        cluster.copy_cluster_directory(name)
        cluster.start_nodes(name)
        cluster.wait_until_healthy()

    def require_known_files(self) -> None:
        """A new kind of file must get its cases."""
        for directory in map(self.cluster.get_data_directory, self.names):
            files = {path for path in directory.rglob("*") if path.suffix not in (".tmp", ".table") and path.is_file()}
            files -= {path for kind in FILE_KINDS for path in directory.glob(kind.pattern)}
            assert not (unknown := list(filter(Path.exists, files))), f"FILE_KINDS lacks {unknown}"

    def add_plan(self, name: str) -> None:
        index = next(self.flight_indexes)
        flight = create_indexed_flight(f"flight-{index}", index)
        self.history.append((flight, self.cluster.submit_plan(flight, node=name)))

    def run_case(self, case: DamageCase, seed: int) -> str:
        """Returns the outcome, or raises AssertionError."""
        cluster, generator = self.cluster, random.Random(f"{seed}:{case}")
        self.names.append(self.names.pop(0))
        name, *other_names = sorted(self.names, key=lambda name: not self.list_files(case, name))
        supervisor = Supervisor(cluster, name)
        self.create_missing_file(case, supervisor)
        if not case.is_running:
            cluster.terminate_nodes(name)
        if not (files := self.list_files(case, name)):
            assert case.kind.is_optional, f"{name} has no file {case.kind.pattern}"
            if not case.is_running:
                cluster.start_nodes(name)
            return "no such file"
        file = generator.choice(files)
        repair_count = supervisor.count_repairs() if case.is_running else 0
        # The open file keeps its inode number from being reused.
        with file.open("rb") as original:
            case.damage_file(file, generator, self.faults)
            if not case.is_running:
                cluster.launch_nodes(name)
            self.add_plan(other_names[0])

            def is_detected() -> bool:
                is_replaced = self.is_replaced(file, original.fileno(), case)
                if case.kind in LOG_SEGMENTS and case.is_running:
                    is_logged = "replacing a damaged log segment" in cluster.processes[name].read_output()
                    return is_logged and is_replaced
                # A merge or a compaction can drop the damage unread.
                is_repaired = supervisor.count_repairs() > repair_count or (
                    is_replaced and case.kind.is_scrubbed and case.fault != "delete"
                )
                return bool(supervisor.exit_count or supervisor.list_set_aside()) or is_repaired

            # Either the reads or the scrub meet the damage first.
            if not case.is_running or generator.random() < 0.5:
                self.check_node(supervisor)
            # A start reads the whole log, and leaves the stores to the scrub.
            needs_scrub = case.is_running or case.kind not in LOG_SEGMENTS
            wait_seconds = max(
                SCRUB_SECONDS * (case.kind.is_scrubbed and needs_scrub), CHECKPOINT_SECONDS * case.is_running
            )
            was_detected = supervisor.poll_until(is_detected, wait_seconds)
            # A merge can drop a deleted file that is still open, which check_restart then confirms.
            may_be_merged = case.is_running and case.fault == "delete" and file.suffix in (".run", ".sst")
            if case.kind.is_scrubbed and needs_scrub and not may_be_merged:
                assert was_detected, f"{name} has not detected the damage to {file}"
            self.check_node(supervisor)
            # An empty marker has no sector.
            if case.kind.is_rewritten and not case.is_running and (case.kind.fields or case.fault == "delete"):
                assert supervisor.poll_until(
                    lambda: file.exists() and self.is_replaced(file, original.fileno(), case), RECOVERY_SECONDS
                ), f"{name} has not written {file} again"
            outcome = "repaired" if supervisor.count_repairs() > repair_count else "served"
            if case.kind.is_scrubbed and outcome == "served" and not self.is_replaced(file, original.fileno(), case):
                # Damage to the log's last frame passes for a torn write.
                assert case.field.startswith("last_frame") and not case.is_running, f"{name} still uses {file}"
                outcome = "kept the file"
            if case.is_running:
                self.check_restart(case, supervisor)
            self.faults.clear_fault()

        for other_name in other_names:
            process = cluster.processes[other_name]
            assert process.poll() is None, f"{other_name} has exited: {process.read_output()[-1500:]}"
            assert not Supervisor(cluster, other_name).list_set_aside(), f"{other_name} has set data aside"
        for directory in supervisor.list_set_aside():
            outcome = "copied its log and stores" if (directory / "log").exists() else "copied its stores"
            shutil.rmtree(directory)
        return outcome + " after an exit" * supervisor.exit_count

    @staticmethod
    def is_replaced(file: Path, descriptor: int, case: DamageCase) -> bool:
        """Returns whether the node no longer uses the damaged file, which is open under descriptor."""
        if case.fault == "delete":
            return case.kind not in LOG_SEGMENTS or file.exists() or min(file.parent.glob("*.log")) > file
        return not file.exists() or not file.samefile(f"/proc/self/fd/{descriptor}")

    def list_files(self, case: DamageCase, name: str) -> list[Path]:
        return case.kind.list_files(self.cluster.get_data_directory(name))

    def create_missing_file(self, case: DamageCase, supervisor: Supervisor) -> None:
        directory = self.cluster.get_data_directory(supervisor.name)
        if case.kind == TRAFFIC_SAMPLE:
            # A node saves it only every 5 minutes.
            (directory / TRAFFIC_SAMPLE.pattern).write_bytes(gzip.compress(b"[]"))
        elif case.kind == REPAIRED_BLOCK and not self.list_files(case, supervisor.name):
            file = max(BLOCKS.list_files(directory), key=lambda path: path.stat().st_size)
            DamageCase(BLOCKS, True, "flip", "middle").damage_file(file, random.Random(0), self.faults)
            self.check_node(supervisor)

    def check_restart(self, case: DamageCase, supervisor: Supervisor) -> None:
        """A start reads the files that the running node had open. It must not find what a scrub should have."""
        state = (supervisor.exit_count, supervisor.list_set_aside())
        self.cluster.terminate_nodes(supervisor.name)
        self.cluster.launch_nodes(supervisor.name)
        self.check_node(supervisor)
        if case.kind.is_scrubbed:
            assert (supervisor.exit_count, supervisor.list_set_aside()) == state, "the scrub has missed the damage"

    def check_node(self, supervisor: Supervisor) -> None:
        """Requires that the node serves again, with every verdict and with the digest of its peers."""
        cluster, name = self.cluster, supervisor.name
        rival = self.history[-1][0] | {"reference": f"rival-{next(self.flight_indexes)}"}

        def has_verdict(plan: Json, expected: Json) -> bool:
            response = cluster.send_request("/v1/plans", plan, node=name)
            assert response.status != 200 or expected.items() <= response.body.items(), (response, expected)
            return response.status == 200

        def has_equal_digests() -> bool:
            responses = [cluster.send_request("/v1/state?consistency=latest", node=name) for name in self.names]
            if any(response.status != 200 for response in responses):
                return False
            states = {(response.body["admitted"], response.body["digest"]) for response in responses}
            assert len(states) == 1, responses
            assert states.pop()[0] == len(self.history) + self.command_plan_count, responses
            return True

        def is_serving() -> bool:
            return (
                cluster.are_healthy(name)
                and all(
                    has_verdict(plan, {"status": "admitted", "position": verdict["position"]})
                    for plan, verdict in self.history
                )
                and has_verdict(rival, {"status": "excluded"})
                and has_equal_digests()
                and cluster.send_request("/v1/suspensions", node=name).body == {"entries": [self.suspension]}
            )

        assert supervisor.poll_until(is_serving, RECOVERY_SECONDS), f"{name} does not serve: {cluster.read_health()}"


@contextlib.contextmanager
def start_sweep(*, has_maintenance: bool, shard_count: int = 1) -> Iterator[DamageSweep]:
    options = {"auto_start": False, "round_trip_ms": 0, "init_options": ["--partitions=1"], "heap_mib": 768}
    with create_small_cluster(shard_count=shard_count, **options) as cluster:
        yield DamageSweep(cluster, has_maintenance)


def select_cases(seed: int, pattern: str) -> list[DamageCase]:
    return [case for case in list_cases(FILE_KINDS, random.Random(seed)) if re.search(pattern, str(case))]


def run_job(cases: Iterator[DamageCase], arguments: argparse.Namespace, has_maintenance: bool) -> None:
    """A failed case costs the cluster."""
    has_failed, case = False, next(cases, None)
    while case:
        with (
            contextlib.suppress(CaseFailure),
            start_sweep(has_maintenance=has_maintenance, shard_count=arguments.shards) as sweep,
        ):
            while case:
                start_time = time.monotonic()
                try:
                    outcome = sweep.run_case(case, arguments.seed)
                    print(f"passed {case}: {outcome} ({time.monotonic() - start_time:.0f} s)", flush=True)
                except (AssertionError, SetupError, LookupError, OSError) as error:
                    print(f"FAILED {case}: {error!r}", flush=True)
                    has_failed = True
                    raise CaseFailure from error
                finally:
                    case = next(cases, None)
    sys.exit(has_failed)


def share_cases(cases: Sequence[DamageCase]) -> Iterator[DamageCase]:
    """Returns an iterator whose copies in forked processes together yield each case once."""
    next_index = multiprocessing.Value("i", 0)

    def take_case() -> DamageCase | None:
        with next_index.get_lock():
            next_index.value += 1
            return cases[next_index.value - 1] if next_index.value <= len(cases) else None

    return iter(take_case, None)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("pattern", nargs="?", default="", help="a regular expression for STATE:KIND:FAULT:FIELD")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--jobs", type=int, default=4, help="clusters, each of which needs a core and 1.2 GB")
    parser.add_argument("--shards", type=int, default=1, help="only 2 or more write started-shards")
    arguments = parser.parse_args()
    cases = select_cases(arguments.seed, arguments.pattern)
    require(cases, f"no case matches {arguments.pattern}")
    print(f"{len(cases)} cases", flush=True)
    # The maintenance takes minutes, so only a third of the clusters get it. They go on with the other cases.
    maintained_count = -(-arguments.jobs // 3) if any(case.kind.needs_maintenance for case in cases) else 0
    maintained_cases = share_cases([case for case in cases if case.kind.needs_maintenance])
    plain_cases = share_cases([case for case in cases if not case.kind.needs_maintenance])
    jobs = [
        multiprocessing.get_context("fork").Process(
            target=run_job,
            args=(itertools.chain(maintained_cases, plain_cases), arguments, True)
            if index < maintained_count
            else (plain_cases, arguments, False),
        )
        for index in range(arguments.jobs)
    ]
    for job in jobs:
        job.start()
    for job in jobs:
        job.join()
    sys.exit(any(job.exitcode for job in jobs))


if __name__ == "__main__":
    main()
