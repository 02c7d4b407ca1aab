"""Random plans with dense conflicts of every rule, and other spellings of the same plan."""

import time
from datetime import datetime, timedelta, timezone

from airspace import ADDED_NETWORK, AREAS, CELLS, LAYER_COUNT, NETWORKS, SLOT_SECONDS, format_time

PLANS_PER_SLOT = 30


class PlanGenerator:
    """The windows advance with the plan count, so that the airspace never fills up."""

    def __init__(self, random):
        self.random = random
        self.base_seconds = int(time.time()) // SLOT_SECONDS * SLOT_SECONDS
        self.plan_count = 0
        self.is_old_release = False
        self.has_added_network = True
        self.has_latest_fields = False

    def get_newest_start(self):
        return self.base_seconds + self.plan_count * SLOT_SECONDS // PLANS_PER_SLOT

    def create_window(self, is_expiring=False):
        if is_expiring:
            start = int(time.time()) - 3600 + self.random.randrange(2, 20)
            return {"start": format_time(start), "end": format_time(start + 5)}
        start = self.get_newest_start() + self.random.randrange(200)
        return {"start": format_time(start), "end": format_time(start + self.random.choice([1, 30, 60, 150]))}

    def choose_cells(self):
        candidates = CELLS if self.random.random() < 0.3 else self.random.choice(AREAS)
        return self.random.sample(candidates, self.random.randint(1, 3))

    def choose_layers(self):
        return self.random.sample(range(LAYER_COUNT), self.random.randint(1, LAYER_COUNT))

    def create_constraint(self):
        random = self.random
        kind = random.choice(["capacity_cap", "noise_cap", "freeze"] + 2 * ["corridor_closure", "corridor_access"])
        constraint = {"type": kind, **self.create_window()}
        if kind.startswith("corridor"):
            corridors = list(
                NETWORKS[random.choice(["wide", "wide", ADDED_NETWORK if self.has_added_network else "wide"])]
            )
            constraint["corridors"] = random.sample(corridors, random.randint(1, 3))
            if random.random() < 0.85:
                constraint["at_least"] = random.randint(1, max(1, len(constraint["corridors"]) - 1))
            return constraint
        constraint["cells"] = self.choose_cells()
        if kind == "noise_cap":
            constraint["limit_db"] = random.randint(60, 75)
        if kind == "capacity_cap":
            constraint["limit"] = random.randint(0, 4)
        if (kind == "capacity_cap" or (kind == "freeze" and not self.is_old_release)) and random.random() < 0.5:
            constraint["layers"] = self.choose_layers()
        if kind == "freeze" and self.has_latest_fields and random.random() < 0.6:
            constraint["exempt_operators"] = random.sample(["acme", "bolt", "authority"], random.randint(0, 2))
            constraint["binds_emergencies"] = random.random() < 0.5
        return constraint

    def create_large_component(self, operator):
        self.plan_count += 1
        choice = {"type": "corridor_access", "corridors": list(NETWORKS["wide"]), "at_least": 1, **self.create_window()}
        return {"operator": operator, "reference": f"plan-{self.plan_count}", "constraints": [choice]}

    def create_aircraft(self, operator):
        """The values name their operator, so that the checker finds them in any other's answer."""
        names = self.random.choice([[], ["aircraft_id"], ["aircraft_id", "contact"]]) if self.has_latest_fields else []
        return {name: f"private-{operator}-{name}-{self.plan_count}" for name in names}

    def create_plan(self, operator, target_ids, is_expiring=False, held_reservations=()):
        """An expiring flight's first reservation has ended. An amendment may repeat held_reservations."""
        random = self.random
        self.plan_count += 1
        plan = {"operator": operator, "reference": f"plan-{self.plan_count}"}
        if target_ids:
            plan["replaces"] = target_ids
            if random.random() < 0.4:
                return plan
        if operator in ("city", "authority") and random.random() < 0.6:
            plan["constraints"] = [self.create_constraint() for _ in range(random.choice([1, 1, 2]))]
            if random.random() < 0.8:
                return plan
        plan["reservations"] = [
            {
                "cells": self.choose_cells(),
                "layers": self.choose_layers(),
                **self.create_window(is_expiring and index == 0),
            }
            for index in range(random.choice([1, 1, 2]))
        ]
        if held_reservations and random.random() < 0.6:
            plan["reservations"][:1] = held_reservations[:2]
        if random.random() < 0.4:
            plan["units"] = random.randint(2, 3)
        if random.random() < 0.7:
            plan["noise_db"] = random.randint(57, 64)
        if operator == "authority" and random.random() < 0.2:
            plan["emergency"] = True
        return plan | self.create_aircraft(operator)


def respell_plan(plan):
    """Reverses fields and lists, changes the case of cells and the time zone, and states defaults."""
    return respell_value(None, {"units": 1, "reservations": [], "constraints": [], "replaces": []} | plan)


def respell_value(field, value):
    if isinstance(value, dict):
        if "corridors" in value:
            value = {"at_least": len(value["corridors"])} | value
        if value.get("type") == "capacity_cap":
            value = {"layers": list(range(LAYER_COUNT))} | value
        return {name: respell_value(name, value[name]) for name in reversed(value)}
    if isinstance(value, list):
        return [respell_value(field, item) for item in reversed(value)]
    if field in ("start", "end"):
        return datetime.fromisoformat(value).astimezone(timezone(timedelta(hours=-6))).isoformat("T", "milliseconds")
    return value.upper() if field == "cells" else value
