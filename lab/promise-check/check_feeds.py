"""Checks the feeds of a history: ordered events have no gap and no repetition, and early ones are true."""

import json
from collections import defaultdict
from dataclasses import dataclass, field
from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    from check import Checker

Record = dict[str, Any]


@dataclass
class EarlyEvents:
    """What a subscriber was told of one plan before the feed reached its position."""

    replaced_ids: set[str] = field(default_factory=set)
    covered_ids: set[str] = field(default_factory=set)
    ids_by_connection: dict[int, set[str]] = field(default_factory=lambda: defaultdict(set))
    # On these connections, an event named a flight before its verdict, and so follows that verdict again.
    premature_connections: set[int] = field(default_factory=set)


def list_named_ids(data: Record) -> set[str]:
    return {*data.get("replaced", []), *data.get("covered", [])}


class SubscriberChecker:
    """Follows the events of one subscriber, across its connections."""

    def __init__(self, checker: "Checker", first_event: Record) -> None:
        self.checker = checker
        self.operator: str = first_event["operator"]
        self.position: str = first_event["data"]["position"]
        self.reads_all_plans = not checker.cluster["is_secure"] or self.operator == "authority"
        self.early_by_position: dict[str, EarlyEvents] = defaultdict(EarlyEvents)

    def check_event(self, event: Record) -> None:
        data, after = event["data"], self.position
        self.position = data["position"]
        plan_position = data["plan"]["position"] if data["type"] != "progress" else None
        entries = self.checker.list_visible("authority", after, self.position)
        # 0.3.0, on which an upgrade run starts, appends a cursor to the position.
        is_right = after <= self.position == event["id"].split(".")[0]
        for entry in entries:
            is_right &= self.check_passed_entry(event, entry, data if entry["position"] == plan_position else {})
        if plan_position and plan_position > self.position:
            is_right &= self.check_early_event(event)
        elif plan_position:
            is_right &= bool(entries) and plan_position == entries[-1]["position"] == self.position
        self.checker.expect("the feed has no gap and no repetition", is_right, after, event)

    def check_early_event(self, event: Record) -> bool:
        """An early event may omit flights of a failed shard, but names one that is new on its connection."""
        data = event["data"]
        entry = self.checker.saved_by_position.get(data["plan"]["position"])
        if not entry:
            return False
        early, named_ids = self.early_by_position[entry["position"]], list_named_ids(data)
        is_new = not named_ids <= early.ids_by_connection[event["connection"]]
        early.ids_by_connection[event["connection"]] |= named_ids
        early.replaced_ids.update(data["replaced"])
        early.covered_ids.update(data["covered"])
        if any(self.checker.saved_by_id[i]["position"] > self.position for i in self.select_own(entry, named_ids)):
            early.premature_connections.add(event["connection"])
        self.check_plan(event, entry)
        self.check_covered_ids(event, entry, set(data["covered"]), is_complete=False)
        return (
            is_new
            and (self.reads_all_plans or entry["operator"] != self.operator)
            and data["type"] == ("replacement" if data["replaced"] else "closure")
            and set(data["replaced"]) <= self.list_replaced_ids(entry)
        )

    def check_passed_entry(self, event: Record, entry: Record, data: Record) -> bool:
        """data is empty if the feed passed the entry without an event. Early events must then have said everything."""
        early = self.early_by_position.pop(entry["position"], EarlyEvents())
        replaced_ids, covered_ids = self.list_replaced_ids(entry), set(data.get("covered", []))
        self.check_covered_ids(event, entry, covered_ids if data else early.covered_ids, is_complete=True)
        self.check_reopened_ids(event, entry, set(data.get("reopened", [])))
        is_visible = self.checker.is_visible(self.operator, entry)
        if not data:
            must_repeat = bool(replaced_ids) and event["connection"] in early.premature_connections
            return not is_visible and not must_repeat and early.replaced_ids == replaced_ids
        self.check_plan(event, entry)
        reopened_ids = set(data.get("reopened", []))
        is_new = not list_named_ids(data) | reopened_ids <= early.ids_by_connection[event["connection"]]
        notice_type = "replacement" if replaced_ids else "closure" if covered_ids else "reopened"
        return (
            (is_visible or is_new or event["connection"] in early.premature_connections)
            and (is_visible or bool(replaced_ids or covered_ids or reopened_ids))
            and data["type"] == ("verdict" if is_visible else notice_type)
            and sorted(data.get("replaced", [])) == sorted(replaced_ids)
        )

    def check_reopened_ids(self, event: Record, entry: Record, reopened_ids: set[str]) -> None:
        """A closure must be named if it left an earlier flight that was never replaced, and may be only if it left one."""
        checker, plans = self.checker, self.checker.history.plans
        target_ids = entry["plan"].get("replaces", []) if entry["status"] == "admitted" else []
        is_right = reopened_ids <= {"redacted", *target_ids}
        for target_id in (i for i in target_ids if plans[i].constraints and not self.reads_all_plans):
            freed_ids = checker.list_covered_ids(plans[target_id], checker.get_slot(event["time"]) + 1)
            freed_ids -= checker.list_covered_ids(plans[entry["id"]], 0) | set(checker.history.replacement_ids)
            if any(checker.saved_by_id[i]["position"] < entry["position"] for i in self.select_own(entry, freed_ids)):
                checker.expect("the feed reports each reopening", bool(reopened_ids & {"redacted", target_id}), entry)
            if target_id in reopened_ids:
                is_right &= bool(self.select_own(entry, checker.list_covered_ids(plans[target_id], 0)))
        checker.expect("a reopened closure covered the operator's flight", is_right, event)

    def check_plan(self, event: Record, entry: Record) -> None:
        if self.checker.is_visible(self.operator, entry):
            self.checker.check_verdict(event, event["data"]["plan"])
        elif self.checker.is_hidden(self.operator, entry["id"]):
            is_leaked = any(json.dumps(entry[name]) in json.dumps(event["data"]) for name in ("id", "reference"))
            self.checker.expect("the feed hides other operators' flights", not is_leaked, event)

    def check_covered_ids(self, event: Record, entry: Record, covered_ids: set[str], is_complete: bool) -> None:
        """Even a complete list may omit what was replaced at any later time."""
        checker = self.checker
        plan, replacement_ids = checker.history.plans[entry["id"]], checker.history.replacement_ids
        if self.reads_all_plans or not (plan.constraints or covered_ids):
            return
        required_ids = set()
        if is_complete and entry["id"] not in replacement_ids:
            future_ids = checker.list_covered_ids(plan, checker.get_slot(event["time"]) + 1)
            required_ids = {i for i in self.select_own(entry, future_ids) if i not in replacement_ids}
        is_right = covered_ids <= self.select_own(entry, checker.list_covered_ids(plan, 0))
        is_right &= all(self.is_reported(i, covered_ids, entry["position"]) for i in required_ids)
        checker.expect("the feed reports closures over own flights", is_right, sorted(required_ids), entry["id"], event)

    def is_reported(self, flight_id: str, covered_ids: set[str], closure_position: str) -> bool:
        """An amendment above the closure may follow the event, which then names its target."""
        is_later = self.checker.saved_by_id.get(flight_id, {}).get("position", "") > closure_position
        target_ids = self.checker.history.plans[flight_id].target_ids if is_later else ()
        return flight_id in covered_ids or any(self.is_reported(i, covered_ids, closure_position) for i in target_ids)

    def list_replaced_ids(self, entry: Record) -> set[str]:
        return self.select_own(entry, set(self.checker.history.plans[entry["id"]].target_ids))

    def select_own(self, entry: Record, plan_ids: set[str]) -> set[str]:
        """Returns the subscriber's plans among plan_ids, or none if the entry has no effect."""
        saved_by_id = self.checker.saved_by_id
        saved_ids = saved_by_id.keys() & plan_ids if entry["status"] == "admitted" else ()
        return {plan_id for plan_id in saved_ids if self.checker.is_visible(self.operator, saved_by_id[plan_id])}


def check_feeds(checker: "Checker") -> None:
    subscribers: dict[str, SubscriberChecker] = {}
    for event in checker.events["feed"]:
        if event["subscriber"] not in subscribers:
            subscribers[event["subscriber"]] = SubscriberChecker(checker, event)
        subscribers[event["subscriber"]].check_event(event)
