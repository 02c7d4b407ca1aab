"""Compares a salvage's report and its successor's plans with what the clients saw. Each check yields violations."""

import bisect
from collections.abc import Iterator, Mapping, Sequence

from airspace import CORRIDORS_BY_CELL, NETWORK_BY_CORRIDOR, NETWORKS
from cluster_harness import Json
from salvage_load import Exchange
from serial_rule import REDACTED, Plan, SerialHistory

UNKNOWN_STATUSES = (0, 504)


def get_partition(name: str, shard_map: Json) -> int:
    """Returns the partition of a cell or corridor in shard_map."""
    if name in CORRIDORS_BY_CELL:
        zone = int(name, 16) >> 27 & (1 << 25) - 1
    else:
        zone = shard_map["network_zones"][list(NETWORKS).index(NETWORK_BY_CORRIDOR[name])]
    if shard_map["first_zones"]:
        index = bisect.bisect(shard_map["first_zones"], zone)
        return shard_map["range_partitions"][index] if shard_map.get("range_partitions") else index
    partition_count = len(shard_map.get("partition_shards", range(shard_map["shard_count"])))
    return ((zone >> 6) * 0x9E3779B97F4A7C15 % (1 << 64) >> 32) % partition_count


def has_equal_verdict(answer: Json, entry: Json) -> bool:
    """A core may be redacted in either argument."""

    def describe_verdict(verdict: Json) -> tuple[str, str, Json]:
        conflict = verdict.get("conflict", {})
        return verdict["status"], verdict["position"], conflict | {"core": len(conflict.get("core", []))}

    first_core, second_core = (set(item.get("conflict", {}).get("core", [])) - {REDACTED} for item in (answer, entry))
    return describe_verdict(answer) == describe_verdict(entry) and (
        first_core <= second_core or second_core <= first_core
    )


def check_clients(exchanges: Sequence[Exchange], report: Json, entries: Mapping[str, Json]) -> Iterator[str]:
    """Each acknowledged plan is kept unchanged, in doubt, or above the known positions of only damaged partitions."""
    doubtful_ids = {item["id"] for item in report["in_doubt"]}
    references = {entry["reference"] for entry in entries.values()}
    plans_by_id = {item.answer["id"]: item.plan for item in exchanges if item.status in (200, 202)}
    for exchange in exchanges:
        answer, plan = exchange.answer, exchange.plan
        if exchange.status not in (200, 202):
            if exchange.status not in UNKNOWN_STATUSES and plan["reference"] in references:
                yield f"a refused plan is saved: {exchange}"
        elif answer["id"] in doubtful_ids:
            if answer.get("position", answer["session"]) <= report["cut"]:
                yield f"a plan at or below the cut is in doubt: {answer}"
        elif entry := entries.get(answer["id"]):
            if exchange.status == 200 and not has_equal_verdict(answer, entry):
                yield f"the verdict {answer} has changed to {entry}"
        else:
            position = answer.get("position", answer["session"])
            contents = [plan, *(plans_by_id[target_id] for target_id in plan.get("replaces", []))]
            names = set().union(*(Plan(content).touched_names for content in contents))
            partitions = [report["partitions"][get_partition(name, report["shard_map"])] for name in names]
            if position <= report["cut"] or any(
                partition["complete"] or position <= partition["known_through"] for partition in partitions
            ):
                yield f"an acknowledged plan is missing without a report: {exchange}"


def check_history(report: Json, entries: Mapping[str, Json]) -> Iterator[str]:
    """The serial rule holds outside the lost range, the active plans fit together, and no replaced plan is active."""
    history = SerialHistory()
    for plan_id, entry in entries.items():
        if "change" in entry["plan"]:
            continue
        plan = Plan(entry["plan"])
        if not report["cut"] < entry["position"] <= report["through"]:
            if (expected_status := history.compute_status(plan, history.plans.__contains__)) != entry["status"]:
                yield f"the serial rule gives {expected_status} for {entry}"
        history.append_plan(plan_id, plan, entry["status"])
    for resource in filter(history.is_violated, list(history.admitted_ids_by_resource)):
        yield f"the active plans overload {resource}"
    for plan_id in history.admitted_ids:
        if entries[plan_id]["active"] == (plan_id in history.replacement_ids):
            yield f"a plan whose replacement is {history.replacement_ids.get(plan_id)} is listed as {entries[plan_id]}"


def check_withdrawals(
    exchanges: Sequence[Exchange], report: Json, entries: Mapping[str, Json], known_seconds: float
) -> Iterator[str]:
    """The salvage replaces only reported plans. A closure keeps each cell and slot that no started flight reserves."""
    withdrawals = {item["replaced_by"]: item for item in report["withdrawals"]}
    sent_targets = {item.plan["reference"]: set(item.plan.get("replaces", [])) for item in exchanges}
    for plan_id, entry in entries.items():
        target_ids = set(entry["plan"].get("replaces", []))
        if target_ids and plan_id not in withdrawals and target_ids != sent_targets.get(entry["reference"]):
            yield f"neither a client nor the report has the replacement {entry}"
    active_plans = [Plan(entry["plan"]) for entry in entries.values() if entry.get("active")]
    for replacement_id, withdrawal in withdrawals.items():
        if replacement_id not in entries or entries[withdrawal["id"]]["active"]:
            yield f"the successor lacks the withdrawal {withdrawal}"
            continue
        original, remainder = Plan(entries[withdrawal["id"]]["plan"]), Plan(entries[replacement_id]["plan"])
        for resource, constraints in original.constraints.items():
            is_reserved = any(resource in plan.layers for plan in active_plans)
            lost_types = {item["type"] for item in constraints if "cells" in item}
            lost_types -= {item["type"] for item in remainder.constraints[resource]}
            if "freeze" in lost_types or (lost_types and not is_reserved):
                yield f"{resource} is opened without need by {withdrawal}"
        if original.clearance_seconds <= known_seconds < original.flight_end_seconds:
            for resource in original.layers.keys() - remainder.layers.keys():
                networks = {(NETWORK_BY_CORRIDOR[name], resource[1]) for name in CORRIDORS_BY_CELL[resource[0]]}
                if not any(plan.resources & {resource, *networks} for plan in active_plans):
                    yield f"a started flight loses {resource} without need by {withdrawal}"
