"""A node that gets a quarter of the time, while the other nodes are idle."""

import itertools
import signal
import threading
import time
from contextlib import closing, contextmanager

from cluster_harness import Cluster, create_flight, get_slot_start, poll_until, wait_until

SLOW_NODE = "region0-0"
SIBLING = "region0-1"


@contextmanager
def slow_down_node(cluster):
    is_finished = threading.Event()

    def repeat_pauses():
        while not is_finished.wait(0.04):
            cluster.signal_nodes(signal.SIGSTOP, SLOW_NODE)
            time.sleep(0.12)
            cluster.signal_nodes(signal.SIGCONT, SLOW_NODE)

    thread = threading.Thread(target=repeat_pauses)
    thread.start()
    try:
        yield
    finally:
        is_finished.set()
        thread.join()


def test_slow_node_steers_clients_and_hands_off_plans_until_it_is_fast_again():
    with Cluster(shard_count=2, is_secure=True, round_trip_ms=40, heap_mib=512) as cluster:
        cells, start, indexes = cluster.group_cells_by_shard()[0][:1], get_slot_start(1800), itertools.count()

        def submit_flight(node):
            return cluster.submit_plan(create_flight("flight", start + 60 * next(indexes), cells=cells), node=node)

        def read_steering():
            with closing(cluster.get_api(SLOW_NODE).open_connection()) as connection:
                connection.request("GET", "/v1/airspace", headers=cluster.create_headers("acme"))
                return connection.getresponse().getheader("Skyway-Steer")

        def count_remote_plans():
            nodes = ("region1-0", "region2-0")
            return sum(cluster.read_metrics(node)["skyway_submitted_plans_total"] for node in nodes)

        with slow_down_node(cluster):
            # A failover during a pause can move a plan before the node steers any client.
            header = poll_until(lambda: submit_flight(SIBLING) and count_remote_plans() > 0 and read_steering(), 60)
            assert header
            expected_count = count_remote_plans() + 10
            assert poll_until(lambda: submit_flight(SIBLING) and count_remote_plans() >= expected_count, 60)
            shares = [share.split("=") for share in header.split(",")]
            nodes = cluster.require_answer("/v1/cluster")["topology"]["nodes"]
            assert {nodes[int(index)]["name"] for index, _ in shares} <= {SIBLING, "region1-0", "region2-0"}
            assert 0 < sum(int(percent) for _, percent in shares) < 100
        wait_until(lambda: read_steering() is None, 60, f"{SLOW_NODE} steers no client")
