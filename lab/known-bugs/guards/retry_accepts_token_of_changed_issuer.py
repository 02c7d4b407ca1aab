#!/usr/bin/env python3
"""Tokens that an acknowledged change of a jwks_url issuer invalidates get plans admitted through a lagging node.

Promises: K6, J1. No fault; round trips of 40 to 120 ms. The plans are first sent after the acknowledgement, with a
session that covers the change of the issuer's audience. Control: the change removes the issuer.
The harness is that of lab/known-bugs/guards, with local_issuer.py of the reproductions in guards.
"""

import json
import time
from collections import Counter

from local_issuer import LocalIssuer
from secure_cluster import (
    IS_CONTROL,
    Cluster,
    Http2Connection,
    create_cell,
    create_reservation,
    get_slot_start,
    run_reproduction,
)


def change_issuers(cluster, admin_token, issuers):
    """Returns a session that covers the change."""
    version = cluster.send_request(admin_token, "GET", "/v1/configuration?consistency=latest")[1]["version"]
    change = {"base_version": version, "token_issuers": {"issuers": issuers}}
    return cluster.admit_plan(admin_token, {"operator": "admin", "reference": "issuers", "change": change})["session"]


def run_round(cluster, issuer, admin_token, entry, operator):
    """Returns the statuses of the operator's plans, and the number of its active plans above the change."""
    change_issuers(cluster, admin_token, [entry])
    time.sleep(2)
    tokens = [issuer.issue_token(operator, f"plans client-{index}") for index in range(40)]
    connection = Http2Connection(cluster, cluster.get_api_port(2))
    for token in tokens:
        answer = connection.wait_for_answer(connection.start_request(token, "GET", "/v1/state"))
        assert answer["headers"][":status"] == "200", answer
    session = change_issuers(cluster, admin_token, [] if IS_CONTROL else [entry | {"audience": "skyway-eu"}])
    start = get_slot_start() + 600
    streams = []
    for index, token in enumerate(tokens):
        reservations = [create_reservation([create_cell(index)], [1], start, start + 60)]
        body = json.dumps({"operator": operator, "reference": f"order-{index}", "reservations": reservations}).encode()
        streams.append(
            connection.start_request(token, "POST", "/v1/plans", body, headers=[("skyway-session", session)])
        )
        time.sleep(0.005)
    statuses = Counter(connection.wait_for_answer(stream)["headers"].get(":status") for stream in streams)
    listing = cluster.send_request(admin_token, "GET", f"/v1/plans?operator={operator}&active=true&consistency=latest")[
        1
    ]
    return statuses, sum(plan["position"] > session for plan in listing["plans"])


def check_promise():
    with Cluster(10500, round_trips_ms=[[0, 40, 120], [40, 0, 120], [120, 120, 0]]) as cluster:
        issuer = LocalIssuer(cluster)
        admin_token = cluster.issue_token("admin", "configuration,authority")
        (entry,) = json.loads((cluster.directory / "cluster/issuers.json").read_text())
        entry["ca_certificates"] = (cluster.directory / "cluster" / entry.pop("ca_file")).read_text()
        for index in range(3):
            statuses, active_count = run_round(cluster, issuer, admin_token, entry, f"carrier-{index}")
            if active_count:
                break
        actual = f"round {index + 1}: statuses {dict(statuses)}; {active_count} active plans above the change"
        return active_count > 0, "401 or 503 for each plan", actual


run_reproduction(check_promise)
