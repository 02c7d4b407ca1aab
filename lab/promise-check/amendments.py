"""The plan that a request of POST /v1/plans/{id}/amend gives, by docs/flights.md. It shares no code with the nodes."""

import itertools
import math
from dataclasses import dataclass
from datetime import datetime
from typing import Any

from airspace import SLOT_SECONDS, format_time, parse_slot
from cells import list_representatives
from serial_rule import CLEARANCE_LEAD_SECONDS

Record = dict[str, Any]

DIVERSION_OVERLAP_SECONDS = 60


def parse_seconds(text: str) -> float:
    return datetime.fromisoformat(text).timestamp()


def get_attempt_key(event: Record) -> str:
    """Returns what the attempts of one request share with no other request."""
    if "amended_id" in event:
        return f"{event['amended_id']} {parse_seconds(event['body']['as_of'])}"
    return event["plan"]["reference"]


def get_entry_key(entry: Record) -> str:
    """Returns the get_attempt_key of the request that saved the entry."""
    if amendment := entry["plan"].get("amendment"):
        return get_attempt_key({"amended_id": entry["plan"]["replaces"][0], "body": amendment})
    return entry["reference"]


def transform_route(route: list[Record], shift: float = 0, start: float = 0, end: float = math.inf) -> list[Record]:
    """Shifts the reservations, and returns their parts in [start, end). All values are seconds."""
    windows = [
        (max(parse_seconds(r["start"]) + shift, start), min(parse_seconds(r["end"]) + shift, end)) for r in route
    ]
    return [
        reservation | {"start": format_time(window[0]), "end": format_time(window[1])}
        for reservation, window in zip(route, windows, strict=True)
        if window[0] < window[1]
    ]


def get_start_seconds(route: list[Record]) -> float:
    return min((parse_seconds(reservation["start"]) for reservation in route), default=math.inf)


def get_end_seconds(route: list[Record]) -> float:
    return max((parse_seconds(reservation["end"]) for reservation in route), default=0)


@dataclass
class Version:
    """A version of a flight without constraints. Its route includes what its content omits as passed."""

    content: Record
    route: list[Record]
    # Whether a diversion had starts_in_air after the take-off, and whether any diversion followed the take-off.
    is_in_air: bool = False
    may_be_in_air: bool = False
    # When the version was filed, if it is an amendment.
    amended_seconds: float = 0

    def apply_request(self, version_id: str, request: Record) -> "Version":
        slot_start = parse_slot(request["as_of"]) * SLOT_SECONDS
        is_in_air, may_be_in_air = self.is_in_air, self.may_be_in_air
        if "shift_seconds" in request:
            route = transform_route(self.route, shift=request["shift_seconds"])
        elif "release_after" in request:
            route = transform_route(self.route, end=parse_seconds(request["release_after"]))
        else:
            route = request["reservations"]
            has_started = is_in_air or get_start_seconds(self.route) <= parse_seconds(request["as_of"])
            is_in_air, may_be_in_air = has_started and "starts_in_air" in request, has_started or may_be_in_air
            if "starts_in_air" in request:
                held = self.content.get("reservations", [])
                end = (get_start_seconds(route) // SLOT_SECONDS + 1) * SLOT_SECONDS + DIVERSION_OVERLAP_SECONDS
                route = transform_route(held, start=slot_start, end=end) + route
        content = self.content | {"reservations": transform_route(route, start=slot_start), "replaces": [version_id]}
        content["reference"] = request.get("reference", content["reference"])
        return Version(content, route, is_in_air, may_be_in_air)

    def has_passed_take_off(self, now_seconds: float) -> bool:
        """Returns whether the last leg whose valid_from has passed has released a cell and layer."""
        end_by_key: dict[tuple[str, int], float] = {}
        released_seconds, leg_end = math.inf, -math.inf
        for reservation in sorted(self.route, key=lambda item: parse_seconds(item["start"])):
            start, end = parse_seconds(reservation["start"]), parse_seconds(reservation["end"])
            if start - leg_end >= SLOT_SECONDS:
                if start - CLEARANCE_LEAD_SECONDS >= now_seconds:
                    break
                end_by_key, released_seconds = {}, math.inf
            leg_end = max(leg_end, end)
            for key in itertools.product(list_representatives(reservation["cells"]), reservation["layers"]):
                previous_end = end_by_key.get(key, end)
                if start - previous_end >= SLOT_SECONDS:
                    released_seconds = min(released_seconds, previous_end)
                end_by_key[key] = max(previous_end, end)
        return min([released_seconds, *end_by_key.values()]) <= now_seconds

    def is_before_next_leg(self, now_seconds: float) -> bool:
        """Returns whether a leg has ended, and the valid_from of the next one has not passed."""
        leg_end = -math.inf
        for reservation in sorted(self.route, key=lambda item: parse_seconds(item["start"])):
            start = parse_seconds(reservation["start"])
            if start - leg_end >= SLOT_SECONDS and -math.inf < leg_end <= now_seconds <= start - CLEARANCE_LEAD_SECONDS:
                return True
            leg_end = max(leg_end, parse_seconds(reservation["end"]))
        return False

    def is_late_request(self, request: Record, now_seconds: float) -> bool:
        """Returns whether a shift or diversion was decided before a leg's valid_from, which has passed."""
        leg_starts, leg_end = [], -math.inf
        for reservation in sorted(self.content["reservations"], key=lambda item: parse_seconds(item["start"])):
            if (start := parse_seconds(reservation["start"])) - leg_end >= SLOT_SECONDS:
                leg_starts.append(start)
            leg_end = max(leg_end, parse_seconds(reservation["end"]))
        return "release_after" not in request and any(
            parse_seconds(request["as_of"]) < start - CLEARANCE_LEAD_SECONDS < now_seconds for start in leg_starts
        )

    def states_unflown_route(self, request: Record, now_seconds: float, tolerance_seconds: float = 0) -> bool:
        """Returns whether an advance beyond the time flown, or a diversion, begins over the tolerance before now."""
        if "reservations" in request:
            return get_start_seconds(request["reservations"]) + tolerance_seconds < now_seconds
        start, shift = get_start_seconds(self.route), request.get("shift_seconds", 0)
        flown = parse_seconds(request["as_of"]) - max(start, self.amended_seconds)
        return -shift > max(flown, 0) and start + shift + tolerance_seconds < now_seconds

    def has_passed_deadline(self, request: Record, now_seconds: float) -> bool:
        """Returns whether the amendment has a filing deadline before now_seconds."""
        if not self.content["reservations"]:
            return False
        route, as_of = self.apply_request("", request).route, parse_seconds(request["as_of"])
        if self.is_late_request(request, now_seconds):
            return True
        if "release_after" in request:
            # An as_of before that of the version reserves passed slots again, as a flight that has ended.
            is_earlier = parse_slot(request["as_of"]) * SLOT_SECONDS < get_start_seconds(self.content["reservations"])
            return is_earlier and 0 < get_end_seconds(route) < now_seconds
        if get_end_seconds(route) < now_seconds or self.states_unflown_route(request, now_seconds):
            return True
        is_new_take_off = "reservations" in request and "starts_in_air" not in request
        begun = get_start_seconds(route) // SLOT_SECONDS * SLOT_SECONDS
        if get_start_seconds(route) > get_start_seconds(self.route):
            begun = max(begun, get_start_seconds(self.route)) if begun <= as_of else begun
        return is_new_take_off and as_of < begun < now_seconds

    def may_refuse(self, request: Record, now_seconds: float) -> bool:
        """Returns whether the manual gives a reason for 400."""
        if not self.content["reservations"] or self.has_passed_deadline(request, now_seconds):
            return True
        if "starts_in_air" in request:
            start = get_start_seconds(request["reservations"])
            return not get_start_seconds(self.route) < start <= get_end_seconds(self.route)
        is_delay_in_air = self.may_be_in_air and request.get("shift_seconds", 0) > 0
        route = self.apply_request("", request).route
        return is_delay_in_air and get_start_seconds(route) > parse_seconds(request["as_of"])
