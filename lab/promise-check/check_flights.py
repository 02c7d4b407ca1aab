"""The promises for large plans, amendments and original_id. check.py judges their verdicts and their resends."""

import itertools
from collections import Counter
from collections.abc import Iterator
from typing import TYPE_CHECKING

from airspace import list_slots, parse_slot
from amendments import Record, parse_seconds
from cells import count_class_members
from serial_rule import Plan, get_layers

if TYPE_CHECKING:
    from check import Checker

MAX_UNCOMPACTED_CELL_COUNT = 10_000


def check_flights(checker: "Checker") -> None:
    check_amendments(checker)
    for entry in checker.saved:
        is_right = entry.get("original_id") in list_original_ids(checker, entry)
        checker.expect("original_id is the id of the first version", is_right, entry)
    for event, verdict in list_reports(checker):
        entry = checker.saved_by_id[verdict["id"]]
        if checker.is_visible(event["operator"], entry):
            checker.expect("original_id never changes", verdict.get("original_id") == entry.get("original_id"), event)
        if "plan" in verdict:
            check_content(checker, event, verdict["plan"], entry)


def list_reports(checker: "Checker") -> Iterator[tuple[Record, Record]]:
    """Yields each verdict of a saved plan that this release reported, with its event."""
    for event in checker.list_answered("submit", "plan", "listing", "final_listing") + checker.events["feed"]:
        answer = event["data"].get("plan", {}) if event["kind"] == "feed" else event["answer"]
        for verdict in answer.get("plans", [answer]):
            if verdict.get("id") in checker.versions and event["time"] > checker.upgrade_time:
                yield event, verdict


def describe_airspace(items: list[Record]) -> set[tuple[object, ...]]:
    """Returns the triples of reservations or constraints, with the number of cells that each one represents."""
    return {
        triple
        for item in items
        for triple in itertools.product(
            count_class_members(tuple(item.get("cells", ()))).items(), get_layers(item), list_slots(item)
        )
    }


def check_content(checker: "Checker", event: Record, plan: Record, entry: Record) -> None:
    expected, names = checker.versions[entry["id"]].content, ["constraints"]
    is_equal = True
    if checker.is_visible(event["operator"], entry):
        names.append("reservations")
        actual, saved = Plan(plan, plan.get("rule_version", 2)), checker.history.plans[entry["id"]]
        is_equal = all(plan[name] == expected[name] for name in ("operator", "reference"))
        is_equal &= not saved.layers or all(plan.get(n) == expected.get(n) for n in ("aircraft_id", "contact"))
        is_equal &= (actual.units, {*actual.target_ids}) == (saved.units, {*saved.target_ids})
        is_equal &= not saved.layers or actual.energy == saved.energy
    is_equal &= all(describe_airspace(plan.get(n, [])) == describe_airspace(expected.get(n, [])) for n in names)
    promise = "an amendment is its request, applied once" if "amendment" in entry["plan"] else "a plan stays whole"
    checker.expect(promise, is_equal, entry["id"], event["kind"], expected, plan)
    for cells in (constraint.get("cells", []) for constraint in plan.get("constraints", [])):
        if count_class_members(tuple(cells)).total() > MAX_UNCOMPACTED_CELL_COUNT:
            is_compact = len(cells) <= MAX_UNCOMPACTED_CELL_COUNT
            checker.expect("a large closure is written with H3 parents", is_compact, entry["id"], event["kind"])


def list_original_ids(checker: "Checker", entry: Record) -> set[str]:
    """Returns the permitted values. The manual fixes one only for a new flight and for the amendment of one flight."""
    plan = entry["plan"]
    targets = [checker.saved_by_id[i] for i in plan.get("replaces", []) if i in checker.saved_by_id]
    flights = [t for t in targets if t["operator"] == entry["operator"] and t["plan"].get("reservations")]
    is_current = all(request["sent"] > checker.upgrade_time for request in checker.list_requests(entry))
    if flights and is_current and (plan.get("reservations") or "amendment" in plan):
        return {flight.get("original_id") for flight in flights}
    return {entry["id"], *(target.get("original_id") for target in targets)}


def check_amendments(checker: "Checker") -> None:
    admitted = [entry for entry in checker.saved if entry["status"] == "admitted"]
    for target_id, count in Counter(i for entry in admitted for i in entry["plan"].get("replaces", [])).items():
        checker.expect("a version has at most one successor", count == 1, target_id)
    for entry in admitted:
        request = checker.list_requests(entry)[0]["body"]
        if "amendment" in entry["plan"]:
            target = checker.versions[entry["plan"]["replaces"][0]]
            is_late = target.is_late_request(request, parse_seconds(entry["filed_at"]))
            checker.expect("no change decided before valid_from is filed after it", not is_late, request, entry)
            is_unflown = target.states_unflown_route(request, parse_seconds(entry["filed_at"]), tolerance_seconds=120)
            checker.expect("no change counts an unflown route as passed", not is_unflown, request, entry)
        if checker.versions[entry["id"]].is_in_air and "release_after" not in request:
            slots = {slot for reservation in entry["plan"].get("reservations", []) for slot in list_slots(reservation)}
            has_no_gap = bool(slots) and slots >= {*range(parse_slot(entry["filed_at"]), max(slots))}
            checker.expect("a flight that was diverted in the air has no gap", has_no_gap, request, entry)
    for event in checker.list_answered("submit", statuses=(400,)):
        if version := checker.versions.get(event.get("amended_id")):
            is_permitted = version.may_refuse(event["body"], checker.get_wall_seconds(event["time"]) + 1)
            checker.expect("a valid amendment gets no 400", is_permitted, event["answer"], event["body"], version.route)
