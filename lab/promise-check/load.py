"""Clients that send an open-loop load to random nodes and record every attempt."""

import asyncio
import itertools
import json
import time
from dataclasses import dataclass, field

from cells import list_representatives
from cluster import OPERATOR_SCOPES
from derived_load import OPERATION_BY_KIND
from plans import PlanGenerator, respell_plan

MAX_OPERATIONS_IN_FLIGHT = 600
KINDS_WITH_CONSISTENCY = ("plan", "occupancy", "state", "listing", "dry_run", "reference")


@dataclass
class Client:
    name: str
    operator: str
    session: str = ""
    acknowledged_ids: list = field(default_factory=list)
    token: str | None = None


class History:
    def __init__(self, file):
        self.file = file

    def append_event(self, kind, **fields):
        self.file.write(json.dumps({"kind": kind, "time": time.monotonic(), **fields}) + "\n")


class Load:
    def __init__(self, cluster, history, random):
        self.cluster = cluster
        self.history = history
        self.random = random
        self.generator = PlanGenerator(random)
        self.clients = [Client(f"{operator}-{index}", operator) for operator in OPERATOR_SCOPES for index in range(4)]
        self.auditor = Client("auditor", "authority")
        self.acknowledgements = []
        self.sent_plans = []
        self.delayed_flights = []
        self.is_stopping = False

    def choose_node(self):
        return self.random.choice(list(self.cluster.nodes))

    def choose_recent(self, items):
        return self.random.choice(items[-12:] if self.random.random() < 0.8 else items)

    async def send_request(self, kind, client, path, body=None, session=None, node=None, **fields):
        node = node or self.choose_node()
        if kind in KINDS_WITH_CONSISTENCY and (consistency := self.random.choice([None, None, "local", "latest"])):
            path += f"{'&' if '?' in path else '?'}consistency={consistency}"
            fields["consistency"] = consistency
        sent = time.monotonic()
        headers = self.cluster.create_headers(client.operator, session, client.token)
        status, headers, answer = await self.cluster.clients[node].send_request(
            "POST" if body else "GET", path, headers, body
        )
        fields |= {"client": client.name, "operator": client.operator, "node": node, "sent": sent, "session": session}
        fields |= {"status": status, "retry_after": headers.get("retry-after"), "answer": answer}
        self.history.append_event(kind, path=path, body=body, **fields)
        return status, answer

    async def submit_plan(self, client, plan, session=None, max_attempt_count=1):
        """Returns the acknowledgement, or None after max_attempt_count attempts, so a saved refusal is detected."""
        for _ in range(max_attempt_count):
            path = "/v1/plans" + self.random.choice(["", "", "", "?wait_ms=0", "?wait_ms=60"])
            body = respell_plan(plan) if self.random.random() < 0.3 else plan
            status, answer = await self.send_request("submit", client, path, body, session, plan=plan)
            if status in (200, 202):
                client.session = max(client.session, answer["session"])
                client.acknowledged_ids.append(answer["id"])
                self.acknowledgements.append((plan, answer))
                if self.generator.is_old_release:
                    return answer
                if self.random.random() < 0.15:
                    await self.read_plan(
                        client, answer["id"], self.random.choice([client.session, client.session, None])
                    )
                elif self.random.random() < 0.15 and "reservations" in plan:
                    await self.read_occupancy(client, plan["reservations"][0], client.session)
                return answer
            await asyncio.sleep(0.1)
        return None

    async def submit_new_plan(self, client):
        targets, held_reservations = {}, []
        if self.random.random() < 0.25 and self.acknowledgements:
            for _ in range(self.random.choice([2, 4, 8])):
                target, answer = self.choose_recent(self.acknowledgements)
                is_permitted = client.operator in (target["operator"], "authority")
                if is_permitted and len(targets) < 2 and (answer["status"] != "excluded" or self.random.random() < 0.1):
                    targets[answer["id"]] = answer["session"]
                    held_reservations += target.get("reservations", [])
        session = max([client.session, *targets.values()]) if targets or self.random.random() < 0.5 else None
        plan = self.generator.create_plan(
            client.operator, list(targets), self.random.random() < 0.03, held_reservations
        )
        self.sent_plans.append((client, plan, session))
        copy_count = 3 if self.random.random() < 0.1 else 1
        attempt_count = self.random.choice([1, 1, 4])
        await asyncio.gather(*(self.submit_plan(client, plan, session, attempt_count) for _ in range(copy_count)))

    async def read_plan(self, client, plan_id, session):
        await self.send_request("plan", client, f"/v1/plans/{plan_id}", session=session, id=plan_id)

    async def read_occupancy(self, client, window, session):
        area = {"cells": list_representatives(window["cells"]), "start": window["start"], "end": window["end"]}
        await self.send_request("occupancy", client, "/v1/occupancy", area, session)

    async def read_listing(self, client, after, limit, session=None, node=None, kind="listing"):
        path = f"/v1/plans?limit={limit}" + (f"&after={after}" if after else "")
        path += "&include=plan&changes=true" if kind == "final_listing" else ""
        return await self.send_request(kind, client, path, session=session, node=node, after=after, limit=limit)

    async def run_operation(self):
        client = self.random.choice(self.clients)
        session = client.session if self.random.random() < 0.6 else None
        kinds = {"new": 66, "duplicate": 6, "plan": 8, "occupancy": 10, "state": 4, "listing": 3, "dry_run": 3}
        kinds |= {"reference": 4, "clearance": 4, "health": 4, "delayed_flight": 3, "review": 3, "pending": 3}
        kinds |= {"withdrawal": 4, "batch": 1, "foreign_read": 5}
        (kind,) = self.random.choices(list(kinds), list(kinds.values()))
        if kind == "new" or not client.acknowledged_ids or self.generator.is_old_release:
            await self.submit_new_plan(client)
        elif kind in OPERATION_BY_KIND:
            await OPERATION_BY_KIND[kind](self, client)
        elif kind == "duplicate":
            await self.submit_plan(*self.choose_recent(self.sent_plans))
        elif kind == "plan":
            await self.read_plan(client, self.choose_recent(client.acknowledged_ids), session)
        elif kind == "occupancy":
            window = self.generator.create_window(is_expiring=self.random.random() < 0.05)
            await self.read_occupancy(client, {"cells": self.generator.choose_cells(), **window}, session)
        elif kind == "state":
            await self.send_request("state", client, "/v1/state", session=session)
        elif kind == "health":
            await self.send_request("health", client, "/v1/health")
        elif kind == "reference":
            owner, plan, _ = self.choose_recent(self.sent_plans[: -self.random.choice([1, 20])] or self.sent_plans)
            path = f"/v1/plans?operator={owner.operator}&reference={plan['reference']}"
            await self.send_request("reference", owner, path, session=session, reference=plan["reference"])
        elif kind == "clearance":
            plan_id = self.choose_recent(client.acknowledged_ids)
            path = f"/v1/plans/{plan_id}/clearance"
            await self.send_request("clearance", client, path, id=plan_id, consistency="latest")
        elif kind == "listing":
            after = self.choose_recent(self.acknowledgements)[1].get("position")
            await self.read_listing(client, after, self.random.choice([1, 20, 200]), session)
        else:
            plan = self.generator.create_plan(client.operator, [])
            await self.send_request("dry_run", client, "/v1/plans/check", plan, session)

    async def run_operations(self, rate):
        in_flight, rate_remainder = set(), 0
        async with asyncio.TaskGroup() as group:
            while not self.is_stopping:
                start = time.monotonic()
                await asyncio.sleep(0.02)
                if time.monotonic() - start > 1:
                    self.history.append_event("recorder_stall", sent=start)
                due_count, rate_remainder = divmod(rate + rate_remainder, 50)
                for _ in range(min(due_count, MAX_OPERATIONS_IN_FLIGHT - len(in_flight))):
                    task = group.create_task(self.run_operation())
                    in_flight.add(task)
                    task.add_done_callback(in_flight.discard)

    async def resend_plans(self, sent_plans):
        """Sends each plan again, the newest first."""
        iterator = reversed(sent_plans)

        async def resend_sequentially():
            for sent_plan in iterator:
                await self.submit_plan(*sent_plan, max_attempt_count=4)

        await asyncio.gather(*(resend_sequentially() for _ in range(8)))

    async def follow_feed(self, operator, fixed_node=None):
        """Resumes after each failure. Without fixed_node, it also changes nodes after 0.3% of the events."""
        last_id = None
        for connection in itertools.count():
            node = fixed_node or self.choose_node()
            headers = self.cluster.create_headers(operator) | ({"Last-Event-ID": last_id} if last_id else {})
            async for event_type, event_id, data in self.cluster.clients[node].stream_events("/v1/feed", headers):
                if event_type == "error":
                    break
                source = {"subscriber": f"{operator} {fixed_node}", "connection": connection, "node": node}
                self.history.append_event("feed", **source, operator=operator, id=event_id, data=data)
                last_id = event_id
                if not fixed_node and self.random.random() < 0.003:
                    break
            await asyncio.sleep(0.1)

    async def read_final_state(self):
        """Lists every plan on every node, with the greatest session of all clients."""
        session = max(client.session for client in self.clients)
        for node in self.cluster.nodes:
            after = None
            while True:
                status, page = await self.read_listing(self.auditor, after, 10000, session, node, "final_listing")
                if status != 200:
                    raise RuntimeError(f"the final listing of {node} got status {status}: {page}")
                if not (after := page.get("next_after")):
                    break
            await self.send_request("state", self.auditor, "/v1/state", session=session, node=node)
