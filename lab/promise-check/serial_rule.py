"""The serial rule of docs/plans.md, by brute force. It shares no code with the nodes."""

import itertools
from collections import defaultdict
from datetime import datetime
from decimal import Decimal

from airspace import (
    CAPACITIES,
    CORRIDORS_BY_CELL,
    DEFAULT_CAPACITY,
    DEFAULT_NOISE_DB,
    LAYER_COUNT,
    MAX_LINKED_CORRIDORS,
    NETWORK_BY_CORRIDOR,
    list_slots,
    parse_slot,
    round_up_to_slot,
)
from cells import get_representative, list_representatives

REDACTED = "redacted"
CLEARANCE_LEAD_SECONDS = 30
ENERGY_BY_DB = [int(Decimal(10) ** (Decimal(level) / 10)) for level in range(121)]


class Plan:
    """A plan's content, by resource. A resource is (representative cell, slot) or (network, slot)."""

    def __init__(self, content, rule_version=2):
        self.rule_version = rule_version
        self.units = content.get("units", 1)
        self.is_emergency = content.get("emergency", False)
        self.passes_caps = self.is_emergency and rule_version == 2
        is_silent = self.passes_caps or (rule_version == 1 and "noise_db" not in content)
        self.energy = 0 if is_silent else ENERGY_BY_DB[content.get("noise_db", DEFAULT_NOISE_DB)]
        self.target_ids = content.get("replaces", [])
        self.clearance_seconds = -CLEARANCE_LEAD_SECONDS + min(
            (datetime.fromisoformat(item["start"]).timestamp() for item in content.get("reservations", [])), default=0
        )
        self.operator = content.get("operator")
        self.spared_ids = set(self.target_ids if content.get("unless_started") else ())
        self.spared_ids -= set(content.get("unless_started_except", ()))
        self.flight_end_seconds = max(
            (datetime.fromisoformat(item["end"]).timestamp() for item in content.get("reservations", [])), default=0
        )
        self.layers = defaultdict(set)
        self.reserved_corridors = defaultdict(set)
        self.constraints = defaultdict(list)
        self.touched_names = set()
        for reservation in content.get("reservations", []):
            for cell, slot in itertools.product(list_representatives(reservation["cells"]), list_slots(reservation)):
                self.layers[cell, slot].update(reservation["layers"])
                self.touched_names.update([cell, *CORRIDORS_BY_CELL.get(cell, ())])
                for corridor in CORRIDORS_BY_CELL.get(cell, ()):
                    self.reserved_corridors[NETWORK_BY_CORRIDOR[corridor], slot].add(corridor)
        for constraint in content.get("constraints", []):
            cells = list_representatives(constraint.get("cells", ()))
            self.touched_names.update(cells or constraint["corridors"])
            names = cells or [NETWORK_BY_CORRIDOR[constraint["corridors"][0]]]
            for resource in itertools.product(names, list_slots(constraint)):
                self.constraints[resource].append(constraint)
        self.resources = {*self.layers, *self.reserved_corridors, *self.constraints}

    def lacks_permit(self, closure):
        return self.operator not in closure.get("exempt_operators", ())

    def is_bound_by(self, closure):
        return self.lacks_permit(closure) and (not self.is_emergency or closure.get("binds_emergencies", False))


class Rules(Plan):
    """The capacities and retired corridors of one slot, as an active plan without reservations or constraints."""

    def __init__(self, changes):
        super().__init__({})
        self.default_capacity, self.capacities, self.retired_corridors = DEFAULT_CAPACITY, dict(CAPACITIES), set()
        for change in changes:
            self.default_capacity = change.get("default_capacity", self.default_capacity)
            for entry in change.get("capacities", []):
                self.capacities.update(dict.fromkeys(entry["cells"], entry["capacity"]))
            for cell in change.get("default_cells", []):
                self.capacities.pop(cell, None)
            self.retired_corridors.update(change.get("retired_corridors", []))
            self.retired_corridors.difference_update(change.get("reinstated_corridors", []))


def get_rules(plans):
    return next(plan for plan in plans if isinstance(plan, Rules))


def list_constraints(plans, resource, kind):
    return [item for plan in plans for item in plan.constraints.get(resource, []) if item["type"].startswith(kind)]


def sum_units(plans, resource, layer):
    return sum(plan.units for plan in plans if layer in plan.layers.get(resource, ()))


def get_layers(constraint):
    return set(constraint.get("layers", range(LAYER_COUNT)))


def list_limits(plans, resource, layer):
    caps = list_constraints(plans, resource, "capacity_cap")
    rules = get_rules(plans)
    capacity = rules.capacities.get(resource[0], rules.default_capacity)
    return [capacity, *(cap["limit"] for cap in caps if layer in get_layers(cap))]


def exceeds_capacity(plans, resource, layer):
    capacity, *cap_limits = list_limits(plans, resource, layer)
    return sum_units(plans, resource, layer) > capacity or any(
        sum_units([plan for plan in plans if limit > 0 or not plan.passes_caps], resource, layer) > limit
        for limit in cap_limits
    )


def find_closed_layers(plans, resource, is_selected=lambda _: True):
    """Returns the layers under the selected freezes and capacity caps of 0."""
    zero_caps = [cap for cap in list_constraints(plans, resource, "capacity_cap") if cap["limit"] == 0]
    return set().union(*map(get_layers, filter(is_selected, zero_caps + list_constraints(plans, resource, "freeze"))))


def violates_freeze(plan, targets, freeze, resource):
    def is_under_freeze(item):
        return bool(get_layers(freeze).intersection(item.layers.get(resource, ())))

    is_held = plan.rule_version == 2 and any(item.units >= plan.units and is_under_freeze(item) for item in targets)
    return is_under_freeze(plan) and plan.is_bound_by(freeze) and not is_held


def holds_under_assignment(constraint, open_corridors):
    is_access = constraint["type"] == "corridor_access"
    count = sum((corridor in open_corridors) == is_access for corridor in constraint["corridors"])
    return count >= constraint.get("at_least", len(constraint["corridors"]))


def evaluate_corridors(plans, resource):
    """Returns a subset of {"corridor", "over_limit"}."""
    clauses = []
    for constraint in list_constraints(plans, resource, "corridor"):
        if constraint.get("at_least", len(constraint["corridors"])) < len(constraint["corridors"]):
            clauses.append(constraint)
        else:
            clauses += [{"type": constraint["type"], "corridors": [name]} for name in constraint["corridors"]]
    reserved = {corridor for plan in plans for corridor in plan.reserved_corridors.get(resource, ())}
    components = []
    for clause in clauses:
        linked = [component for component in components if component & set(clause["corridors"])]
        components = [item for item in components if item not in linked] + [set(clause["corridors"]).union(*linked)]
    retired = get_rules(plans).retired_corridors
    results = {"corridor" for component in components if component & retired}
    for component in components:
        own_clauses = [clause for clause in clauses if clause["corridors"][0] in component]
        free = component - reserved
        subsets = (subset for size in range(len(free) + 1) for subset in itertools.combinations(free, size))
        if len(component) > MAX_LINKED_CORRIDORS:
            results.add("over_limit")
        elif not any(all(holds_under_assignment(c, reserved.union(s)) for c in own_clauses) for s in subsets):
            results.add("corridor")
    return results


def find_failures(plan, targets, others, resource):
    """Returns the rules that fail at the resource. A capacity failure is ("capacity", layer)."""
    plans = [plan, *others]
    if resource[0] in NETWORK_BY_CORRIDOR.values():
        return evaluate_corridors(plans, resource)
    failures = {("capacity", layer) for layer in range(LAYER_COUNT) if exceeds_capacity(plans, resource, layer)}
    energy = sum(item.energy for item in plans if resource in item.layers)
    if any(energy > ENERGY_BY_DB[cap["limit_db"]] for cap in list_constraints(plans, resource, "noise_cap")):
        failures.add("noise")
    if any(violates_freeze(plan, targets, item, resource) for item in list_constraints(others, resource, "freeze")):
        failures.add("freeze")
    return failures


class SerialHistory:
    """The saved plans. A state is named by a predicate that says which plan ids it includes."""

    def __init__(self):
        self.plans = {}
        self.admitted_ids = set()
        self.admitted_ids_by_resource = defaultdict(list)
        self.replacement_ids = {}
        self.version = 0
        self.rule_changes = {}
        self.first_slots = {}
        self.rules_by_ids = {}

    def compute_rules(self, slot, includes):
        ids = tuple(item for item, first_slot in self.first_slots.items() if first_slot <= slot and includes(item))
        if ids not in self.rules_by_ids:
            self.rules_by_ids[ids] = Rules(map(self.rule_changes.get, ids))
        return self.rules_by_ids[ids]

    def append_change(self, entry):
        """Appends a change of the configuration with its listed status, and returns the status that it must have."""
        change_id, change = entry["id"], entry["plan"]["change"]
        is_valid = change["base_version"] == self.version
        self.plans[change_id] = Plan({})
        self.version += entry["status"] == "admitted"
        if rules := change.get("airspace"):
            first_slot = max(parse_slot(entry["filed_at"]), round_up_to_slot(rules["start"]) if "start" in rules else 0)
            self.rule_changes[change_id], self.first_slots[change_id] = rules, first_slot
            resources = [resource for resource in self.admitted_ids_by_resource if resource[1] >= first_slot]
            is_valid = is_valid and not any(map(self.is_violated, resources))
            if entry["status"] != "admitted":
                del self.first_slots[change_id]
        return "admitted" if is_valid else "excluded"

    def is_violated(self, resource):
        plans = self.list_active_plans(resource, self.plans.__contains__)
        return bool(find_failures(Plan({}), [], plans, resource))

    def append_plan(self, plan_id, plan, status):
        self.plans[plan_id] = plan
        if status == "admitted":
            self.admitted_ids.add(plan_id)
            self.replacement_ids.update(dict.fromkeys(plan.target_ids, plan_id))
            for resource in plan.resources:
                self.admitted_ids_by_resource[resource].append(plan_id)

    def list_targets(self, plan):
        return [self.plans[item] for item in plan.target_ids if item in self.plans]

    def is_active(self, plan_id, includes):
        is_replaced = plan_id in self.replacement_ids and includes(self.replacement_ids[plan_id])
        return plan_id in self.admitted_ids and includes(plan_id) and not is_replaced

    def list_active_plans(self, resource, includes, omitted_ids=()):
        ids = self.admitted_ids_by_resource[resource]
        plans = [self.plans[item] for item in ids if item not in omitted_ids and self.is_active(item, includes)]
        return [self.compute_rules(resource[1], includes), *plans]

    def compute_status(self, plan, includes):
        failures = {"target_inactive" for target in plan.target_ids if not self.is_active(target, includes)}
        for resource in plan.resources:
            others = self.list_active_plans(resource, includes, plan.target_ids)
            failures |= find_failures(plan, self.list_targets(plan), others, resource)
        return "excluded" if failures - {"over_limit"} else "quarantined" if failures else "admitted"

    def is_valid_conflict(self, plan, conflict, includes):
        """Requires a core of active plans that fails with the plan, and holds without any one member."""
        core = conflict["core"]
        if conflict["rule"] == "target_inactive":
            return (
                not core and conflict["target"] in plan.target_ids and not self.is_active(conflict["target"], includes)
            )
        name = get_representative(conflict["cell"]) if conflict.get("cell") else conflict["network"]
        resource = (name, parse_slot(conflict["slot_start"]))
        if REDACTED in core:
            named_ids = [item for item in core if item != REDACTED]
            candidates = [item for item in self.admitted_ids_by_resource[resource] if self.is_active(item, includes)]
            return any(
                self.is_valid_conflict(plan, conflict | {"core": [*named_ids, *hidden_ids]}, includes)
                for hidden_ids in itertools.combinations(candidates, core.count(REDACTED))
            )
        if any(item in plan.target_ids or not self.is_active(item, includes) for item in core):
            return False
        failure = ("capacity", conflict["layer"]) if conflict["rule"] == "capacity" else conflict["rule"]

        def fails_without(omitted_id):
            others = [self.compute_rules(resource[1], includes)]
            others += [self.plans[item] for item in core if item != omitted_id]
            return failure in find_failures(plan, self.list_targets(plan), others, resource)

        return len(set(core)) == len(core) and fails_without(None) and not any(map(fails_without, core))

    def compute_occupancy(self, area, includes):
        entries = []
        for resource in itertools.product(area["cells"], list_slots(area)):
            plans = self.list_active_plans(resource, includes)
            for layer in range(LAYER_COUNT):
                if units := sum_units(plans, resource, layer):
                    entries.append((*resource, layer, units, min(list_limits(plans, resource, layer))))
        return sorted(entries)

    def find_closed_triples(self, resources, includes, omitted_ids=(), is_selected=lambda _: True):
        return {
            (*resource, layer)
            for resource in resources
            for layer in find_closed_layers(
                self.list_active_plans(resource, includes, omitted_ids), resource, is_selected
            )
        }
