"""Uses the package that openapi-generator makes with the generator python."""

import os
from datetime import UTC, datetime, timedelta

import openapi_client as client

configuration = client.Configuration(
    host=os.environ["SKYWAY_ENDPOINT"], access_token=os.environ["SKYWAY_TOKEN"], ssl_ca_cert=os.environ["SSL_CERT_FILE"]
)
api = client.DefaultApi(client.ApiClient(configuration))
now = datetime.now(UTC)
area = {"cells": ["8926cb91287ffff"], "start": now + timedelta(minutes=10), "end": now + timedelta(minutes=11)}
plan = client.Plan(operator="acme", reference="first", reservations=[client.Reservation(layers=[0], **area)])

assert api.check_plan(plan).saved is False
verdict = api.submit_plan(plan)
assert verdict.active
assert api.get_plan(verdict.id, skyway_session=verdict.session).plan.reference == "first"
assert api.get_clearance(verdict.id).denial == "too_early"
assert api.get_occupancy(client.Area(**area), skyway_session=verdict.session).entries[0].units == 1
assert [entry.id for entry in api.list_plans(active=True, include="plan").plans] == [verdict.id]
assert [entry.id for entry in api.list_plans(active=True, start=area["start"], end=area["end"]).plans] == [verdict.id]
assert api.explain_plan(verdict.id).summary.startswith("Admitted")
shifted = api.amend_plan(verdict.id, client.AmendRequest(as_of=now, shift_seconds=60))
assert api.get_plan(shifted.id).plan.amendment.shift_seconds == 60

route = {"type": "LineString", "coordinates": [[-96.797, 32.777], [-96.776, 32.789]]}
flights = [
    client.FlightRequest(
        plan=client.Plan(operator=name, reference=name),
        coordinates=route,
        start=area["start"],
        altitude_m=70,
        speed_mps=15,
    )
    for name in ("acme", "bolt")
]
booked, refused = api.submit_flights(client.FlightBatchRequest(flights=flights), max_delay_seconds=600).results
assert booked.actual_instance.verdict.active
assert refused.actual_instance.error.code == "forbidden"

for read in (api.get_airspace, api.get_cluster, api.get_configuration, api.get_health, api.get_state, api.get_status):
    assert read()
feed = api.watch_feed_without_preload_content(after=verdict.position)
assert any(shifted.id.encode() in line for line in feed)
