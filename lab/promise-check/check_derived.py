"""The promises of docs/flights.md for delayed flights and reviews. check.py judges the plans that they save."""

from collections import defaultdict

from airspace import SLOT_SECONDS
from derived_load import MAX_DELAY_SECONDS
from http_client import NO_ANSWER, NOT_CONNECTED
from serial_rule import Plan

POSSIBLY_SAVED = (200, 202, 504, NO_ANSWER)
STATUS_BY_ERROR_CODE = {"invalid_request": 400, "overloaded": 429, "unavailable": 503, "outcome_unknown": 504}


def split_batch(event):
    """Yields each flight of the batch as a single request. A missing result or another error code has status 500."""
    for index, body in enumerate(event["body"]["flights"]):
        status, answer = event["status"], event["answer"]
        if status == 200:
            answer = (answer["results"][index:] or [{"error": {"code": ""}}])[0]
            status = STATUS_BY_ERROR_CODE.get(answer["error"]["code"], 500) if "error" in answer else 200
        yield event | {"kind": "delayed_flight", "body": body, "status": status, "answer": answer}


def group_requests(events):
    """Returns the requests by the reference of their plan, and the reviews also by the reviewed id."""
    requests = defaultdict(list)
    batched_flights = [flight for event in events["batch"] for flight in split_batch(event)]
    for event in events["delayed_flight"] + batched_flights + events["review"]:
        for key in filter(None, (event["body"].get("plan", {}).get("reference"), event.get("id"))):
            requests[key].append(event)
    return dict(requests)


def check_derived(checker):
    entries_by_reference = defaultdict(list)
    for entry in checker.saved:
        entries_by_reference[entry["reference"]].append(entry)

    def list_bookings(requests):
        references = {event["body"]["plan"]["reference"] for event in requests if "plan" in event["body"]}
        return [e["id"] for name in references for e in entries_by_reference[name] if e["status"] == "admitted"]

    for key, requests in checker.derived_requests.items():
        booking_ids = list_bookings(requests)
        answered = [event for event in requests if event["status"] == 200]
        if not any(event["status"] in POSSIBLY_SAVED for event in requests):
            checker.expect("a refused flight or revision is never booked", not booking_ids, requests)
        if requests[0]["kind"] == "delayed_flight":
            check_delayed_flight(checker, requests, entries_by_reference[key], booking_ids)
        elif key == requests[0]["id"]:
            reviews = {(e["answer"]["review"]["id"], e["answer"]["review"].get("revision")) for e in answered}
            checker.expect("the first review counts", len(reviews) <= 1, answered)
            is_right = all(booking_ids == ([revision_id] if revision_id else []) for _, revision_id in reviews)
            checker.expect("reviews book only the revision that counts", is_right and len(booking_ids) <= 1, requests)


def check_delayed_flight(checker, requests, entries, booking_ids):
    checker.expect("a delayed flight is booked once", len(booking_ids) <= 1, entries)
    flight = Plan(requests[0]["body"]["plan"])
    if flight.units == 0:
        is_refused = not entries and all(event["status"] != 200 for event in requests)
        checker.expect("a batch saves no invalid flight", is_refused, requests)
        return
    candidates = [
        {(cell, slot + delay): value for (cell, slot), value in flight.layers.items()}
        for delay in range(MAX_DELAY_SECONDS // SLOT_SECONDS + 1)
    ]
    for entry in entries:
        checker.expect("a delay keeps the flight's route", Plan(entry["plan"]).layers in candidates, entry)
    for event in requests:
        is_documented = event["status"] in (200, NO_ANSWER, NOT_CONNECTED, *STATUS_BY_ERROR_CODE.values())
        checker.expect("a delayed flight gets a documented status", is_documented, event)
        if flight.flight_end_seconds > checker.get_wall_seconds(event["time"]) + 1:
            checker.expect("a valid delayed flight gets no 400", event["status"] != 400, event)
        if event["status"] == 200:
            verdict = event["answer"]["verdict"]
            checker.check_verdict(event, verdict)
            entry = next((entry for entry in entries if entry["id"] == verdict["id"]), None)
            is_right = (
                entry
                and Plan(entry["plan"]).layers in candidates[event["answer"]["delay_seconds"] // SLOT_SECONDS :][:1]
            )
            checker.expect("a result is that of its flight, with its delay", is_right, entry, event)
            checker.expect("every copy reports the booking", booking_ids in ([], [verdict["id"]]), booking_ids, event)
