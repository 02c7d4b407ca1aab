"""A flight is never both cleared and withdrawn with unless_started."""

import signal
import time

import pytest

from cluster_harness import CELL, Cluster, Json, create_flight, create_plan, require


def book_flight(cluster: Cluster, reference: str, start: float, cell: str = CELL) -> str:
    return str(cluster.submit_plan(create_flight(reference, start, 900, cells=[cell]))["id"])


def create_withdrawal(*flight_ids: str) -> Json:
    return create_plan("authority", "withdrawal", replaces=list(flight_ids), unless_started=True)


def request_clearance(cluster: Cluster, flight_id: str) -> bool:
    response = cluster.send_request(f"/v1/plans/{flight_id}/clearance", timeout_seconds=2)
    return response.status == 200 and response.body["cleared"]


def poll_clearance(cluster: Cluster, flight_id: str, end_time: float) -> bool:
    """Returns whether any request before end_time clears the flight."""
    while time.time() < end_time:
        if request_clearance(cluster, flight_id):
            return True
        time.sleep(0.2)
    return False


def load_withdrawal_classes(cluster: Cluster, *cells: str) -> None:
    """Makes the next withdrawal fast enough to be appended before the node notices a pause."""
    for index in range(20):
        flight_ids = [book_flight(cluster, f"warm-up-{index}", time.time() + 7200, cell) for cell in cells]
        cluster.submit_plan(create_withdrawal(*flight_ids))


@pytest.mark.parametrize("shard_count", [1, 2])
def test_withdrawal_that_commits_after_the_start_follows_no_clearance(shard_count):
    """With one shard, the flight's own majority pauses. With two, that of the withdrawal's other target does."""
    with Cluster(region_count=3, shard_count=shard_count) as cluster:
        cells = [cells[0] for cells in cluster.group_cells_by_shard()]
        load_withdrawal_classes(cluster, *cells)
        start = time.time() + 40
        flight_id, *other_ids = (book_flight(cluster, "order", start, cell) for cell in cells)
        is_cleared = request_clearance(cluster, flight_id)
        paused_nodes = [f"region{region}-{shard_count - 1}" for region in (1, 2)]

        cluster.signal_nodes(signal.SIGSTOP, *paused_nodes)
        response = cluster.send_request("/v1/plans", create_withdrawal(flight_id, *other_ids), timeout_seconds=3)
        require(response.status != 200, f"the withdrawal got {response} without a majority")
        is_cleared |= poll_clearance(cluster, flight_id, start + 2)
        time.sleep(max(0, start + 2 - time.time()))
        cluster.signal_nodes(signal.SIGCONT, *paused_nodes)
        cluster.wait_until_healthy()
        is_cleared |= cluster.require_answer(f"/v1/plans/{flight_id}/clearance")["cleared"]

        is_withdrawn = not cluster.read_plan(flight_id)["active"]
        print(f"{is_cleared=}, {is_withdrawn=}")
        assert is_cleared != is_withdrawn


def test_deadline_separates_withdrawal_from_clearance_during_an_unrelated_shard_outage():
    with Cluster(region_count=3, shard_count=2) as cluster:
        cell = cluster.group_cells_by_shard()[0][0]
        cluster.kill_nodes("region0-1", "region1-1", "region2-1")
        start = int(time.time()) + 40
        withdrawn_id, flown_id = (book_flight(cluster, reference, start, cell) for reference in ("withdrawn", "flown"))

        assert cluster.require_answer(f"/v1/plans/{flown_id}/clearance").get("denial") == "too_early"
        cluster.submit_plan(create_withdrawal(withdrawn_id))
        time.sleep(max(0, start - 29.9 - time.time()))

        assert cluster.require_answer(f"/v1/plans/{flown_id}/clearance")["cleared"]
        assert cluster.require_answer(f"/v1/plans/{withdrawn_id}/clearance")["denial"] == "replaced"
        assert cluster.send_request("/v1/plans", create_withdrawal(flown_id)).status == 400
        delayed_id = cluster.submit_plan(create_flight("flown", start + 600, cells=[cell], replaces=[flown_id]))["id"]
        assert cluster.send_request("/v1/plans", create_withdrawal(delayed_id)).status == 400
        cluster.submit_plan(create_plan("acme", "landed", replaces=[delayed_id]))
