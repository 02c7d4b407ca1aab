#!/usr/bin/env python3
"""After a forward step of the time, the one slow clock of a bare majority accepts an expired token.

Promise: D15, K1. Trigger, with 3 regions and 2 shards: all clocks are 41 s behind, as after a suspension of the
machines. One node of shard 0 is killed, the clock of another goes 2 hours back, and all other clocks are corrected.
Control: no clock is 41 s behind. Needs libfaketime. Running time: about 50 s.
"""

import asyncio
import glob
import os
import subprocess
import time

from harness import CELLS, IS_CONTROL, LAUNCHER, Cluster, create_flight, run_reproduction

SLOW_NODE = "region1-0"
(FAKETIME_LIBRARY,) = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
FAKETIME_ENVIRONMENT = {
    "LD_PRELOAD": FAKETIME_LIBRARY,
    "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    "FAKETIME_FORCE_MONOTONIC_FIX": "0",
    "NO_FAKE_STAT": "1",
}


class ClockCluster(Cluster):
    def set_clock_offset(self, name, offset_seconds):
        path = self.directory / f"clock-{name}.tmp"
        path.write_text(f"{offset_seconds:+d}\n")
        path.rename(path.with_suffix(""))

    def create_environment(self, name):
        self.set_clock_offset(name, 0 if IS_CONTROL else -41)
        clock_file = {"FAKETIME_TIMESTAMP_FILE": str(self.directory / f"clock-{name}"), "FAKETIME_CACHE_DURATION": "1"}
        return super().create_environment(name) | FAKETIME_ENVIRONMENT | clock_file

    def issue_expired_token(self):
        """Returns a token that was valid from 150 to 90 minutes ago."""
        options = [f"--cluster={self.directory / 'cluster'}", "--operator=acme", "--scope=plans", "--hours=1"]
        environment = os.environ | FAKETIME_ENVIRONMENT | {"FAKETIME": "-9000"}
        return subprocess.check_output([self.launcher, "token", *options], env=environment, text=True).strip()


async def run_scenario(directory):
    cluster = ClockCluster(directory, 3, 2, True, int(os.environ.get("BASE_PORT", 12000)), launcher=LAUNCHER)
    cluster.has_proxies = False
    async with cluster:
        expired_token = await asyncio.to_thread(cluster.issue_expired_token)
        await cluster.wait_until_healthy(list(cluster.nodes), print)

        async def submit_plan(name, index, token, cells=None):
            plan = create_flight(f"flight-{index}", index)
            plan["reservations"][0]["cells"] = cells or plan["reservations"][0]["cells"]
            start_seconds = time.monotonic()
            headers = cluster.create_headers("acme", token=token)
            status, _, answer = await cluster.clients[name].send_request("POST", "/v1/plans", headers, plan)
            return status, round(time.monotonic() - start_seconds, 1), answer.get("status") or answer

        if (result := await submit_plan(SLOW_NODE, 0, expired_token))[0] != 401:
            raise RuntimeError(f"the expired token got {result} before the faults")
        await cluster.stop_nodes(["region2-0"])
        for name in cluster.nodes:
            cluster.set_clock_offset(name, -7200 if name == SLOW_NODE else 0)
        await asyncio.sleep(18)
        print("crossing plan with a valid token:", await submit_plan("region0-0", 1, None, CELLS))
        results = {}
        for index, name in enumerate(cluster.processes):
            results[name] = await submit_plan(name, 100 + index, expired_token)
            print(f"  {name}: expired token {results[name]}; valid token {await submit_plan(name, 200 + index, None)}")
        cluster.erase_restart_records()
        return results[SLOW_NODE][0] in (200, 202), "the expired token gets 401 or 503", results[SLOW_NODE]


if __name__ == "__main__":
    run_reproduction(run_scenario)
