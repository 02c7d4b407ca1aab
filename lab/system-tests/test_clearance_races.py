"""Clearances race against unless_started withdrawals at each flight's deadline, while nodes are killed."""

import random
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

import pytest

from cluster_harness import Cluster, create_flight, create_plan, require_trigger

CLEARANCE_LEAD_SECONDS = 30
DEADLINE_INTERVAL_SECONDS = 0.125
FLIGHT_COUNT = 240
BOOKING_SECONDS = 15
KILL_INTERVAL_SECONDS = 2


@dataclass
class Race:
    deadline: float
    flight_id: str
    target_ids: list[str]
    withdrawal_status: int | None = None
    is_cleared: bool = False


def book_race(cluster: Cluster, cells: list[str], index: int, deadline: float) -> Race:
    """The flight is in either shard or in both. Every other withdrawal also has a target in shard 1."""
    flight_cells = [cells[:1], cells[1:], cells][index % 3]
    plans = [create_flight(f"flight-{index}", deadline + CLEARANCE_LEAD_SECONDS, 900, cells=flight_cells)]
    if index % 2:
        plans.append(create_flight(f"other-{index}", deadline + 7200, cells=cells[1:]))
    target_ids = [cluster.submit_plan(plan)["id"] for plan in plans]
    return Race(deadline, target_ids[0], target_ids)


def send_withdrawal(cluster: Cluster, race: Race, node: str) -> None:
    plan = create_plan("authority", "withdrawal", replaces=race.target_ids, unless_started=True)
    race.withdrawal_status = cluster.send_request("/v1/plans", plan, node=node).status


def request_clearance(cluster: Cluster, race: Race, node: str) -> None:
    status, body = cluster.send_request(f"/v1/plans/{race.flight_id}/clearance", node=node)
    if status == 200 and body["cleared"]:
        race.is_cleared = True


def run_races(cluster: Cluster, races: list[Race]) -> None:
    """Sends each withdrawal around its deadline, and requests for the clearance from just before it."""
    generator = random.Random(1)
    schedule = [(race.deadline + generator.uniform(-0.4, 0.1), send_withdrawal, race) for race in races]
    schedule += [(race.deadline + offset, request_clearance, race) for race in races for offset in (-0.01, 0.002, 1)]
    with ThreadPoolExecutor(len(schedule)) as executor:
        futures = []
        for send_time, send, race in sorted(schedule, key=lambda entry: entry[0]):
            time.sleep(max(0, send_time - time.time()))
            futures.append(executor.submit(send, cluster, race, generator.choice(cluster.names)))
        for future in futures:
            future.result()


@pytest.mark.slow
@pytest.mark.parametrize(
    "killed_nodes",
    [
        pytest.param(["region1-0", "region1-1"], id="region"),
        pytest.param(["region1-1", "region2-1"], id="shard-majority"),
        pytest.param(["region0-1", "region1-1", "region2-1"], id="whole-shard"),
    ],
)
def test_no_flight_is_both_cleared_and_withdrawn_while_nodes_are_killed(killed_nodes):
    with Cluster(shard_count=2, airspace={"default_capacity": FLIGHT_COUNT}, round_trip_ms=80, heap_mib=512) as cluster:
        cells = [cells[0] for cells in cluster.group_cells_by_shard()]
        cluster.submit_plan(create_flight("warm-up", time.time() + 3600, cells=cells))
        start_time = time.time() + BOOKING_SECONDS
        deadlines = [start_time + index * DEADLINE_INTERVAL_SECONDS for index in range(FLIGHT_COUNT)]
        with ThreadPoolExecutor(32) as executor:
            races = list(executor.map(lambda entry: book_race(cluster, cells, *entry), enumerate(deadlines)))
            require_trigger(time.time() < start_time, f"booking took over {BOOKING_SECONDS} s")
            load = executor.submit(run_races, cluster, races)
            time.sleep(start_time - time.time())
            kill_count = 0
            while time.time() + KILL_INTERVAL_SECONDS < deadlines[-1]:
                time.sleep(KILL_INTERVAL_SECONDS)
                cluster.kill_nodes(*killed_nodes)
                cluster.start_nodes(*killed_nodes)
                kill_count += 1
            load.result()
            cluster.wait_until_healthy()
            active_flags = list(executor.map(lambda race: cluster.read_plan(race.flight_id)["active"], races))

        outcomes = Counter(
            (race.withdrawal_status, race.is_cleared, is_active)
            for race, is_active in zip(races, active_flags, strict=True)
        )
        print(f"{kill_count=}; counts by (withdrawal_status, is_cleared, is_active): {dict(outcomes)}")
        for status, is_cleared, is_active in outcomes:
            assert is_active or not is_cleared
            assert status != 200 or not is_active
            assert status not in (400, 429, 503) or is_active
        require_trigger(
            any(race.is_cleared for race in races) and not all(active_flags), f"one side always won: {outcomes}"
        )
