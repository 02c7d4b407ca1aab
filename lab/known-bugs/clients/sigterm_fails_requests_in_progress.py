#!/usr/bin/env python3
"""SIGTERM fails the requests in progress that have several steps, such as a flight with `max_delay_seconds`.

Promise: M3 (on SIGTERM a node refuses new requests, and answers the others for up to 15 s).
Trigger: SIGTERM 0.1 s after the last of 10 requests, with round trips of 200 ms.
Control: the requests are plain submissions.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from local_cluster import IS_CONTROL, Cluster, create_flight, get_slot_start, run_reproduction

REQUEST_COUNT = 10


class DelayedCluster(Cluster):
    def start_node(self, name):
        round_trips = [[200 * (row != column) for column in range(3)] for row in range(3)]
        regions = [{"name": region["name"]} for region in self.regions]
        options = ["--link-delays", self.write_json({"regions": regions, "rtt_ms": round_trips})]
        options += ["--cluster", self.cluster_directory, "--name", name, "--data", self.directory / f"data-{name}"]
        self.start_process(name, ["node", *options], "1g")


def reproduce_bug():
    with DelayedCluster(24500) as cluster, ThreadPoolExecutor(REQUEST_COUNT) as executor:
        start = get_slot_start(1800)
        cluster.submit_plan(create_flight("city", "rival", start, start + 120, units=4))

        def submit_flight(reference):
            flight = create_flight("acme", reference, start, start + 60)
            if IS_CONTROL:
                return cluster.send_request("/v1/plans", flight, "acme")
            return cluster.send_request("/v1/flights?max_delay_seconds=600", {"plan": flight}, "acme")

        submit_flight("warm-up")
        futures = []
        for index in range(REQUEST_COUNT):
            futures.append(executor.submit(submit_flight, f"order-{index}"))
            time.sleep(0.1)
        cluster.processes["region0-0"].terminate()
        answers = [future.result() for future in futures if not future.exception()]
        statuses = [status for status, _ in answers]
        messages = {answer["error"]["message"] for status, answer in answers if status == 504}
        return "no unknown outcome", (statuses, messages), any("shutting down" in message for message in messages)


run_reproduction(reproduce_bug)
