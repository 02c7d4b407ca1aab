#!/usr/bin/env python3
"""One node with a wrong clock refuses valid tokens with 401, although it is healthy and has the right service time.

Promise: D15 (a minority of wrong clocks has no effect). Clients do not fail over after 401.
Trigger: one of three nodes restarts with its clock 2 hours ahead (libfaketime's `faketime` must be on the PATH), and the
token is valid for 1 more hour. The control restarts it with the right clock. Running time: about 30 s.
"""

import glob

from reproduction import CELLS, create_flight, create_window, describe_answer, run_reproduction

NODE = "region2-0"


async def run_scenario(api, is_control):
    cluster = api.cluster
    library = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0]
    await cluster.stop_nodes([NODE])
    cluster.command_prefix = ["env", f"LD_PRELOAD={library}", "FAKETIME_DONT_FAKE_MONOTONIC=1"]
    cluster.command_prefix += ["FAKETIME_FORCE_MONOTONIC_FIX=0", f"FAKETIME=+{0 if is_control else 7200}"]
    cluster.start_nodes([NODE])
    cluster.issue_token("acme", "plans", hours=1)
    await api.wait_until_healthy()
    print("service time:", (await api.require_answer(NODE, "authority", "/v1/recovery"))["service_time"])
    await api.submit_plan("region0-0", create_flight("acme", CELLS[:1], create_window(0)))
    status, answer = await api.send_request(
        NODE, "acme", "/v1/plans", create_flight("acme", CELLS[:1], create_window(1))
    )
    return "200", describe_answer(status, answer), status == 401


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__, 11620)
