"""A corridor formula that 0.1.0 solves in seconds, and that exceeds the later search limit."""

import os
import random

from local_cluster import format_time

NAMES = [f"c{index}" for index in range(40)]
AIRSPACE = {
    "max_linked_corridors": 40,
    "corridor_networks": [{"name": "n", "corridors": [{"name": name, "cells": []} for name in NAMES]}],
}
SET_COUNT = int(os.environ.get("SET_COUNT", "14"))


def create_formula(seed, start_seconds):
    generator = random.Random(seed)
    constraints = []
    for _ in range(SET_COUNT):
        fields = {
            "corridors": generator.sample(NAMES, 20),
            "at_least": 10,
            "start": format_time(start_seconds),
            "end": format_time(start_seconds + 60),
        }
        constraints += [fields | {"type": "corridor_closure"}, fields | {"type": "corridor_access"}]
    return {"operator": "city", "reference": f"formula {seed}", "constraints": constraints}
