"""Checks a node's memory after a restart, and its disk use, at ten times a day's plans. See docs/testing.md."""

import argparse
import json
import re
import time
from dataclasses import dataclass
from pathlib import Path

from .cluster import FIRST_NODE, Cluster
from .conditions import require
from .plans import Json, format_time
from .releases import PROJECT_DIRECTORY
from .scenarios import DAY_SECONDS

# The sizes in docs/operations.md, and the tolerance for their "about".
STORED_PLAN_BYTES = 230
LIVE_PLAN_BYTES = 210
TOLERANCE = 1.1
LOG_BYTES = 12 * (16 << 20)
BOOKED_DAYS = 10
RUN_SECONDS = 60
SETTLING_SECONDS = 30
STATE_PATH = "/v1/state?consistency=latest"


@dataclass(frozen=True)
class Usage:
    plan_count: int
    digest: str
    index_bytes: int
    peak_resident_bytes: int
    disk_bytes: int
    image_bytes: int


def count_disk_bytes(directory: Path, pattern: str) -> int:
    return sum(512 * path.stat().st_blocks for path in directory.glob(pattern))


def measure_usage(cluster: Cluster, label: str) -> Usage:
    time.sleep(SETTLING_SECONDS)
    state = cluster.require_answer(STATE_PATH)
    status = Path(f"/proc/{cluster.processes[FIRST_NODE].pid}/status").read_text()
    directory = cluster.get_data_directory(FIRST_NODE)
    usage = Usage(
        plan_count=count_plans(state),
        digest=state["digest"],
        index_bytes=int(cluster.read_metrics()["skyway_index_bytes"]),
        peak_resident_bytes=1024 * int(re.findall(r"VmHWM:\s*(\d+)", status)[0]),
        disk_bytes=count_disk_bytes(directory, "**/*"),
        image_bytes=count_disk_bytes(directory, "**/image/*"),
    )
    print(f"{time.strftime('%T')} {label}: {usage}", flush=True)
    return usage


def count_plans(state: Json) -> int:
    return int(state["admitted"] + state["excluded"])


def send_plans(cluster: Cluster, arguments: argparse.Namespace) -> None:
    """Sends the rush until the node has the plans. Without retries, a busy machine only takes longer."""
    options = [f"--cluster={cluster.cluster_directory}", f"--rate={arguments.rate}", f"--days={BOOKED_DAYS}"]
    options += [f"--seconds={RUN_SECONDS}", "--http2", "--threads=2", "--timeout-ms=0", "--ramp-seconds=3"]
    plan_count = count_plans(cluster.require_answer(STATE_PATH))
    while plan_count < arguments.plans:
        command = [arguments.bench, "bench", "run", f"--run={plan_count // 1000}", *options]
        result = cluster.start_process(*command, environment={"JAVA_OPTS": "-Xmx2g"}).wait_for_result(600, check=False)
        previous_count, plan_count = plan_count, count_plans(cluster.require_answer(STATE_PATH))
        require(plan_count >= previous_count + 1000, f"the node accepts no more plans: {result}")
        print(f"{time.strftime('%T')} {plan_count} plans", flush=True)


def list_violations(before: Usage, after: Usage, live_share: float) -> list[str]:
    max_disk_bytes = TOLERANCE * after.plan_count * (STORED_PLAN_BYTES + live_share * LIVE_PLAN_BYTES) + LOG_BYTES
    checks = {
        "the plans differ": (after.plan_count, after.digest) == (before.plan_count, before.digest),
        "the index has grown": after.index_bytes <= before.index_bytes,
        "the process has grown": after.peak_resident_bytes <= before.peak_resident_bytes,
        f"the disk use exceeds {max_disk_bytes:.0f} bytes": after.disk_bytes <= max_disk_bytes,
    }
    return [f"{problem}: {after}" for problem, holds in checks.items() if not holds]


def check_restarts(cluster: Cluster) -> None:
    before = measure_usage(cluster, "after the load")
    violations = list_violations(before, before, 1)
    for label, stop_nodes in [("after SIGTERM", cluster.terminate_nodes), ("after SIGKILL", cluster.kill_nodes)]:
        stop_nodes()
        cluster.launch_nodes()
        cluster.wait_until_healthy(timeout_seconds=600)
        violations += list_violations(before, measure_usage(cluster, label), 1)
    cluster.terminate_nodes()
    cluster.clock_offset_seconds = (BOOKED_DAYS + 2) * DAY_SECONDS
    cluster.launch_nodes()
    cluster.wait_until_healthy(timeout_seconds=600)
    cluster.run_command("cluster", "confirm-time", format_time(cluster.get_time()))
    violations += list_violations(before, measure_usage(cluster, "after the last flight"), 0)
    assert not violations, violations


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--plans", type=int, default=20_000_000)
    parser.add_argument("--rate", type=int, default=18_000)
    parser.add_argument("--heap-mib", type=int, default=11_264)
    parser.add_argument("--bench", default=PROJECT_DIRECTORY / "bin/skyway", help="the launcher of a checkout")
    arguments = parser.parse_args()
    cluster = Cluster(region_count=1, heap_mib=arguments.heap_mib, java_options="")
    options = ["--rate=1000", "--seconds=10", f"--output={cluster.directory / 'workload'}"]
    cluster.start_process(arguments.bench, "bench", "generate", *options).wait_for_result()
    cluster.airspace = json.loads((cluster.directory / "workload/airspace.json").read_text())
    with cluster:
        send_plans(cluster, arguments)
        check_restarts(cluster)


if __name__ == "__main__":
    main()
