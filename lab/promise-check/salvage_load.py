"""A contended load whose requests and answers are recorded, for salvage.py."""

import threading
import time
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from random import Random

from cluster_harness import Cluster, Json
from plans import PlanGenerator

CLIENT_COUNT = 24
OPERATORS = ("acme", "acme", "bolt", "bolt", "city", "authority")


@dataclass(frozen=True)
class Exchange:
    """The only attempt to submit a plan to the old cluster."""

    plan: Json
    status: int
    answer: Json

    @property
    def sequence_number(self) -> int:
        return int(self.plan["reference"].removeprefix("plan-"))


class StartedPlanGenerator(PlanGenerator):
    """A third of the windows begin within 100 s of now, so that started flights conflict until the last second."""

    def get_newest_start(self) -> int:
        return int(time.time()) - 100 if self.random.random() < 1 / 3 else super().get_newest_start()


class RecordedLoad:
    def __init__(self, cluster: Cluster, seed: int) -> None:
        self.cluster = cluster
        self.random = Random(seed)
        self.generator = StartedPlanGenerator(self.random)
        self.exchanges: list[Exchange] = []
        self.active_ids_by_operator: dict[str, list[str]] = defaultdict(list)
        self.lock = threading.Lock()

    @contextmanager
    def run_clients(self) -> Iterator[None]:
        stop_event = threading.Event()
        with ThreadPoolExecutor(CLIENT_COUNT) as executor:
            futures = [executor.submit(self.submit_until, stop_event) for _ in range(CLIENT_COUNT)]
            try:
                yield
            finally:
                stop_event.set()
        for future in futures:
            future.result()
        self.exchanges.sort(key=lambda exchange: exchange.sequence_number)

    def submit_until(self, stop_event: threading.Event) -> None:
        while not stop_event.wait(0.15):
            with self.lock:
                operator = self.random.choice(OPERATORS)
                active_ids = self.active_ids_by_operator[operator]
                candidate_ids = active_ids[-self.random.choice([5, 5, 100]) :]
                target_count = min(len(candidate_ids), self.random.choice([0, 0, 0, 0, 0, 0, 1, 1, 1, 2]))
                plan = self.generator.create_plan(operator, self.random.sample(candidate_ids, target_count))
                node = self.random.choice(list(self.cluster.processes) or self.cluster.names)
                path = f"/v1/plans?wait_ms={self.random.choice([0, 600, 600, 600, 600])}"
            status, answer = self.cluster.send_request(path, plan, node=node, timeout_seconds=1)
            with self.lock:
                self.exchanges.append(Exchange(plan, status, answer))
                if status == 200 and answer["status"] == "admitted":
                    active_ids[:] = [item for item in active_ids if item not in plan.get("replaces", [])]
                    if "reservations" in plan or "constraints" in plan:
                        active_ids.append(answer["id"])
