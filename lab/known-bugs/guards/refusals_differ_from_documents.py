#!/usr/bin/env python3
"""Several invalid or oversized requests are accepted, or get another refusal than the documented one.

Promise: G1, G3, G4, G7 and K11. Each case prints its expected and actual result.
Trigger: one request for each case. The control sends the nearest request that is handled as documented.
Running time: about 15 s.
"""

from secure_cluster import (
    IS_CONTROL,
    Cluster,
    Http2Connection,
    create_cell,
    encode_field,
    get_slot_start,
    run_reproduction,
)


def encode_submission(reference="order", window_field=b"", plan_field=b"", request_field=b"", cell_count=1):
    start = get_slot_start() + 600
    window = encode_field(1, encode_field(1, start)) + encode_field(2, encode_field(1, start + 60)) + window_field
    cells = b"".join(encode_field(1, create_cell(index)) for index in range(cell_count))
    reservation = cells + encode_field(2, 1) + encode_field(3, window)
    plan = encode_field(1, "acme") + encode_field(2, reference) + encode_field(5, reservation) + plan_field
    return encode_field(1, plan) + request_field


def check_promise():
    with Cluster(17380, region_count=1) as cluster:
        token = cluster.issue_token("acme")

        def call_http2(method, path, body=b"", headers=(), bearer=token):
            connection = Http2Connection(cluster, cluster.get_api_port(0))
            try:
                stream = connection.start_request(bearer, method, path, body, headers=headers)
                return connection.wait_for_answer(stream)["headers"]
            except ConnectionError as error:
                return {":status": str(error)}

        def submit_grpc(**options):
            connection = Http2Connection(cluster, cluster.get_grpc_port(0))
            stream = connection.start_grpc_call(token, "SubmitPlan", encode_submission(**options))
            headers = connection.wait_for_answer(stream)["headers"]
            return headers.get("grpc-status"), headers.get("skyway-error-code")

        def send_large_header(size):
            if IS_CONTROL:
                return str(cluster.send_request(token, "GET", "/v1/state", headers={"x-large": "a" * size})[0])
            return call_http2("GET", "/v1/state", headers=[("x-large", "a" * size)])[":status"]

        unknown_field = encode_field(99, 1)
        origin = [("origin", "https://other.example")] + [("sec-fetch-site", "cross-site")] * IS_CONTROL
        routing = f'{{"cells": ["{create_cell(0)}"]}}'.encode()
        large_body = b" " * ((1 << 20) + (not IS_CONTROL))
        malformed_token = ("e30" if IS_CONTROL else "bnVsbA") + token[token.index(".") :]  # {} and null in base64url
        cases = {
            "G4 HTTP/2 header of 17,000 bytes": ("400", send_large_header(17_000)),
            "G4 HTTP/2 header of 40,000 bytes": ("400", send_large_header(40_000)),
            "G4 G7 gRPC message above 1 MiB": (
                ("11", "limit_exceeded"),
                submit_grpc(cell_count=20_000 if IS_CONTROL else 70_000),
            ),
            "G3 unknown field of SubmitRequest": (
                ("3", "invalid_request"),
                submit_grpc(**{"plan_field" if IS_CONTROL else "request_field": unknown_field}),
            ),
            "G3 unknown field of a plan's Window": (
                ("3", "invalid_request"),
                submit_grpc(**{"plan_field" if IS_CONTROL else "window_field": unknown_field}),
            ),
            "G3 X-Request-Id of a body above 1 MiB": (
                "abc",
                call_http2("POST", "/v1/plans", large_body, [("x-request-id", "abc")]).get("x-request-id"),
            ),
            "G1 token whose JOSE header is null": (
                "401",
                call_http2("GET", "/v1/state", bearer=malformed_token)[":status"],
            ),
            "K11 foreign Origin without Sec-Fetch-Site": (
                "403",
                call_http2("POST", "/v1/routing", routing, origin)[":status"],
            ),
        }
        for name, (expected, actual) in cases.items():
            print(f"{name}: expected {expected}, actual {actual}")
        difference_count = sum(expected != actual for expected, actual in cases.values())
        return difference_count > 0, "no case differs", f"{difference_count} of {len(cases)} differ"


run_reproduction(check_promise)
