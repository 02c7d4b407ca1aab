#!/usr/bin/env python3
"""In another shard's outage, a healthy shard refuses to cancel, amend or withdraw any plan filed over 2 hours ago.

Promises: E4 (only plans that depend on a deferred attempt wait), A8.
Trigger: shard 1 loses its majority while a configuration change is in flight; here it is an unrelated operator's quota.
libfaketime (`faketime` on the PATH) makes the flight 3 hours old. The control has the outage without the change.
Running time: about 80 s.
"""

import asyncio
import signal
import glob
import subprocess
import time

from reproduction import create_flight, create_plan, create_window, describe_answer, format_time, run_reproduction

NODE = "region0-0"
OFFSET_SECONDS = 3 * 3600


async def advance_clocks(api):
    cluster = api.cluster
    library = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0]
    await cluster.stop_nodes(list(cluster.nodes), signal.SIGTERM)
    cluster.command_prefix = ["env", f"LD_PRELOAD={library}", "FAKETIME_DONT_FAKE_MONOTONIC=1"]
    cluster.command_prefix += ["FAKETIME_FORCE_MONOTONIC_FIX=0", f"FAKETIME=+{OFFSET_SECONDS}"]
    cluster.start_nodes(cluster.nodes)
    await api.wait_until_healthy()
    command = [
        *cluster.command_prefix,
        cluster.launcher,
        "cluster",
        "confirm-time",
        format_time(int(time.time()) + OFFSET_SECONDS),
    ]
    command += [f"--cluster={cluster.directory / 'cluster'}", f"--token={cluster.tokens['authority']}", "--no-session"]
    await asyncio.to_thread(subprocess.run, command, check=True, timeout=90)
    await api.wait_until_healthy()


async def run_scenario(api, is_control):
    cells, other_cells = await api.group_cells_by_shard()
    api.cluster.issue_token("admin", "configuration")
    old_flight = await api.submit_plan(NODE, create_flight("acme", cells[:1], create_window(300)))
    await advance_clocks(api)
    new_flight = await api.submit_plan(NODE, create_flight("acme", cells[:1], create_window(310)))
    await api.submit_plan(NODE, create_flight("bolt", [cells[1], other_cells[0]], create_window(320)))
    api.cluster.signal_nodes(["region1-1", "region2-1"], signal.SIGSTOP)
    if not is_control:
        change = {"base_version": 0, "operator": {"operator": "bolt", "max_request_rate": 1000}}
        await api.send_request(NODE, "admin", "/v1/plans?wait_ms=0", create_plan("admin", change=change))
    await asyncio.sleep(7)
    await api.submit_plan(NODE, create_plan("acme", replaces=[new_flight["id"]]))
    print("cancellation of a flight filed just now: admitted")
    cancellation = create_plan("acme", replaces=[old_flight["id"]])
    answers = [
        await api.send_request(f"{region}-0", "acme", "/v1/plans", cancellation) for region in api.cluster.regions
    ]
    return (
        "200 for the old flight too",
        {describe_answer(*answer) for answer in answers},
        all(status != 200 for status, _ in answers),
    )


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__, 11900, shard_count=2)
