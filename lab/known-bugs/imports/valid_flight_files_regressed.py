#!/usr/bin/env python3
"""Flight files that 3a0da642 imports as one plan with exit code 0. Control: each file without its trigger."""

from import_harness import (
    create_collection,
    create_feature,
    create_item,
    create_waypoint_file,
    format_time,
    import_file,
    offset_point,
    parse_seconds,
    run_checks,
)

HOME = (32.7775, -96.797)
LINE = [list(HOME)[::-1], list(offset_point(HOME, 150))[::-1]]
ROUTE_OPTIONS = ["--start", format_time(), "--altitude-m", 50, "--speed-mps", 10]


def create_volume(index):
    latitude, longitude = offset_point(HOME, 20 * index)
    circle = {"center": {"lat": latitude, "lng": longitude}, "radius": {"value": 200, "units": "M"}}
    return {
        "volume": {"outline_circle": circle},
        "time_start": {"value": format_time(5 * index), "format": "RFC3339"},
        "time_end": {"value": format_time(5 * index + 30), "format": "RFC3339"},
    }


def create_survey(pitch):
    items = [create_item(22, (pitch, 0, 0, 0), altitude=30), create_item(178, (0, 5, 0, 0))]
    for row in range(6):
        items += [
            create_item(16, point=offset_point(HOME, east, 30 * row), altitude=45)
            for east in ((220, 20) if row % 2 else (20, 220))
        ]
    return create_waypoint_file(HOME, [*items, create_item(20)])


def count_triples(result):
    return sum(
        len(part["cells"])
        * len(part["layers"])
        * round((parse_seconds(part["end"]) - parse_seconds(part["start"])) / 60)
        for plan in result.plans
        for part in plan["reservations"]
    )


def check_one_plan(description, content, *options):
    result = import_file(content, *options)
    return (
        (result.exit_code, len(result.plans)) == (0, 1),
        f"{description}: one plan",
        f"exit code {result.exit_code}, {len(result.plans)} plans: {result.messages!r}",
    )


def list_checks(is_control):
    legs = [
        create_volume(index) if is_control else {"ordinal": index, "extent": create_volume(index)} for index in range(6)
    ]
    yield check_one_plan("F3548 volumes inside the elements of one array", {"legs": legs})
    trajectory = {} if is_control else {"trajectory": {"type": "LineString", "coordinates": LINE}}
    yield check_one_plan("F3548 extents beside their centre line", {"extents": [create_volume(0)]} | trajectory)
    waypoint = create_feature("Point", LINE[0], **({} if is_control else {"acceptance_radius": 5}))
    yield check_one_plan(
        "a route and a waypoint", create_collection(create_feature("LineString", LINE), waypoint), *ROUTE_OPTIONS
    )
    yield check_one_plan(
        "a route with linewidth",
        create_feature("LineString", LINE, **({} if is_control else {"linewidth": 2})),
        *ROUTE_OPTIONS,
    )
    counts = [
        count_triples(import_file(create_survey(pitch), "--start", format_time(), "--speed-mps", 5))
        for pitch in (0, 0 if is_control else 20)
    ]
    yield (
        counts[1] <= 2 * counts[0],
        f"a copter's survey with Mission Planner's TAKEOFF 20: about {counts[0]} triples",
        f"{counts[1]} triples",
    )


run_checks(list_checks)
