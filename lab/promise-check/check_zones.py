"""The promises of docs/cli.md for `zones sync`. check.py judges the verdicts of the plans that it saves."""

import bisect
from typing import TYPE_CHECKING

from http_client import NO_ANSWER, NOT_CONNECTED
from zone_load import PERMANENT_AREAS, REFERENCE_PREFIX, Record, get_area

if TYPE_CHECKING:
    from check import Checker

# A request with an unknown outcome can still save plans for this long.
LINGER_SECONDS = 15


def check_zones(checker: "Checker") -> None:
    active: dict[str, Record] = {}
    closed_areas: set[int] = set()
    positions = [""]
    states: list[list[str]] = [[]]
    for entry in checker.saved:
        if entry["reference"].startswith(REFERENCE_PREFIX) and entry["status"] == "admitted":
            for target_id in entry["plan"].get("replaces", []):
                active.pop(target_id, None)
            if entry["plan"].get("constraints"):
                active[entry["id"]] = entry
            identifiers = sorted(item["reference"].removeprefix(REFERENCE_PREFIX) for item in active.values())
            areas = {*map(get_area, identifiers)} & {*PERMANENT_AREAS}
            checker.expect("a sync never opens what all files close", areas >= closed_areas, identifiers, entry)
            closed_areas = areas
            positions.append(entry["position"])
            states.append(identifiers)
    previous = None
    for event in checker.events["zone_sync"]:
        is_truncated = event["is_truncated"] and event["status"] != 503
        expected_statuses = (400,) if is_truncated else (200, 503, 504)
        is_documented = event["status"] in (*expected_statuses, 429, NO_ANSWER, NOT_CONNECTED)
        checker.expect("a sync gets 400 exactly for a truncated file", is_documented, event)
        if event["status"] == 400:
            continue
        if event["status"] != 200 or has_rival(checker, event):
            previous = None
            continue
        changes = event["answer"]["changes"]
        is_saved = all(checker.saved_by_id.get(change["id"], {}).get("status") == "admitted" for change in changes)
        if checker.expect("a sync reports only admitted plans", is_saved, event) and changes:
            position = max(checker.saved_by_id[change["id"]]["position"] for change in changes)
            identifiers = states[bisect.bisect(positions, position) - 1]
            is_equal = identifiers == sorted(event["radii"]) and "defect" not in event["answer"]
            checker.expect("after a sync the closures equal the file", is_equal, identifiers, event)
        if previous:
            is_right = bool(changes) == (previous["radii"] != event["radii"])
            checker.expect("a sync saves plans exactly if the file has changed", is_right, previous, event)
        previous = event


def has_rival(checker: "Checker", event: Record) -> bool:
    return any(
        other is not event
        and not other["is_truncated"]
        and other["sent"] < event["time"]
        and other["time"] + LINGER_SECONDS * (other["status"] in (504, NO_ANSWER)) > event["sent"]
        for other in checker.events["zone_sync"]
    )
