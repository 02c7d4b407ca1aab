"""Plants one error at a time in a passing history, and requires the checker to report it."""

import argparse
import itertools
import sys
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

from airspace import format_time
from amendments import get_attempt_key, parse_seconds, transform_route
from cells import count_class_members, list_children
from check import Checker, read_events
from zone_load import REFERENCE_PREFIX


def select_events(events, kind, predicate=lambda event: True, status=200):
    return (e for e in events if e["kind"] == kind and e.get("status", status) == status and predicate(e))


def list_copies(events, predicate):
    """Returns every recorded copy of the first verdict that satisfies the predicate."""
    verdicts = []
    for event in events:
        answer = event.get("answer") or event.get("data") or {}
        verdicts += [item for item in (answer, answer.get("plan", {}), *answer.get("plans", [])) if "id" in item]
    plan_id = next(item["id"] for item in verdicts if "position" in item and predicate(item))
    return [item for item in verdicts if item["id"] == plan_id and "position" in item]


def lose_acknowledged_plan(events):
    plan_id = next(select_events(events, "submit", status=202))["answer"]["id"]
    for event in select_events(events, "final_listing"):
        event["answer"]["plans"] = [entry for entry in event["answer"]["plans"] if entry["id"] != plan_id]


def save_refused_plan(events):
    key = get_attempt_key(next(select_events(events, "submit")))
    for event in events:
        if event["kind"] == "submit" and get_attempt_key(event) == key:
            event |= {"status": 503, "retry_after": "1", "answer": {"error": {"code": "unavailable", "message": ""}}}


def change_reported_verdict(events):
    next(select_events(events, "submit", lambda e: "conflict" in e["answer"]))["answer"]["status"] = "admitted"


def admit_overload_everywhere(events):
    for verdict in list_copies(events, lambda item: item.get("conflict", {}).get("rule") == "capacity"):
        verdict["status"] = "admitted"
        del verdict["conflict"]


def admit_quarantined_plan_everywhere(events):
    for verdict in list_copies(events, lambda item: item["status"] == "quarantined"):
        verdict["status"] = "admitted"


def shrink_core_everywhere(events):
    for verdict in list_copies(events, lambda item: len(item.get("conflict", {}).get("core", [])) > 1):
        verdict["conflict"]["core"].pop()


def diverge_replica(events):
    [*select_events(events, "final_listing")][-1]["answer"]["plans"][0]["status"] = "changed"


def delay_first_attempts(events):
    key = get_attempt_key(next(select_events(events, "submit")))
    for event in events:
        if event["kind"] == "submit" and get_attempt_key(event) == key:
            event["sent"] += 60


def book_delayed_flight_twice(events):
    references = [event["body"]["plan"]["reference"] for event in select_events(events, "delayed_flight")]
    for event in select_events(events, "final_listing"):
        for entry in event["answer"]["plans"]:
            if entry["reference"] in references:
                entry["status"] = "admitted"


def accept_second_review(events):
    event = next(select_events(events, "review"))
    events.append(event | {"answer": {"review": event["answer"]["review"] | {"id": "other"}}})


def book_refused_flights(events):
    for event in events:
        if event["kind"] == "delayed_flight":
            event["status"] = 503


def change_occupancy(events):
    next(select_events(events, "occupancy", lambda e: e["answer"]["entries"]))["answer"]["entries"][0]["units"] += 1


def change_digest(events):
    [*select_events(events, "state")][-1]["answer"]["digest"] = "0"


def answer_session_from_old_state(events):
    states = [*select_events(events, "state")]
    states[-1]["answer"] = states[0]["answer"]


def omit_listed_plan(events):
    next(select_events(events, "listing", lambda e: len(e["answer"]["plans"]) > 2))["answer"]["plans"].pop(1)


def omit_feed_event(events):
    events.remove([*select_events(events, "feed", lambda e: e["data"]["type"] == "verdict")][100])


def acknowledge_on_minority(events):
    for interval in select_events(events, "interval", lambda e: "available" in e):
        interval["isolated"] = interval["available"]


def open_api_early(events):
    event = next(select_events(events, "rejoin"))
    event |= {"status": 503, "time": event["sent"] + 1}


def refuse_after_recovery(events):
    """A stall of the recorder just before the interval must not hide the error."""
    for interval in [*select_events(events, "interval", lambda e: "isolated" in e)]:
        interval["recovered"] = interval["isolated"]
        events.append({"kind": "recorder_stall", "sent": interval["sent"] - 2, "time": interval["sent"] - 1})


def answer_only_after_fault(events):
    """A stall of the recorder after the interval must not hide the error."""
    event = next(select_events(events, "submit", status=200))
    start = events[-1]["time"] + 10
    events.append({"kind": "interval", "sent": start, "time": start + 10, "available": [event["node"]]})
    events.append({"kind": "recorder_stall", "sent": start + 11, "time": start + 12})
    events.append(event | {"sent": start + 3, "time": start + 13})


def decide_before_filing(events):
    entries = (entry for event in select_events(events, "final_listing") for entry in event["answer"]["plans"])
    next(entry for entry in entries if "decided_at" in entry)["decided_at"] = "2000-01-01T00:00:00Z"


def report_replaced_plan_as_active(events):
    answer = next(select_events(events, "plan", lambda e: "replaced_by" in e["answer"]))["answer"]
    answer["active"] = True


def leak_core_member(events):
    event = next(
        select_events(events, "submit", lambda e: "redacted" in e["answer"].get("conflict", {}).get("core", []))
    )
    entries = (entry for page in select_events(events, "final_listing") for entry in page["answer"]["plans"])
    event["answer"]["conflict"] = next(entry["conflict"] for entry in entries if entry["id"] == event["answer"]["id"])


def omit_dependencies(events):
    event = next(select_events(events, "plan", lambda e: e["answer"].get("conflict", {}).get("core")))
    event["answer"]["applied_set"] = {"through": "", "plus": [event["id"]]}


def answer_latest_from_old_state(events):
    states = [*select_events(events, "state")]
    states[-1] |= {"answer": states[0]["answer"], "session": None, "consistency": "latest"}


def clear_closed_flight(events):
    answer = next(select_events(events, "clearance", lambda e: e["answer"].get("denial") == "closed"))["answer"]
    answer |= {"cleared": True, "denial": None}


def clear_withdrawn_flight(events):
    withdrawals = select_events(events, "submit", lambda e: e["plan"].get("unless_started"))
    withdrawn_ids = {e["plan"]["replaces"][0] for e in withdrawals if e["answer"].get("status") == "admitted"}
    next(select_events(events, "clearance", lambda e: e["id"] in withdrawn_ids))["answer"]["cleared"] = True


def insert_early_events(events, event_count, **fields):
    """Sends a plan to the authority early, before its verdict event, and returns that."""
    feed = [*select_events(events, "feed", lambda e: e["operator"] == "authority")]
    previous, event = next(
        (previous, event)
        for previous, event in itertools.pairwise(feed)
        if event["data"]["type"] == "verdict" and event["data"]["replaced"]
    )
    data = event["data"] | {"type": "replacement", "position": previous["id"]} | fields
    index = events.index(event)
    events[index:index] = [event | {"id": previous["id"], "data": data}] * event_count
    return event


def repeat_early_event(events):
    insert_early_events(events, 2)


def invent_early_withdrawal(events):
    insert_early_events(events, 1, replaced=["0" * 48])


def omit_verdict_after_early_event(events):
    events.remove(insert_early_events(events, 1))


def omit_covered_flights(events):
    for event in select_events(events, "feed"):
        event["data"]["covered"] = []


def answer_on_stale_node(events):
    events.append({"kind": "interval", "sent": 0, "time": events[-1]["time"], "isolated": events[0]["nodes"][:1]})


def lose_answer_at_termination(events):
    event = next(select_events(events, "submit"))
    event["status"] = "no_answer"
    events.append({"kind": "interval", "sent": event["sent"], "time": event["time"], "terminated": [event["node"]]})


def report_minority_as_healthy(events):
    for event in select_events(events, "health", status=503):
        event["status"] = 200
    answer_on_stale_node(events)
    events[:] = [event for event in events if event["kind"] != "recorder_stall"]


def change_rule_version(events):
    plan = next(select_events(events, "final_listing"))["answer"]["plans"][-1]["plan"]
    plan["rule_version"] = 1


def admit_conflicting_change_everywhere(events):
    def is_conflicting_change(item):
        rule = item.get("conflict", {}).get("rule")
        return "change" in item.get("plan", {}) and rule in ("capacity", "corridor")

    for verdict in list_copies(events, is_conflicting_change):
        verdict["status"] = "admitted"


def lose_acknowledged_change(events):
    next(select_events(events, "change"))["answer"]["id"] = "lost"


def answer_latest_from_old_version(events):
    for event in select_events(events, "configuration"):
        event |= {"version": 0, "ids": []}


def accept_revoked_token(events):
    next(select_events(events, "token_probe", status=401))["status"] = 200


def accept_suspended_operator(events):
    next(select_events(events, "token_probe", status=403))["status"] = 200


def exceed_quota(events):
    event = next(select_events(events, "quota_probe"))
    event["statuses"] = [200] * len(event["statuses"])


def restore_other_digest(events):
    next(select_events(events, "command", lambda e: e["arguments"][0] == "restore"))["output"] = "digest 0"


def list_amendment_copies(events, predicate):
    """Returns the copies of the first admitted amendment whose request satisfies the predicate."""
    requests = select_events(events, "submit", lambda e: "amended_id" in e and e["answer"]["status"] == "admitted")
    plan_id = next(event["answer"]["id"] for event in requests if predicate(event["body"]))
    return list_copies(events, lambda item: item["id"] == plan_id)


def shift_twice_everywhere(events):
    for verdict in list_amendment_copies(events, lambda request: request.get("shift_seconds") == 90):
        if "plan" in verdict:
            verdict["plan"]["reservations"] = transform_route(verdict["plan"]["reservations"], shift=90)


def drop_present_routes_everywhere(events):
    requests = select_events(events, "submit", lambda e: "starts_in_air" in e["body"])
    route_by_id = {event["answer"]["id"]: event["body"]["reservations"] for event in requests}
    for event in select_events(events, "final_listing"):
        for entry in event["answer"]["plans"]:
            if entry["id"] in route_by_id:
                entry["plan"]["reservations"] = route_by_id[entry["id"]]


def file_amendments_one_day_later(events):
    for event in select_events(events, "final_listing"):
        for entry in event["answer"]["plans"]:
            if "amendment" in entry["plan"]:
                entry["filed_at"] = format_time(parse_seconds(entry["filed_at"]) + 86400)


def save_resent_amendment_as_other_plan(events):
    event = next(select_events(events, "submit", lambda e: "amended_id" in e))
    events.append(event | {"answer": event["answer"] | {"id": event["amended_id"]}})


def admit_rival_amendment_everywhere(events):
    def is_rival(item):
        return "amendment" in item.get("plan", {}) and item.get("conflict", {}).get("rule") == "target_inactive"

    for verdict in list_copies(events, is_rival):
        verdict["status"] = "admitted"
        del verdict["conflict"]


def refuse_valid_amendments(events):
    for event in [*select_events(events, "submit", lambda e: "amended_id" in e)][:10]:
        event |= {"status": 400, "answer": {"error": {"code": "invalid_request", "message": ""}}}


def reset_original_id_everywhere(events):
    for verdict in list_amendment_copies(events, lambda request: True):
        verdict["original_id"] = verdict["id"]


def change_reported_original_id(events):
    answer = next(select_events(events, "submit", lambda e: "amended_id" in e))["answer"]
    answer["original_id"] = answer["id"]


def find_large_cell_list(events, field, min_cell_count):
    """Returns the cells of a reservation or constraint in the final listing."""
    plans = (entry["plan"] for event in select_events(events, "final_listing") for entry in event["answer"]["plans"])
    cell_lists = (item.get("cells", []) for plan in plans for item in plan.get(field, []))
    return next(cells for cells in cell_lists if count_class_members(tuple(cells)).total() >= min_cell_count)


def drop_cell_of_large_flight(events):
    find_large_cell_list(events, "reservations", 2401).pop(1000)


def shrink_parent_of_large_closure(events):
    cells = find_large_cell_list(events, "constraints", 10_001)
    cells[:1] = list_children(cells[0])[:-1]


def expand_large_closure(events):
    cells = find_large_cell_list(events, "constraints", 10_001)
    cells[:] = [child for cell in cells for child in list_children(cell)]


def list_batch_results(events):
    """Yields (plan, results, index) for each flight of an answered batch."""
    for event in select_events(events, "batch"):
        for index, request in enumerate(event["body"]["flights"]):
            yield request["plan"], event["answer"]["results"], index


def reverse_batch_results(events):
    for event in select_events(events, "batch"):
        event["answer"]["results"].reverse()


def omit_batch_result(events):
    next(select_events(events, "batch"))["answer"]["results"].pop()


def misreport_delay(events):
    next(results[i] for _, results, i in list_batch_results(events) if "verdict" in results[i])["delay_seconds"] += 60


def accept_invalid_flight(events):
    results, index = next((results, i) for plan, results, i in list_batch_results(events) if plan.get("units") == 0)
    results[index] = {"verdict": {}}


def leak_contact(events):
    event = next(select_events(events, "foreign_read", lambda e: e["operator"] == "bolt"))
    event["answer"]["contact"] = "private-acme-contact-1"


def leak_flight_id(events):
    flight = next(select_events(events, "submit", lambda e: e["operator"] == "acme" and "reservations" in e["plan"]))
    next(select_events(events, "state", lambda e: e["operator"] == "bolt"))["answer"]["id"] = flight["answer"]["id"]


def fail_foreign_read(events):
    next(select_events(events, "foreign_read"))["status"] = 500


def drop_aircraft_of_amendments(events):
    for event in select_events(events, "final_listing"):
        for entry in event["answer"]["plans"]:
            if "amendment" in entry["plan"]:
                entry["plan"].pop("aircraft_id", None)


def cancel_changed_zones(events):
    for event in select_events(events, "final_listing"):
        for entry in event["answer"]["plans"]:
            if entry["reference"].startswith(REFERENCE_PREFIX) and entry["plan"].get("replaces"):
                entry["plan"]["constraints"] = []


def accept_truncated_file(events):
    next(select_events(events, "zone_sync"))["is_truncated"] = True


def omit_zones(events):
    for event in select_events(events, "zone_sync"):
        event["radii"]["9-a"] = 100


def invent_zone_changes(events):
    for event in select_events(events, "zone_sync"):
        event["answer"]["changes"].append({"id": "unknown"})


def ignore_changed_files(events):
    for event in select_events(events, "zone_sync"):
        event["answer"]["changes"].clear()


def suspend_without_command(events):
    next(select_events(events, "token_probe"))["status"] = 403


PLANTED_ERRORS = {
    suspend_without_command: "any other token stays valid",
    reverse_batch_results: "a result is that of its flight, with its delay",
    misreport_delay: "a result is that of its flight, with its delay",
    omit_batch_result: "a delayed flight gets a documented status",
    accept_invalid_flight: "a batch saves no invalid flight",
    leak_contact: "only the operator and the authority see an aircraft or contact",
    leak_flight_id: "no answer names another operator's flight",
    fail_foreign_read: "a read of another's plan gets a documented status",
    drop_aircraft_of_amendments: "an amendment is its request, applied once",
    cancel_changed_zones: "a sync never opens what all files close",
    accept_truncated_file: "a sync gets 400 exactly for a truncated file",
    omit_zones: "after a sync the closures equal the file",
    invent_zone_changes: "a sync reports only admitted plans",
    ignore_changed_files: "a sync saves plans exactly if the file has changed",
    shift_twice_everywhere: "an amendment is its request, applied once",
    drop_present_routes_everywhere: "a flight that was diverted in the air has no gap",
    file_amendments_one_day_later: "no change decided before valid_from is filed after it",
    save_resent_amendment_as_other_plan: "an acknowledged plan survives",
    admit_rival_amendment_everywhere: "a version has at most one successor",
    refuse_valid_amendments: "a valid amendment gets no 400",
    reset_original_id_everywhere: "original_id is the id of the first version",
    change_reported_original_id: "original_id never changes",
    drop_cell_of_large_flight: "a plan stays whole",
    shrink_parent_of_large_closure: "a plan stays whole",
    expand_large_closure: "a large closure is written with H3 parents",
    lose_acknowledged_plan: "an acknowledged plan survives",
    save_refused_plan: "a refused attempt is never saved",
    change_reported_verdict: "a verdict never changes",
    admit_overload_everywhere: "verdicts follow the serial rule",
    admit_quarantined_plan_everywhere: "verdicts follow the serial rule",
    shrink_core_everywhere: "conflict cores are true and minimal",
    diverge_replica: "replicas end identical",
    delay_first_attempts: "positions follow real time",
    book_delayed_flight_twice: "a delayed flight is booked once",
    accept_second_review: "the first review counts",
    book_refused_flights: "a refused flight or revision is never booked",
    change_occupancy: "occupancy matches its applied set",
    change_digest: "digests are equal exactly for equal sets",
    answer_session_from_old_state: "a session read includes acknowledged plans",
    omit_listed_plan: "a listing has no gap and no foreign plan",
    omit_feed_event: "the feed has no gap and no repetition",
    repeat_early_event: "the feed has no gap and no repetition",
    invent_early_withdrawal: "the feed has no gap and no repetition",
    omit_verdict_after_early_event: "the feed has no gap and no repetition",
    acknowledge_on_minority: "a minority acknowledges nothing",
    open_api_early: "a rejoining node opens its API only when it serves",
    refuse_after_recovery: "every node acknowledges after a fault",
    answer_only_after_fault: "the majority side acknowledges",
    decide_before_filing: "a decision follows its filing",
    report_replaced_plan_as_active: "active and replaced_by match the applied set",
    leak_core_member: "a core hides other operators' flights",
    omit_dependencies: "an applied set implies the verdict",
    answer_latest_from_old_state: "a latest read includes acknowledged plans",
    clear_withdrawn_flight: "no cleared flight is withdrawn with unless_started",
    clear_closed_flight: "a clearance matches its applied set",
    omit_covered_flights: "the feed reports closures over own flights",
    answer_on_stale_node: "a stale node reports no active plan, absence or feed event",
    lose_answer_at_termination: "SIGTERM leaves no outcome unknown",
    report_minority_as_healthy: "health is 200 exactly on the majority side",
    change_rule_version: "a plan keeps the rules of its release",
    admit_conflicting_change_everywhere: "changes follow the serial rule",
    lose_acknowledged_change: "a change keeps its verdict",
    answer_latest_from_old_version: "a latest read includes acknowledged changes",
    accept_revoked_token: "a revoked token gets 401",
    accept_suspended_operator: "a suspended operator gets 403",
    exceed_quota: "a quota limits the request rate",
    restore_other_digest: "a backup chain restores the final digest",
}


def count_violations(path, plant_error=None):
    events = read_events(path)
    if plant_error:
        plant_error(events)
    return Counter({promise: len(items) for promise, items in Checker(events).check_all().violations.items()})


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("history", type=Path, help="a history.jsonl that passes, recorded with --changes")
    parser.add_argument("--processes", type=int, default=3)
    options = parser.parse_args()
    path = options.history
    missed_count = 0
    with ProcessPoolExecutor(options.processes) as executor:
        results = executor.map(partial(count_violations, path), [None, *PLANTED_ERRORS])
        baseline = next(results)
        for (plant_error, promise), counts in zip(PLANTED_ERRORS.items(), results, strict=True):
            is_detected = counts[promise] > baseline[promise]
            missed_count += not is_detected
            print("detected" if is_detected else "MISSED", plant_error.__name__, flush=True)
    sys.exit(missed_count > 0)
