#!/usr/bin/python3
"""`revoke-tokens` takes its time from a wrong majority of clocks, although its machine and its endpoint are right.

By default two of three clocks are 1 hour behind, and the command revokes nothing. With --ahead they are 12 hours ahead,
and new tokens stay refused after the clocks are corrected. Control: one wrong clock. Needs faketime.
Harness: lab/known-bugs/clients.
"""

import glob
import sys
import time

from local_cluster import IS_CONTROL, Cluster, create_flight, get_slot_start, require, run_reproduction

IS_AHEAD = "--ahead" in sys.argv


class SkewedCluster(Cluster):
    offset_seconds = 0

    def create_environment(self, heap="512m"):
        clock = {
            "LD_PRELOAD": glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0],
            "FAKETIME": f"{self.offset_seconds:+d}",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            "FAKETIME_FORCE_MONOTONIC_FIX": "0",
            "NO_FAKE_STAT": "1",
        }
        return super().create_environment(heap) | (clock if self.offset_seconds else {})

    def restart_nodes(self, names, offset_seconds):
        self.offset_seconds = offset_seconds
        for name in names:
            self.kill_process(name)
            self.start_node(name)
            self.wait_until_healthy()
        self.offset_seconds = 0
        time.sleep(13)
        print("service time:", self.send_request("/v1/recovery")[1].get("service_time"))


def reproduce():
    with SkewedCluster(14000) as cluster:
        names = list(cluster.nodes)[2 if IS_CONTROL else 1 :]
        cluster.restart_nodes(names, 12 * 3600 if IS_AHEAD else -3600)
        exit_code = cluster.run_command("authority", "operator", "revoke-tokens", "acme").exit_code
        cluster.restart_nodes(names, 0)
        if IS_AHEAD:
            cluster.run_command("authority", "operator", "revoke-tokens", "acme")
            cluster.issue_token("acme", "plans")
        flight = create_flight("acme", "order-1", get_slot_start(1800), get_slot_start(1860))
        status, answer = cluster.send_request("/v1/plans", flight, "acme")
        require(status in (200, 401), f"the plan got {status} {answer}")
        if IS_AHEAD:
            return "200 for a token from after the revocation", f"{status} {answer}", status == 401
        return "401 for a token from before the revocation", f"{status} {answer}", status == 200 and exit_code == 0


run_reproduction(reproduce)
