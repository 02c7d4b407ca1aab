"""Wrong answers that release 0.1.0 gave on a healthy cluster."""

import json
import time

from airspace import AREAS, format_time
from cases import Cases, create_cancellation, create_full_flight
from cluster import SKYWAY
from edges import CELL, create_constraints, create_flight, create_window

ROOT = SKYWAY.parents[1]


def get_area(plan):
    return {name: plan["reservations"][0][name] for name in ("cells", "start", "end")}


class UsageCases(Cases):
    async def close_area(self, area, state):
        options = [f"--cells={','.join(area['cells'])}", f"--start={area['start']}", f"--end={area['end']}"]
        await self.expect_command("close-area", 0, state, ["close-area", *options, "--withdraw"], "authority")

    async def import_file(self, path, operator, *options):
        """Writes the plans to imported.jsonl, and returns them."""
        arguments = ["import", path, f"--operator={operator}", f"--airspace={self.directory / 'airspace.json'}"]
        output = await self.expect_command("import", 0, "", [*arguments, *options])
        (self.directory / "imported.jsonl").write_text(output)
        return [json.loads(line) for line in output.splitlines()]

    async def check_withdrawn_flight(self):
        plan, inactive = create_full_flight(), '"active": false'
        await self.expect_verdict("a flight", '"active": true', plan)
        await self.close_area(get_area(plan), "withdrawn")
        await self.expect_answer("a dry run", 200, inactive, "/v1/plans/check?consistency=latest", plan)
        await self.expect_verdict("sent again", inactive, plan)
        for path in ("/v1/plans", f"/v1/plans?operator=acme&reference={plan['reference']}"):
            await self.expect_answer("a listing", 200, inactive, path)

    async def check_started_flight(self):
        plan = create_flight({"cells": [AREAS[5][1]], **create_window(1200)}, units=4)
        plan["reservations"].append({"cells": [AREAS[5][2]], "layers": [0], **create_window(-60, 1260)})
        await self.expect_verdict("a flight in the air", "admitted", plan)
        await self.close_area(get_area(plan), "started")
        rival = create_flight(plan["reservations"][1], operator="bolt")
        await self.expect_verdict("a rival for its present cell", "excluded", rival)

    async def check_permanent_zone(self):
        (zone,) = await self.import_file(ROOT / "examples/zone-ed269.json", "city")
        await self.expect_verdict("the zone", "admitted", zone)
        reservation = {"cells": zone["constraints"][0]["cells"][:1], **create_window(30 * 86400 - 120)}
        await self.expect_verdict("a flight at the horizon", "freeze", create_flight(reservation))

    async def check_emergency_and_default_noise(self):
        self.cluster.issue_token("medic", "emergency")
        (zone,) = await self.import_file(ROOT / "examples/zone-ed318.json", "city")
        night = (int(time.time()) // 86400 + 2) * 86400 + 6 * 3600
        window = {"start": format_time(night), "end": format_time(night + 60)}
        noise_cap = create_constraints("noise_cap", cells=[AREAS[5][1]], limit_db=45, **window)
        zero_cap = create_constraints("capacity_cap", cells=[AREAS[5][2]], limit=0, **window)
        for plan, rule in ((zone, "freeze"), (noise_cap, "noise"), (zero_cap, "capacity")):
            await self.expect_verdict("the constraint", "admitted", plan)
            reservation = {"cells": plan["constraints"][0]["cells"][:1], **window}
            await self.expect_verdict("a flight without noise_db", rule, create_flight(reservation))
            emergency = create_flight(reservation, operator="medic", emergency=True, noise_db=90)
            await self.expect_verdict("an emergency", "admitted", emergency)

    async def check_large_flight(self):
        route = self.directory / "route.geojson"
        route.write_text(json.dumps({"type": "LineString", "coordinates": [[-99, 31], [-99, 31.585]]}))
        options = ["--start=+10m", "--end=+190m", "--altitude-m=45"]
        submit = ["submit", self.directory / "imported.jsonl"]
        await self.import_file(route, "acme", *options, "--reference=free")
        await self.expect_command("a large flight", 0, "admitted", submit)
        await self.expect_command("its cancellation by reference", 0, "", ["cancel", "--reference=free"])
        (flight,) = await self.import_file(route, "acme", *options, "--reference=blocked")
        area = get_area({"reservations": flight["reservations"][-1:]})
        await self.expect_verdict("a freeze of its last leg", "admitted", create_constraints("freeze", **area))
        await self.expect_command("the blocked flight", 3, "excluded", submit)
        for reference in ("free", "blocked"):
            path = f"/v1/plans?operator=acme&reference={reference}&consistency=latest"
            flags = [p.get("active") for p in (await self.expect_answer("its plans", 200, reference, path))["plans"]]
            self.report_result("no plan is active", not any(flags), flags)

    async def check_route_privacy(self):
        plan = create_full_flight()
        verdict = await self.expect_verdict("a flight", "admitted", plan)
        rival = plan | {"operator": "bolt"}
        excluded = await self.expect_verdict("another operator's rival", '["redacted"]', rival)
        requests = [("/v1/active-plans", get_area(plan)), ("/v1/inquiry", get_area(plan)), ("/v1/plans/check", rival)]
        requests += [(f"/v1/plans/{excluded['id']}{suffix}", None) for suffix in ("", "/explanation", "/order")]
        for path, body in requests:
            answer = await self.expect_answer("the other operator's read", 200, "", path, body, "bolt")
            self.report_result(f"{path} hides the id", verdict["id"] not in json.dumps(answer), answer)

    async def check_past_slots(self):
        await self.expect_verdict("a flight that has ended", "", create_flight(create_window(-1800)), status=400)
        plan = create_flight({"cells": [AREAS[5][3]], **create_window(-1800)})
        plan["reservations"].append({"cells": [AREAS[5][3]], "layers": [0], **create_window(1800)})
        verdict = await self.expect_verdict("a flight with a passed part", "admitted", plan)
        await self.expect_verdict("its cancellation", "admitted", create_cancellation(verdict))
        await self.expect_answer("an inquiry still lists it", 200, verdict["id"], "/v1/inquiry", get_area(plan))

    async def check_scopes(self):
        flight = await self.expect_verdict("a flight", "admitted", create_full_flight())
        for scope, read_status in (("monitor", 403), ("read", 200), ("constraints", 403)):
            self.cluster.issue_token(scope, scope)
            await self.expect_answer(f"{scope}: metrics", 200, "", "/metrics", operator=scope)
            await self.expect_answer(f"{scope}: a read", read_status, "", f"/v1/plans/{flight['id']}", operator=scope)
            await self.expect_verdict(f"{scope}: a flight", "", create_flight(operator=scope), status=403)
            await self.expect_verdict(f"{scope}: a withdrawal", "", create_cancellation(flight, scope), status=403)
        freeze = create_constraints("freeze", cells=[CELL]) | {"operator": "constraints"}
        verdict = await self.expect_verdict("constraints: a freeze", "admitted", freeze)
        await self.expect_answer("its read", 200, "freeze", f"/v1/plans/{verdict['id']}", operator="constraints")
        await self.expect_verdict("its cancellation", "admitted", create_cancellation(verdict, "constraints"))
        await self.expect_verdict("the lifted freeze sent again", '"active": false', freeze)

    async def check_cancelled_futures(self):
        java = ["bash", "-c", 'source "$0" && exec "$JAVA_HOME/bin/java" "$@"', ROOT / "bin/find-jdk.sh"]
        arguments = ["--enable-native-access=ALL-UNNAMED", "-cp", ROOT / "target/lib/*"]
        arguments += [ROOT / "lab/promise-check/CancelFutures.java", self.cluster.get_endpoint(self.nodes[0])]
        arguments += [json.dumps(create_full_flight())]
        await self.expect_command("a submission after 300 cancelled futures", 0, "ADMITTED", arguments, launcher=java)
