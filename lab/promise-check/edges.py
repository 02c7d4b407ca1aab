"""Tries each limit, refusal and protocol of the API once on a secure cluster. Needs curl and grpcurl."""

import argparse
import asyncio
import itertools
import json
import shutil
import sys
import time
from pathlib import Path

from airspace import AREAS, derive_cell, format_time
from cluster import SKYWAY, Cluster
from http_client import HOST
from plans import respell_plan

NOW = int(time.time()) // 60 * 60
CELL = AREAS[5][0]
MANY_CELLS = [
    derive_cell(d2=6, d5=a, d6=b, d7=c, d8=d, d9=e) for a, b, c, d, e in itertools.product(range(7), repeat=5)
]
SCATTERED_CELLS = [derive_cell(d2=a, d3=b, d4=c, d5=d, d6=3) for a, b, c, d in itertools.product(range(7), repeat=4)]
PLAN_NUMBERS = itertools.count()


def create_window(start_offset=600, duration=60):
    return {"start": format_time(NOW + start_offset), "end": format_time(NOW + start_offset + duration)}


def create_flight(reservation=None, **fields):
    reservations = [{"cells": [CELL], "layers": [0], **create_window(), **(reservation or {})}]
    return {"operator": "acme", "reference": f"edge-{next(PLAN_NUMBERS)}", "reservations": reservations, **fields}


def create_constraints(kind, count=1, **fields):
    constraints = [{"type": kind, **create_window(7200 + 60 * index), **fields} for index in range(count)]
    return create_flight(operator="city", reservations=[], constraints=constraints)


def list_submissions():
    """Returns (description, plan, expected status, expected text in the answer)."""
    encoded = json.dumps(create_flight(), indent=1).encode()
    return [
        ("128 characters", create_flight(reference="\U0001f681" * 128), 200, ""),
        ("129 characters", create_flight(reference="r" * 129), 400, "reference"),
        ("empty reference", create_flight(reference=""), 400, "reference"),
        ("markup in reference", create_flight(reference='<b>"\n\0&=%'), 200, ""),
        ("no content", create_flight(reservations=[]), 400, ""),
        ("unknown field", create_flight(unit=2), 400, "unit"),
        *((f"units {units}", create_flight(units=units), 400, "units") for units in (0, 1001, 1.5, "2", 2**64)),
        ("units 1000", create_flight(units=1000), 200, '"core": []'),
        *((f"noise_db {level}", create_flight(noise_db=level), 400, "noise_db") for level in (-1, 121, 60.5)),
        ("noise_db 120", create_flight(noise_db=120), 200, ""),
        ("layer 2 of 2", create_flight({"layers": [2]}), 400, "layers"),
        ("no cells", create_flight({"cells": []}), 400, "cells"),
        ("malformed cell", create_flight({"cells": ["xyz"]}), 400, "xyz"),
        ("cell of resolution 10", create_flight({"cells": ["8a26cb912847fff"]}), 400, "resolution"),
        ("H3 parent", create_flight({"cells": ["8826cb9129fffff"], **create_window(24 * 86400)}), 200, "admitted"),
        ("H3 base cell", create_flight({"cells": ["8027fffffffffff"]}), 413, "10000 distinct cells"),
        ("empty window", create_flight(create_window(duration=0)), 400, "end"),
        ("time without zone", create_flight({"start": format_time(NOW)[:-1]}), 400, "start"),
        ("start 2 hours ago", create_flight(create_window(-7200)), 400, "1 hour"),
        ("start 50 minutes ago", create_flight(create_window(-3000, 3300)), 200, "admitted"),
        ("ended flight", create_flight(create_window(-3000)), 400, "ended"),
        ("end in 31 days", create_flight(create_window(31 * 86400)), 400, "30 days"),
        ("end in 30 days", create_flight(create_window(30 * 86400 - 120)), 200, "admitted"),
        ("10,000 triples", create_flight({"cells": MANY_CELLS[:10000]}), 200, "admitted"),
        (
            "10,000 triples twice",
            create_flight(reservations=2 * [{"cells": MANY_CELLS[:10000], "layers": [1], **create_window()}]),
            200,
            "admitted",
        ),
        ("10,001 cells", create_flight({"cells": MANY_CELLS[:10001]}), 413, "10000 distinct cells"),
        (
            "1,000,000 triples",
            create_flight({"cells": MANY_CELLS[:10000], **create_window(25 * 86400, 6000)}),
            200,
            "admitted",
        ),
        (
            "1,000,001 triples",
            create_flight({"cells": MANY_CELLS[:9901], **create_window(25 * 86400, 6060)}),
            413,
            "1000000",
        ),
        (
            "10,001 index entries",
            create_flight({"cells": MANY_CELLS[: 49 * 137 : 49], **create_window(25 * 86400, 73 * 960)}),
            413,
            "10001 index entries",
        ),
        ("400 million triples", create_flight({"cells": MANY_CELLS[:10000], **create_window(0, 2400000)}), 413, "10"),
        ("64 constraints", create_constraints("freeze", 64, cells=[CELL]), 200, "admitted"),
        ("65 constraints", create_constraints("freeze", 65, cells=[CELL]), 413, "64"),
        (
            "16,807 constrained cells",
            create_constraints("freeze", cells=MANY_CELLS, **create_window(26 * 86400)),
            200,
            "admitted",
        ),
        ("constrained H3 base cell", create_constraints("freeze", cells=["8027fffffffffff"]), 413, "index entries"),
        (
            "10,000 cells capped for 29 days",
            create_constraints("capacity_cap", cells=MANY_CELLS[:10000], limit=3, **create_window(0, 29 * 86400)),
            200,
            "admitted",
        ),
        ("unknown constraint", create_constraints("curfew", cells=[CELL]), 400, "curfew"),
        ("negative limit", create_constraints("capacity_cap", cells=[CELL], limit=-1), 400, "limit"),
        ("unknown corridor", create_constraints("corridor_access", corridors=["absent"]), 400, "absent"),
        ("repeated corridor", create_constraints("corridor_access", corridors=2 * ["wide-0"]), 400, "wide-0"),
        ("two networks", create_constraints("corridor_access", corridors=["wide-0", "local-0"]), 400, "network"),
        ("at_least 2 of 1", create_constraints("corridor_access", corridors=["wide-0"], at_least=2), 400, "at_least"),
        ("unknown target", create_flight(replaces=["0" * 48]), 404, ""),
        ("malformed target", create_flight(replaces=["absent"]), 404, ""),
        ("257 targets", create_flight(replaces=[f"{index:048x}" for index in range(257)]), 413, "256"),
        ("constraint without scope", create_constraints("freeze", cells=[CELL]) | {"operator": "acme"}, 403, ""),
        ("emergency without scope", create_flight(emergency=True), 403, ""),
        ("BOM and CRLF", b"\xef\xbb\xbf" + encoded.replace(b"\n", b"\r\n"), 200, ""),
        ("1 MiB", encoded.ljust(1 << 20), 200, ""),
        ("1 MiB and a byte", encoded.ljust((1 << 20) + 1), 413, "MiB"),
        ("truncated JSON", encoded[:-9], 400, ""),
        ("trailing JSON", encoded + b"{}", 400, ""),
        ("deep nesting", b"[" * 100000, 400, ""),
        ("invalid UTF-8", encoded.replace(b"edge", b"\xff\xfe"), 400, ""),
        ("empty body", b"", 400, ""),
    ]


class EdgeCheck:
    def __init__(self, cluster):
        self.cluster = cluster
        self.nodes = list(cluster.nodes)
        self.results = []

    def report_result(self, description, is_passed, detail):
        self.results.append(is_passed)
        print(
            "pass" if is_passed else "FAIL",
            description,
            "->",
            " ".join(str(detail).split())[: 200 if is_passed else 900],
            flush=True,
        )

    async def expect_answer(self, description, status, text, path, body=None, operator="acme", node=0, session=None):
        headers = self.cluster.create_headers(operator, session) if operator else {}
        client = self.cluster.clients[self.nodes[node]]
        start = time.monotonic()
        actual, headers, answer = await client.send_request("GET" if body is None else "POST", path, headers, body, 30)
        is_passed = actual == status and text in json.dumps(answer) and (status != 503 or "retry-after" in headers)
        self.report_result(description, is_passed, f"{actual} in {time.monotonic() - start:.2f} s {answer}")
        return answer

    async def check_submissions(self):
        for description, plan, status, text in list_submissions():
            operator = plan["operator"] if isinstance(plan, dict) else "acme"
            await self.expect_answer(description, status, text, "/v1/plans", plan, operator)
        for value in ("-1", "x"):
            await self.expect_answer(f"wait_ms={value}", 400, "wait_ms", f"/v1/plans?wait_ms={value}", create_flight())

    async def check_reads(self):
        expect, window = self.expect_answer, create_window()
        await expect("10,000 cells", 200, "entries", "/v1/occupancy", {"cells": MANY_CELLS[:10000], **window})
        await expect("10,001 cells", 413, "10", "/v1/occupancy", {"cells": MANY_CELLS[:10001], **window})
        await expect("old area", 400, "1 hour", "/v1/occupancy", {"cells": [CELL], **create_window(-7200)})
        await expect("limit 10,001", 400, "limit", "/v1/plans?limit=10001")
        await expect("malformed after", 400, "after", "/v1/plans?after=x")
        await expect("unknown plan", 404, "applied_set", "/v1/plans/" + "0" * 48)
        await expect("malformed plan id", 404, "", "/v1/plans/absent")
        await expect("unknown path", 404, "", "/v2/plans")
        await expect("malformed session", 400, "ession", "/v1/state", session="x")
        await expect("future session", 503, "", "/v1/state", session="7" + "0" * 15)
        await expect("airspace", 200, "wide-6", "/v1/airspace")
        await expect("metrics", 200, "skyway_serving", "/metrics")
        for index in range(101):
            plan = create_flight({"cells": MANY_CELLS[:100], **create_window(86400 + 6000 * index, 6000)})
            session = (await expect(f"large plan {index}", 200, "admitted", "/v1/plans", plan)).get("session")
        area = {"cells": MANY_CELLS[:100], **create_window(86400, 6000 * 101)}
        await expect("1,010,000 entries", 413, "000", "/v1/occupancy", area, session=session)

    async def check_authorization(self):
        expect, plan = self.expect_answer, create_flight(create_window(3000))
        verdict = await expect("own plan", 200, "admitted", "/v1/plans", plan)
        path, session = f"/v1/plans/{verdict['id']}", verdict["session"]
        await expect("respelled on another node", 200, verdict["position"], "/v1/plans", respell_plan(plan), node=3)
        self.cluster.tokens["forged"] = self.cluster.tokens["authority"].rsplit(".", 1)[0] + "." + "A" * 86
        for operator in (None, "forged"):
            await expect(f"token {operator}", 401, "", "/v1/plans", plan, operator)
        await expect("metrics without token", 401, "", "/metrics", operator=None)
        await expect("filing as another operator", 403, "", "/v1/plans", plan, "bolt")
        for foreign in (path, path + "/explanation", f"/v1/plans?operator=acme&reference={plan['reference']}"):
            await expect("reading another operator's plan", 403, "", foreign, operator="bolt", session=session)
            await expect("reading as the authority", 200, "", foreign, operator="authority", session=session)
        for operator, status in (("bolt", 403), ("authority", 200)):
            cancellation = {"operator": operator, "reference": "cancel", "replaces": [verdict["id"]]}
            answer = await expect(
                f"cancelling as {operator}", status, "", "/v1/plans", cancellation, operator, 2, session
            )
        await expect("replaced_by", 200, answer["id"], path, node=5, session=answer["session"])
        await expect("resent after replacement", 200, verdict["position"], "/v1/plans", plan, node=4)

    async def check_old_window(self):
        start = int(time.time()) - 3598
        plan = create_flight({"start": format_time(start), "end": format_time(start + 3700), "layers": [1]})
        verdict = await self.expect_answer("window about to expire", 200, "admitted", "/v1/plans", plan)
        await asyncio.sleep(4)
        await self.expect_answer("old window resent", 200, verdict["position"], "/v1/plans", plan, node=3)
        await self.expect_answer("old window, new plan", 400, "1 hour", "/v1/plans", plan | {"reference": "late"})

    async def expect_output(self, description, text, *command):
        process = await asyncio.create_subprocess_exec(
            *command, stdout=asyncio.subprocess.PIPE, stderr=asyncio.subprocess.STDOUT
        )
        output = (await process.communicate())[0].decode()
        self.report_result(description, text in output, " ".join(output.split()))

    async def check_protocols(self):
        node, plan = self.cluster.nodes[self.nodes[1]], create_flight(create_window(4000))
        verdict = await self.expect_answer("HTTP/1.1", 200, "admitted", "/v1/plans", plan)
        common = ["--cacert", str(self.cluster.directory / "cluster/ca.crt")]
        common += ["-H", f"Authorization: Bearer {self.cluster.tokens['acme']}"]
        curl = [
            "curl",
            "-s",
            "--noproxy",
            "*",
            "--http2",
            "-w",
            " version=%{http_version} status=%{http_code}",
            *common,
        ]
        url = f"https://{HOST}:{node['api_port']}/v1/plans"
        await self.expect_output("HTTP/2", "version=2 status=200", *curl, "-d", json.dumps(plan), url)
        await self.expect_output("HTTP/2 verdict", verdict["position"], *curl, "-d", json.dumps(plan), url)
        grpcurl = ["grpcurl", "-import-path", str(SKYWAY.parents[1] / "libraries/api/src/main/proto"), *common]
        grpcurl += ["-proto", "skyway/v1/skyway.proto", "-d"]
        message = plan | {"reservations": [{"cells": [CELL], "layers": [0], "window": create_window(4000)}]}
        for method, request, text in [
            ("SubmitPlan", {"plan": message}, verdict["position"]),
            ("SubmitPlans", {"plan": message, "request_id": 7}, verdict["position"]),
            ("GetPlan", {"id": verdict["id"], "session": verdict["session"]}, "STATUS_ADMITTED"),
            ("SubmitPlan", {"plan": message | {"units": 0}}, "InvalidArgument"),
            ("SubmitPlan", {"plan": message | {"operator": "bolt"}}, "PermissionDenied"),
        ]:
            target = [f"{HOST}:{node['grpc_port']}", f"skyway.v1.Skyway/{method}"]
            await self.expect_output(f"gRPC {method}", text, *grpcurl, json.dumps(request), *target)

    async def check_maintenance(self):
        directory, (first, second, *_) = self.cluster.directory, self.nodes
        cluster_option = f"--cluster={directory / 'cluster'}"
        session = (await self.expect_answer("before the backup", 200, "", "/v1/plans", create_flight()))["session"]
        digest = (await self.expect_answer("state", 200, "digest", "/v1/state", session=session))["digest"]
        (directory / "authority.jwt").write_text(self.cluster.tokens["authority"])
        backup = [f"--token-file={directory / 'authority.jwt'}", f"--output={directory / 'backup'}"]
        await self.expect_output("backup", digest, SKYWAY, "backup", cluster_option, *backup)
        restore = [f"--backup={directory / 'backup'}", f"--output={directory / 'restored'}"]
        restore += [f"--output-data-root={directory / 'restored-data'}"]
        await self.expect_output("restore", digest, SKYWAY, "restore", cluster_option, *restore)
        for description, text, data_directory in [
            ("data directory in use", "in use by another process", self.cluster.get_data_directory(first)),
            ("data directory of another cluster", "belongs to another cluster", directory / "restored-data" / second),
        ]:
            options = [cluster_option, f"--name={first}", f"--data={data_directory}"]
            await self.expect_output(description, text, SKYWAY, "node", *options)

    async def check_attestation(self):
        """Two of three regions restart while the third is lost; they wait until they are attested."""
        cluster, expect, plan = self.cluster, self.expect_answer, create_flight(create_window(5000))
        survivors, lost_nodes = self.nodes[:4], self.nodes[4:]
        session = (await expect("before the loss", 200, "admitted", "/v1/plans", plan))["session"]
        digest = (await expect("state", 200, "digest", "/v1/state", session=session))["digest"]
        await cluster.stop_nodes(self.nodes)
        cluster.erase_restart_records()
        cluster.start_nodes(survivors)
        await asyncio.gather(*map(cluster.wait_for_first_health_answer, survivors))
        await expect("health with too few disks", 503, "cluster attest", "/v1/health")
        await expect("read with too few disks", 503, "", "/v1/state")
        await expect("write with too few disks", 503, "", "/v1/plans", create_flight())
        await asyncio.to_thread(cluster.issue_token, "administrator", "recovery")
        options = [f"--cluster={cluster.directory / 'cluster'}", f"--token={cluster.tokens['administrator']}"]
        await self.expect_output("attest", "voting now", SKYWAY, "cluster", "attest", *options)
        await cluster.wait_until_healthy(survivors, print)
        await expect("state after attestation", 200, digest, "/v1/state", node=2, session=session)
        session = (await expect("write after it", 200, "admitted", "/v1/plans", create_flight(create_window(6000))))[
            "session"
        ]
        digest = (await expect("state", 200, "digest", "/v1/state", session=session))["digest"]
        for name in lost_nodes:
            shutil.rmtree(cluster.get_data_directory(name))
        cluster.start_nodes(lost_nodes)
        await cluster.wait_until_healthy(lost_nodes, print)
        await expect("state of the rebuilt region", 200, digest, "/v1/state", node=5, session=session)


async def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output", type=Path, help="a new directory")
    parser.add_argument("--port", type=int, default=27200, help="the first of about 100 ports")
    parser.add_argument("--http2", action="store_true", help="send every request over HTTP/2")
    options = parser.parse_args()
    async with Cluster(options.output.resolve(), 3, 2, True, options.port, options.http2) as cluster:
        await cluster.wait_until_healthy(cluster.nodes, print)
        await asyncio.sleep(3)
        check = EdgeCheck(cluster)
        await check.check_submissions()
        await check.check_reads()
        await check.check_authorization()
        await check.check_old_window()
        await check.check_protocols()
        await check.check_maintenance()
        await check.check_attestation()
    print(f"{sum(check.results)} of {len(check.results)} passed")
    return not all(check.results)


if __name__ == "__main__":
    sys.exit(asyncio.run(main()))
