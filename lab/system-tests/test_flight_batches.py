"""POST /v1/flights/batch on several shards."""

import random
import threading
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor

from cluster_harness import Cluster, create_flight, get_slot_start, require

ORDER_COUNT = 90
SENDER_COUNT = 6
MAX_DELAY_SECONDS = 3600


def test_each_order_books_once_when_batches_are_regrouped_and_nodes_are_killed():
    with Cluster(shard_count=3, is_secure=True, round_trip_ms=30, heap_mib=512) as cluster:
        cells_by_shard, start = cluster.group_cells_by_shard(), get_slot_start(1800)
        hub_cell = cells_by_shard[0][0]
        orders = [
            create_flight(f"order-{index}", start, cells=[hub_cell, cells_by_shard[index % 3][1]])
            for index in range(ORDER_COUNT)
        ]
        booked_ids_by_reference, outcome_counts = defaultdict(set), Counter()
        released_count, is_finished = 0, threading.Event()

        def send_batch(batch, node, max_delay_seconds):
            query = "" if max_delay_seconds is None else f"?max_delay_seconds={max_delay_seconds}"
            body = {"flights": [{"plan": order} for order in batch]}
            status, answer = cluster.send_request(f"/v1/flights/batch{query}", body, node=node, operator="acme")
            outcome_counts[status] += 1
            results = answer["results"] if status == 200 else [{}] * len(batch)
            verdicts = [result.get("flight", result).get("verdict", {}) for result in results]
            for order, verdict in zip(batch, verdicts, strict=True):
                outcome_counts[verdict.get("status")] += 1
                if verdict.get("status") == "admitted":
                    booked_ids_by_reference[order["reference"]].add(verdict["id"])
            return [
                order for order, verdict in zip(batch, verdicts, strict=True) if verdict.get("status") != "admitted"
            ]

        def send_random_batches(seed):
            generator = random.Random(seed)
            while not is_finished.wait(0.05):
                recent_orders = orders[max(0, released_count - 20) : released_count]
                if batch := generator.sample(recent_orders, min(len(recent_orders), generator.randint(1, 15))):
                    limit = generator.choice([None, 120, 900, MAX_DELAY_SECONDS, MAX_DELAY_SECONDS])
                    send_batch(batch, generator.choice(cluster.names), limit)

        with ThreadPoolExecutor(SENDER_COUNT) as executor:
            senders = [executor.submit(send_random_batches, seed) for seed in range(SENDER_COUNT)]
            try:
                for victim in ("region0-0", "region1-1", "region2-2"):
                    for step in range(3):
                        released_count += ORDER_COUNT // 9
                        time.sleep(0.4)
                        if step == 1:
                            cluster.kill_nodes(victim)
                        time.sleep(1.5)
                cluster.start_nodes("region0-0", "region1-1", "region2-2")
            finally:
                is_finished.set()
            for sender in senders:
                sender.result()
        require(outcome_counts["admitted"] > 0, f"the senders booked no order: {outcome_counts}")

        remaining_orders = orders
        for node in cluster.names:
            remaining_orders = remaining_orders and send_batch(remaining_orders, node, MAX_DELAY_SECONDS)
        assert not remaining_orders
        listing = cluster.require_answer("/v1/plans?limit=10000&consistency=latest")["plans"]
        admitted = sorted((plan["reference"], plan["id"]) for plan in listing if plan["status"] == "admitted")
        assert [reference for reference, _ in admitted] == sorted(order["reference"] for order in orders)
        assert {reference: {plan_id} for reference, plan_id in admitted} == booked_ids_by_reference
