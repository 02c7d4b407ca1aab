"""Requests from which the nodes derive plans, and replacements of plans that are still in flight."""

import asyncio
import time

from airspace import format_time
from cells import list_representatives
from serial_rule import CLEARANCE_LEAD_SECONDS

MAX_DELAY_SECONDS = 300
PENDING_TARGET_SUFFIX = "-pending-target"


async def send_copies(load, kind, client, path, body, **fields):
    """Sends the request to up to three nodes at once, and sometimes again afterwards."""
    for _ in range(load.random.choice([1, 2])):
        copies = range(load.random.choice([1, 3]))
        await asyncio.gather(*(load.send_request(kind, client, path, body, **fields) for _ in copies))


def create_flight(load, client):
    flight = load.generator.create_plan("acme", []) | {"operator": client.operator}
    flight = {name: value for name, value in flight.items() if name not in ("aircraft_id", "contact")}
    return flight | load.generator.create_aircraft(client.operator)


async def submit_delayed_flight(load, client):
    if load.delayed_flights and load.random.random() < 0.3:
        client, flight = load.choose_recent(load.delayed_flights)
    else:
        flight = create_flight(load, client)
        load.delayed_flights.append((client, flight))
    path = f"/v1/flights?max_delay_seconds={MAX_DELAY_SECONDS}"
    await send_copies(load, "delayed_flight", client, path, {"plan": flight})


async def submit_batches(load, client):
    """Sends rival orders for one hub, and an invalid one, in up to three overlapping batches at once."""
    random, hub = load.random, create_flight(load, client)["reservations"]
    flights = [create_flight(load, client) | {"reservations": hub} for _ in range(random.randint(2, 6))]
    flights += [flight for owner, flight in load.delayed_flights[-6:] if owner.operator == client.operator][:2]
    load.delayed_flights += [(client, flight) for flight in flights]
    flights.append(create_flight(load, client) | {"units": 0})
    batches = [random.sample(flights, random.randint(2, len(flights))) for _ in range(random.randint(1, 3))]
    path = f"/v1/flights/batch?max_delay_seconds={MAX_DELAY_SECONDS}"
    bodies = [{"flights": [{"plan": flight} for flight in batch]} for batch in batches]
    await asyncio.gather(*(load.send_request("batch", client, path, body) for body in bodies))


async def read_foreign_plan(load, client):
    """Asks about any operator's plan, or about its area. The checker searches the answer for private values."""
    plan, answer = load.choose_recent(load.acknowledgements)
    paths = [f"/v1/plans/{answer['id']}{suffix}" for suffix in ("", "/explanation", "/order", "/certificate")]
    paths += [f"/v1/plans/{answer['id']}/clearance", f"/v1/closures/{answer['id']}"]
    requests = [(path, None) for path in paths]
    requests.append((f"/v1/plans?operator={plan['operator']}&reference={plan['reference']}&include=plan", None))
    for window in plan.get("reservations", [])[:1]:
        area = {"cells": list_representatives(window["cells"]), "start": window["start"], "end": window["end"]}
        requests += 2 * [("/v1/active-plans", area), ("/v1/inquiry", area)]
    await load.send_request("foreign_read", client, *load.random.choice(requests), answer["session"], id=answer["id"])


async def review_plan(load, _):
    """Files a plan that links too many corridors, and sends up to three rival reviews of it."""
    plan = load.generator.create_large_component(load.auditor.operator)
    status, answer = await load.send_request("submit", load.auditor, "/v1/plans", plan, plan=plan)
    if status != 200 or answer["status"] != "quarantined":
        return
    bodies = [{"action": "revise", "plan": load.generator.create_plan(plan["operator"], [])} for _ in range(2)]
    bodies = load.random.sample([{"action": "dismiss"}, *bodies], load.random.randint(1, 3))
    path, fields = f"/v1/plans/{answer['id']}/review", {"id": answer["id"], "session": answer["session"]}
    await asyncio.gather(*(send_copies(load, "review", load.auditor, path, body, **fields) for body in bodies))


async def replace_pending_plan(load, client):
    """Sends a replacement within milliseconds of its target, whose id a dry run gives."""
    target = load.generator.create_plan(client.operator, [])
    status, answer = await load.send_request("dry_run", client, "/v1/plans/check", target)
    if status == 200:
        replacement = load.generator.create_plan(client.operator, [answer["id"]])
        replacement["reference"] += PENDING_TARGET_SUFFIX
        submission = asyncio.create_task(load.submit_plan(client, target))
        await asyncio.sleep(load.random.random() / 50)
        await load.submit_plan(client, replacement)
        await submission


async def withdraw_at_deadline(load, client):
    """Sends a withdrawal with unless_started and three requests for clearance around the flight's deadline."""
    deadline = int(time.time()) + 2
    start = deadline + CLEARANCE_LEAD_SECONDS
    flight = create_flight(load, client)
    flight["reservations"] = [flight["reservations"][0] | {"start": format_time(start), "end": format_time(start + 60)}]
    status, answer = await load.send_request("submit", client, "/v1/plans", flight, plan=flight)
    if status != 200 or answer["status"] != "admitted":
        return
    withdrawal = {"operator": load.auditor.operator, "reference": flight["reference"] + "-withdrawal"}
    withdrawal |= {"replaces": [answer["id"]], "unless_started": True}

    async def send_near_deadline(*arguments, **fields):
        await asyncio.sleep(deadline - time.time() + load.random.uniform(-0.1, 0.1))
        await load.send_request(*arguments, **fields)

    path, fields = f"/v1/plans/{answer['id']}/clearance", {"id": answer["id"], "consistency": "latest"}
    await asyncio.gather(
        send_near_deadline("submit", load.auditor, "/v1/plans", withdrawal, answer["session"], plan=withdrawal),
        *(send_near_deadline("clearance", client, path, **fields) for _ in range(3)),
    )


OPERATION_BY_KIND = {
    "withdrawal": withdraw_at_deadline,
    "delayed_flight": submit_delayed_flight,
    "batch": submit_batches,
    "foreign_read": read_foreign_plan,
    "review": review_plan,
    "pending": replace_pending_plan,
}
