#!/usr/bin/env python3
"""`declare`, repeated after exit code 4, files a second freeze, so the area stays closed after its cancellation.

Promise: G12 (after exit code 4, repeating the command is safe). The stated limit names only `amend` and `close-area`.
Trigger: the answers of the first run are lost.
Control: no answer is lost, so the command runs once.
Running time: about 20 s.
"""

import time

from local_cluster import CELL, IS_CONTROL, ApiProxy, Cluster, create_flight, require, run_reproduction


def reproduce():
    with Cluster(10940, is_secure=False) as cluster:
        now = int(time.time())
        flight_id = cluster.submit_plan(create_flight("acme", "order", now - 60, now + 60))
        arguments = ["declare", flight_id, "--cells", CELL, "--json", "--no-discovery", "--timeout-s", "8"]
        if not IS_CONTROL:
            proxy = ApiProxy(cluster)
            proxy.drops_answer = lambda target, body: target.startswith("/v1/plans?wait_ms")
            require(
                cluster.run_command("acme", *arguments, endpoint=proxy.endpoint).exit_code == 4, "expected exit code 4"
            )
        declaration_id = cluster.run_command("acme", *arguments).parse_objects()[0]["id"]
        require(cluster.run_command("acme", "cancel", declaration_id).exit_code == 0, "the cancellation failed")
        _, answer = cluster.send_request("/v1/plans", create_flight("city", "next", now + 300, now + 360))
        return "a later flight is admitted", str(answer), answer["status"] != "admitted"


run_reproduction(reproduce)
