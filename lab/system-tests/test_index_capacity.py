"""A node whose conflict index is full."""

import itertools
import time

import pytest

from cluster_harness import Cluster, create_flight, create_plan, create_window, derive_cell, require, wait_until

BUCKET_SECONDS = 960
# One cell in each of 1,000 tiles of the index.
TILE_CELLS = [derive_cell(**{f"d{7 - digit}": index // 7**digit % 7 for digit in range(7)}) for index in range(1000)]


def get_future_bucket_start():
    return (int(time.time()) // BUCKET_SECONDS + 2) * BUCKET_SECONDS


def measure_used_fraction(cluster):
    metrics = cluster.read_metrics()
    size, free, limit = (
        sum(value for series, value in metrics.items() if series.startswith(f"skyway_index{part}_bytes"))
        for part in ("", "_free", "_limit")
    )
    return (size - free) / limit


def submit_surveys_until_refused(cluster, start, interval_seconds, attempt_count):
    """Returns the ids of the surveys before the first one that gets 429 in attempt_count attempts."""
    plan_ids = []
    for index in itertools.count():
        survey = create_flight("survey", start + interval_seconds * index, cells=TILE_CELLS, operator=f"acme{index}")
        for attempt_index in range(attempt_count):
            time.sleep(min(attempt_index, 1))
            if (response := cluster.send_request("/v1/plans", survey)).status != 429:
                break
        else:
            return plan_ids
        require("id" in response.body, f"survey {index} got {response}")
        plan_ids.append(response.body["id"])


@pytest.mark.slow
def test_cancelled_freezes_release_their_memory():
    with Cluster(region_count=1, heap_mib=640) as cluster:
        start, cancellations = get_future_bucket_start(), []
        freeze = {"type": "freeze", "cells": TILE_CELLS, **create_window(start - 120)}
        while len(cancellations) % 20 or measure_used_fraction(cluster) < 0.9:
            plan = create_plan(f"city{len(cancellations)}", "freeze")
            cancellations.append(plan | {"replaces": [cluster.submit_plan(plan | {"constraints": [freeze]})["id"]]})
        for cancellation in cancellations:
            cluster.submit_plan(cancellation)
        time.sleep(8)
        # Sixteen flights share each bucket, whose run is then longer than a freeze's record.
        submit_surveys_until_refused(cluster, start, 60, attempt_count=3)
        assert measure_used_fraction(cluster) >= 0.8


def test_full_index_accepts_a_cancellation_after_a_restart():
    with Cluster(region_count=1, heap_mib=512) as cluster:
        plan_ids = submit_surveys_until_refused(cluster, get_future_bucket_start(), BUCKET_SECONDS, attempt_count=2)
        cluster.terminate_nodes()
        cluster.launch_nodes()
        wait_until(
            lambda: cluster.are_healthy() or "exhausted" in str(cluster.read_health()), 300, "the index is loaded"
        )
        time.sleep(2)
        response = cluster.send_request("/v1/plans", create_plan("acme0", "cancellation", replaces=plan_ids[:1]))
        assert response.status == 200, response
