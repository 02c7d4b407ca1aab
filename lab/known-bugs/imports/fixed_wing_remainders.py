#!/usr/bin/env python3
"""The open parts of journal/bug-fixed-wing-leaves-cover.md.

1. A fixed wing's .waypoints with a take-off pitch of 0, at up to 20 m/s, lacks its climb. Control: a pitch of 15.
2. A wait of 600 s under a word that no list has is only warned of. Control: the word "wartezeit".
"""

from import_harness import (
    check_position,
    create_feature,
    create_item,
    create_waypoint_file,
    format_time,
    import_file,
    offset_point,
    run_checks,
)

HOME = (32.7775, -96.797)
TURN_POINT = offset_point(HOME, 3000)


def list_checks(is_control):
    items = [
        create_item(22, (15 if is_control else 0, 0, 0, 0), altitude=100),
        create_item(16, point=TURN_POINT, altitude=100),
        create_item(16, point=offset_point(HOME, 600), altitude=45),
        create_item(21, point=HOME),
    ]
    result = import_file(create_waypoint_file(HOME, items), "--start", format_time(), "--speed-mps", 20)
    yield check_position(result, offset_point(HOME, -700), 70, 35, is_refusal_correct=not is_control)

    route = create_feature(
        "LineString", [list(HOME)[::-1], list(TURN_POINT)[::-1]], **{"wartezeit" if is_control else "varakozas": 600}
    )
    result = import_file(route, "--start", format_time(), "--speed-mps", 20, "--altitude-m", 45)
    yield check_position(result, TURN_POINT, 45, 700)


run_checks(list_checks)
