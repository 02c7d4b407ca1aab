#!/usr/bin/env python3
"""The unfinished requests of two operators take a node's whole budget of large requests.

Promise: D20. The control has one such operator. Running time: about 30 s.
"""

import time

from secure_cluster import (
    IS_CONTROL,
    Cluster,
    Http2Connection,
    create_cell,
    format_time,
    get_slot_start,
    run_reproduction,
)


def check_promise():
    with Cluster(17160, region_count=1) as cluster:
        connection = Http2Connection(cluster, cluster.get_api_port(0))
        for operator in ["acme"] if IS_CONTROL else ["acme", "bolt"]:
            token = cluster.issue_token(operator)
            cluster.send_request(token, "GET", "/v1/state")
            for size in [512 << 10] * 130 + [48 << 10] * 40:
                connection.start_request(token, "POST", "/v1/plans", b" " * size, is_complete=False)
        time.sleep(1)
        token = cluster.issue_token("authority", "constraints,authority")
        cluster.send_request(token, "GET", "/v1/state")
        freeze = {
            "type": "freeze",
            "cells": [create_cell(index) for index in range(9000)],
            "start": format_time(get_slot_start()),
        }
        plan = {"operator": "authority", "reference": "wildfire", "constraints": [freeze]}
        status = cluster.send_request(token, "POST", "/v1/plans", plan)[0]
        return status != 200, "the authority's freeze gets 200", f"status {status}"


run_reproduction(check_promise)
