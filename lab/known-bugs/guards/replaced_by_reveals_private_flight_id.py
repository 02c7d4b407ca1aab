#!/usr/bin/env python3
"""After a preemption, the preempted operator's answers show the id of the other operator's emergency flight.

Promise: K7 and K8. Without scope authority or read, another operator's flight and its id are private.
Trigger: skyway submit --preempt of an emergency flight that replaces acme's flight. The control withdraws acme's flight
with a cancellation first.
Running time: about 30 s.
"""

import itertools
import json

from secure_cluster import IS_CONTROL, Cluster, create_cell, create_reservation, get_slot_start, run_reproduction


def check_promise():
    with Cluster(17100, region_count=1) as cluster:
        acme_token = cluster.issue_token("acme")
        police_token = cluster.issue_token("police", "plans,authority")
        start = get_slot_start() + 1200
        reservation = create_reservation([create_cell(0)], [1], start, start + 60)
        flight = {"operator": "acme", "reference": "order-1", "units": 4, "reservations": [reservation]}
        flight_id = cluster.admit_plan(acme_token, flight)["id"]
        if IS_CONTROL:
            cluster.admit_plan(police_token, {"operator": "police", "reference": "withdrawal", "replaces": [flight_id]})
        emergency = {"operator": "police", "reference": "case-4711", "emergency": True, "reservations": [reservation]}
        (cluster.directory / "emergency.json").write_text(json.dumps(emergency))
        cluster.run_command("submit", "--preempt", "emergency.json", token=police_token)
        path = "/v1/plans?operator=police&reference=case-4711"
        listing = cluster.send_request(police_token, "GET", path)[1]["plans"]
        emergency_id = next(plan["id"] for plan in listing if plan["status"] == "admitted")
        assert cluster.send_request(acme_token, "GET", f"/v1/plans/{emergency_id}")[0] == 403

        cancellation = {"operator": "acme", "reference": "cancel", "replaces": [flight_id]}
        cancellation_id = cluster.send_request(acme_token, "POST", "/v1/plans", cancellation)[1]["id"]
        area = {name: reservation[name] for name in ("cells", "start", "end")}
        requests = {
            "read by id": ("GET", f"/v1/plans/{flight_id}"),
            "clearance": ("GET", f"/v1/plans/{flight_id}/clearance"),
            "explanation": ("GET", f"/v1/plans/{flight_id}/explanation"),
            "explanation of a cancellation": ("GET", f"/v1/plans/{cancellation_id}/explanation"),
            "order of a cancellation": ("GET", f"/v1/plans/{cancellation_id}/order"),
            "listing": ("GET", "/v1/plans"),
            "inquiry": ("POST", "/v1/inquiry", area),
            "resubmission": ("POST", "/v1/plans", flight),
            "dry run": ("POST", "/v1/plans/check", flight),
            "conflict core": ("POST", "/v1/plans", flight | {"reference": "order-2"}),
        }
        answers = {name: cluster.send_request(acme_token, *request)[1] for name, request in requests.items()}
        events = list(itertools.islice(cluster.read_feed(acme_token, "/v1/feed?after=" + "0" * 16), 5))
        for event_type in ("verdict", "replacement"):
            answers[f"feed {event_type}"] = [data for name, data in events if name == event_type]
            assert answers[f"feed {event_type}"], events
        revealing = [name for name, answer in answers.items() if emergency_id in json.dumps(answer)]
        redacting = [name for name, answer in answers.items() if "redacted" in json.dumps(answer)]
        return (
            bool(revealing),
            f"no answer to acme has {emergency_id}",
            f"it is in {revealing}; 'redacted' is in {redacting}",
        )


run_reproduction(check_promise)
