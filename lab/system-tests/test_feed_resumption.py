"""Through each client, a feed that is resumed at any event reports what a model of the history expects."""

import itertools
import json
import os
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from typing import NamedTuple

import pytest

from cluster_harness import Cluster, create_flight, create_plan, create_window, format_time, wait_until
from cluster_harness.deployment import SCOPES_BY_OPERATOR
from cluster_harness.grpc_api import GrpcCall, decode_fields, encode_field
from cluster_harness.scenarios import DAY_SECONDS, advance_clocks

SEED = int(os.environ.get("FEED_SEED", "1"))
# Each connection reads a whole page, so the duration of the last phase is inversely proportional to this.
EVENTS_PER_CONNECTION = int(os.environ.get("FEED_EVENTS_PER_CONNECTION", "5"))
OPERATORS = ["acme", "bolt"]
SUBSCRIBERS = [*OPERATORS, "authority"]
SHARD_0_NODES = ["region0-0", "region1-0", "region2-0"]
SHARD_1_NODES = ["region0-1", "region1-1", "region2-1"]
LIST_NAMES = ["replaced", "covered", "reopened"]
GRPC_VERDICT_TYPE = 1


class SavedPlan(NamedTuple):
    operator: str
    is_closure: bool
    # Pairs of a cell and an hour.
    area: frozenset


class History:
    """Files random plans, and derives the expected facts: triples of a plan's position, a kind and a value."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.generator = random.Random(SEED)
        self.references = (f"plan {index}" for index in itertools.count())
        self.start = cluster.get_time() // 60 * 60 + 3600
        self.active_by_id = {}
        self.facts_by_subscriber = {name: set() for name in SUBSCRIBERS}

    def file_plan(self, operator, area=frozenset(), target_ids=(), *, is_closure=False, reference=None):
        parts = [{"cells": [cell], **create_window(self.start + 3600 * hour)} for cell, hour in sorted(area)]
        self.generator.shuffle(parts)
        name, fields = ("constraints", {"type": "freeze"}) if is_closure else ("reservations", {"layers": [0]})
        effects = {name: [part | fields for part in parts], "replaces": list(target_ids)}
        verdict = self.cluster.submit_plan(create_plan(operator, reference or next(self.references), **effects), None)
        self.add_fact(operator, verdict, "verdict", operator)
        if verdict["status"] == "admitted":
            self.apply_plan(verdict, SavedPlan(operator, is_closure, frozenset(area)), target_ids)
        return verdict["id"]

    def apply_plan(self, verdict, plan, target_ids):
        target_by_id = {target_id: self.active_by_id.pop(target_id) for target_id in target_ids}
        for target_id, target in target_by_id.items():
            self.add_fact(target.operator, verdict, "replaced", target_id)
        for flight_id in self.list_ids(is_closure=False):
            flight = self.active_by_id[flight_id]
            if plan.is_closure and flight.area & plan.area:
                self.add_fact(flight.operator, verdict, "covered", flight_id)
                continue
            for target_id, target in target_by_id.items():
                if target.is_closure and flight.area & target.area:
                    self.add_fact(flight.operator, verdict, "reopened", target_id)
        if plan.area:
            self.active_by_id[verdict["id"]] = plan

    def add_fact(self, operator, verdict, kind, value):
        for name in {operator, "authority"} & set(SUBSCRIBERS):
            self.facts_by_subscriber[name].add((verdict["position"], kind, value))

    def list_ids(self, *, is_closure):
        return [plan_id for plan_id, plan in self.active_by_id.items() if plan.is_closure == is_closure]

    def file_random_plans(self, cells, plan_count):
        """It replaces only the plans of this call, so that it needs only the shards of cells."""
        generator, earlier_ids = self.generator, set(self.active_by_id)
        pairs = list(itertools.product(cells, range(3)))
        for _ in range(plan_count):
            is_closure = generator.random() < 0.4
            area = generator.sample(pairs, generator.randint(1, 4 if is_closure else 2))
            ids = [plan_id for plan_id in self.list_ids(is_closure=is_closure) if plan_id not in earlier_ids]
            action = generator.choice(["create", "create", "amend", "cancel", "withdraw"]) if ids else "create"
            if action == "create" and not (is_closure and len(ids) > 1):
                self.file_plan("city" if is_closure else generator.choice(OPERATORS), area, is_closure=is_closure)
            elif action == "withdraw":
                self.file_plan("authority", target_ids=generator.sample(ids, min(2, len(ids))))
            else:
                target_id = generator.choice(ids)
                new_area = [] if action == "cancel" else area
                self.file_plan(self.active_by_id[target_id].operator, new_area, [target_id], is_closure=is_closure)


def stream_http(cluster, operator, node, after):
    for event in cluster.stream_events(f"/v1/feed?after={after}", node=node, operator=operator):
        if event.type != "error":
            yield event.data


def stream_grpc(cluster, operator, node, after):
    metadata = {name.lower(): value for name, value in cluster.create_headers(operator).items()}
    port, ca_file = cluster.nodes[node]["grpc_port"], cluster.cluster_directory / "ca.crt"
    for message in GrpcCall(port, "WatchFeed", encode_field(1, after), metadata, ca_file).stream_messages():
        fields = decode_fields(message)
        event = {"type": "verdict" if fields[1] == [GRPC_VERDICT_TYPE] else "other", "position": fields[2][0].decode()}
        for name, number in zip(LIST_NAMES, (4, 5, 7), strict=True):
            event[name] = [value.decode() for value in fields[number]]
        for plan in map(decode_fields, fields[3]):
            values = decode_fields(plan[1][0])[3][0], plan[2][0], plan[3][0]
            event["plan"] = dict(zip(("position", "operator", "reference"), map(bytes.decode, values), strict=True))
        yield event


def stream_java(cluster, operator, node, after):
    options = [f"--after={after}", "--json", f"--endpoint={cluster.get_endpoint(node)}"]
    process = cluster.start_command("watch", *options, operator=operator)
    try:
        line_count = 0
        while process.poll() is None:
            lines = process.read_result().stdout.split("\n")[line_count:-1]
            line_count += len(lines)
            yield from map(json.loads, lines)
            # The command prints no progress, but the caller must notice the end of the test.
            yield {"position": after}
            time.sleep(0.1)
    finally:
        process.kill()


def create_python_stream(skyway):
    def stream_python(cluster, operator, node, after):
        options = {"token": cluster.tokens[operator], "ca_file": cluster.cluster_directory / "ca.crt"}
        with skyway.SkywayClient([cluster.get_endpoint(node)], **options) as client, client.open_feed(after) as feed:
            yield from feed

    return stream_python


def follow_feed(cluster, stream, operator, after, events_per_connection, stop_event):
    """Returns the events through the operator's last plan. Each connection goes to the next node."""
    events = []
    for node in itertools.cycle(SHARD_0_NODES):
        end_count = len(events) + events_per_connection
        with closing(stream(cluster, operator, node, after)) as connection:
            for event in connection:
                assert not stop_event.is_set(), f"the feed is at {after}"
                after = max(after, event["position"])
                if plan := event.get("plan"):
                    events.append(event)
                    if (event["type"], plan["operator"], plan["reference"]) == ("verdict", operator, "end"):
                        return events
                    if len(events) == end_count:
                        break
        assert not stop_event.is_set(), f"the feed is at {after}"
        # An early event does not advance the feed, so the next connection starts with it again.
        time.sleep(0.2 if len(events) < end_count or is_early(events[-1]) else 0)
    raise AssertionError("unreachable")


def is_early(event):
    return event["position"] < event["plan"]["position"]


def list_facts(events):
    facts = {
        (event["plan"]["position"], name, value)
        for event in events
        for name in LIST_NAMES
        for value in event.get(name, [])
    }
    verdicts = [event["plan"] for event in events if event["type"] == "verdict"]
    return facts | {(plan["position"], "verdict", plan["operator"]) for plan in verdicts}


def file_old_flights(cluster):
    """Returns the operators of two flights in different shards, which have ended two days ago."""
    start = cluster.get_time() + 60
    operator_by_id = {
        cluster.submit_plan(create_flight("old", start, cells=cells[:1], operator=operator))["id"]: operator
        for operator, cells in zip(OPERATORS, cluster.group_cells_by_shard(), strict=True)
    }
    advance_clocks(cluster, 2 * DAY_SECONDS, confirms_time=False)
    for operator, scopes in SCOPES_BY_OPERATOR.items():
        cluster.issue_token(operator, scopes)
    cluster.run_command("cluster", "confirm-time", format_time(cluster.get_time()))
    return operator_by_id


def archive_flights(cluster, plan_ids):
    cluster.run_command("archive", "--older-than-days=1", f"--directory={cluster.directory / 'archive'}")
    for plan_id in plan_ids:
        wait_until(lambda i=plan_id: cluster.send_request(f"/v1/plans/{i}").status == 410, 60, "it is removed")


def test_feed_reports_a_withdrawal_early_behind_that_of_an_archived_flight_of_the_failed_shard(skyway):
    with Cluster(region_count=1, shard_count=2, is_secure=True) as cluster:
        old_ids = list(file_old_flights(cluster))
        cells = cluster.group_cells_by_shard()[0][:1]
        flight = cluster.submit_plan(create_flight("new", cluster.get_time() + 3600, cells=cells))
        cluster.submit_plan(create_plan("authority", "old", replaces=old_ids))
        archive_flights(cluster, old_ids)
        cluster.kill_nodes("region0-1")
        cluster.submit_plan(create_plan("authority", "new", replaces=[flight["id"]]))

        options = {"token": cluster.tokens["acme"], "ca_file": cluster.cluster_directory / "ca.crt"}
        with skyway.SkywayClient([cluster.get_endpoint()], **options) as client:
            events = itertools.islice(client.open_feed(flight["position"]), 200)
            assert any(flight["id"] in event.get("replaced", []) for event in events)


@pytest.mark.slow
def test_resumed_feeds_equal_the_model_across_an_archive_a_layout_change_and_a_shard_outage(skyway):
    streams = [stream_http, stream_grpc, create_python_stream(skyway), stream_java]
    options = {"airspace": {"default_capacity": 1000}, "init_options": ["--partitions=1"]}
    stop_event, futures = threading.Event(), {}
    with Cluster(shard_count=2, is_secure=True, **options) as cluster, ThreadPoolExecutor(32) as pool:
        old_operator_by_id = file_old_flights(cluster)
        history = History(cluster)
        after = cluster.submit_plan(create_flight("start", history.start + DAY_SECONDS))["position"]

        def start_followers(phase, events_per_connection):
            """The slow start of a JVM allows only one Java subscriber, with long connections."""
            for stream, operator in itertools.product(streams, SUBSCRIBERS):
                if stream is not stream_java or operator == "acme":
                    count = events_per_connection * (8 if stream is stream_java else 1)
                    future = pool.submit(follow_feed, cluster, stream, operator, after, count, stop_event)
                    futures[phase, stream.__name__, operator] = future

        def select_cells():
            return [cells[:2] for cells in cluster.group_cells_by_shard()]

        try:
            start_followers("unbroken", 1000)
            history.active_by_id |= {i: SavedPlan(name, False, frozenset()) for i, name in old_operator_by_id.items()}
            history.file_plan("authority", target_ids=list(old_operator_by_id))
            history.file_random_plans(sum(select_cells(), []), 40)
            archive_flights(cluster, old_operator_by_id)
            cluster.run_command("layout", "change", "--partitions=2")
            cluster.wait_until_healthy()
            cells, other_cells = select_cells()
            history.file_random_plans(cells + other_cells, 40)

            # Shard 0 stores the diversion because of its target, and never gets the cancellation.
            flight_id = history.file_plan("acme", [(cells[0], 3)])
            history.file_plan("acme", target_ids=[history.file_plan("acme", [(other_cells[0], 3)], [flight_id])])
            flight_id = history.file_plan("acme", [(cells[1], 3)])
            closure_id = history.file_plan("city", [(cells[1], 3), (other_cells[0], 3)], is_closure=True)
            for node in SHARD_0_NODES:
                cluster.read_plan(closure_id, node=node)
            cluster.kill_nodes(*SHARD_1_NODES)
            history.file_random_plans(cells, 20)
            history.file_plan("authority", target_ids=[flight_id])

            def has_early_withdrawal():
                events = itertools.islice(stream_http(cluster, "acme", SHARD_0_NODES[0], after), 100)
                return any(flight_id in event.get("replaced", []) for event in events)

            wait_until(has_early_withdrawal, 90, "the feed reports the withdrawal early")
            start_followers("resumed in the outage", 100)
            time.sleep(4)
            cluster.start_nodes(*SHARD_1_NODES)
            end_positions = {
                name: cluster.read_plan(history.file_plan(name, [(cells[0], 4)], reference="end"))["position"]
                for name in SUBSCRIBERS
            }
            start_followers("resumed repeatedly", EVENTS_PER_CONNECTION)
            for key, future in futures.items():
                events, operator = future.result(300), key[-1]
                expected = {
                    fact for fact in history.facts_by_subscriber[operator] if fact[0] <= end_positions[operator]
                }
                assert {kind for _, kind, _ in expected} == {"verdict", *LIST_NAMES}, "the seed has too few cases"
                assert list_facts(events) == expected, key
                positions = [event["position"] for event in events if not is_early(event)]
                assert positions == sorted(set(positions)), key
        finally:
            stop_event.set()
