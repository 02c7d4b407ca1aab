"""Checks a history of record.py against each promise. Exits with 1 if a promise is violated."""

import argparse
import bisect
import gc
import itertools
import json
import sys
from collections import Counter, defaultdict
from datetime import datetime
from operator import itemgetter
from pathlib import Path

from airspace import SLOT_SECONDS, list_slots, parse_slot
from amendments import Version, get_attempt_key, get_entry_key, parse_seconds
from changes import RESTRICTED_OPERATOR
from check_changes import check_changes
from check_derived import check_derived, group_requests
from check_feeds import check_feeds
from check_flights import check_flights
from check_privacy import check_privacy
from check_zones import check_zones
from derived_load import PENDING_TARGET_SUFFIX
from http_client import NO_ANSWER, NOT_CONNECTED
from serial_rule import REDACTED, Plan, SerialHistory, find_closed_layers
from zone_load import REFERENCE_PREFIX

ACKNOWLEDGED = (200, 202)
UNKNOWN = (504, NO_ANSWER)
READ_KINDS = ("plan", "occupancy", "state", "listing", "final_listing", "dry_run", "reference", "clearance")
FINAL_DENIALS = ("not_admitted", "replaced", "no_reservations")
STALL_RECOVERY_SECONDS = 3
STALE_SECONDS = 10
FAILOVER_SECONDS = 2
CLOSED_API_SECONDS = 20


def read_events(path):
    gc.disable()  # The events have no cycles, and scanning them costs more than parsing them.
    with open(path) as file:
        return [json.loads(line) for line in file]


def get_verdict(answer, is_hidden=lambda plan_id: False):
    verdict = {name: answer.get(name) for name in ("id", "status", "position", "conflict")}
    if conflict := verdict["conflict"]:
        verdict["conflict"] = conflict | {"core": sorted(REDACTED if is_hidden(i) else i for i in conflict["core"])}
    return verdict


def list_verdicts(event):
    return event["answer"].get("plans", [event["answer"]])


class Checker:
    """The first node's final listing is the witness; every other observation is compared with it."""

    def __init__(self, events):
        self.check_counts = Counter()
        self.violations = defaultdict(list)
        self.events = defaultdict(list)
        for event in events:
            self.events[event["kind"]].append(event)
        (self.cluster,) = self.events["cluster"]
        self.listings = defaultdict(list)
        for event in self.events["final_listing"]:
            # Only these fields may differ between replicas.
            local_fields = {"evidence": None, "decided_at": None}
            self.listings[event["node"]] += [entry | local_fields for entry in event["answer"]["plans"]]
        self.witness = self.listings[self.cluster["nodes"][0]]
        self.changes = [entry for entry in self.witness if "change" in entry["plan"]]
        self.saved = [entry for entry in self.witness if "change" not in entry["plan"]]
        self.positions = [entry["position"] for entry in self.saved]
        self.saved_by_id = {entry["id"]: entry for entry in self.witness}
        self.saved_by_position = {entry["position"]: entry for entry in self.saved}
        self.saved_by_key = {get_entry_key(entry): entry for entry in self.saved}
        self.attempts = defaultdict(list)
        for event in self.events["submit"]:
            self.attempts[get_attempt_key(event)].append(event)
        self.derived_requests = group_requests(self.events)
        self.history = SerialHistory()
        self.versions = {}
        self.upgrade_time = max((event["time"] for event in self.events["upgrade"]), default=0)

    def convert_time(self, text):
        """Returns an RFC 3339 time on the recorder's monotonic clock."""
        return datetime.fromisoformat(text).timestamp() - self.cluster["wall_time"] + self.cluster["time"]

    def get_wall_seconds(self, time):
        return time - self.cluster["time"] + self.cluster["wall_time"]

    def get_slot(self, time):
        return int(self.get_wall_seconds(time)) // SLOT_SECONDS

    def expect(self, promise, condition, *witness):
        self.check_counts[promise] += 1
        if not condition:
            self.violations[promise].append(witness)
        return condition

    def list_requests(self, entry):
        """Returns the requests that may have saved the entry. A review's record replaces the reviewed plan."""
        if entry["reference"].startswith(REFERENCE_PREFIX):
            return self.events["zone_sync"]
        target_id = next(iter(entry["plan"].get("replaces", [])), None)
        derived = self.derived_requests.get(entry["reference"]) or self.derived_requests.get(target_id, [])
        return self.attempts.get(get_entry_key(entry), derived)

    def list_answered(self, *kinds, statuses=(200,)):
        return [event for kind in kinds for event in self.events[kind] if event["status"] in statuses]

    def create_predicate(self, event):
        applied_set = event["answer"]["applied_set"]
        return lambda plan_id: (
            plan_id in applied_set["plus"]
            or (plan_id in self.saved_by_id and self.saved_by_id[plan_id]["position"] <= applied_set["through"])
        )

    def list_visible(self, operator, after, through):
        entries = self.saved[bisect.bisect(self.positions, after or "") : bisect.bisect(self.positions, through)]
        return [entry for entry in entries if self.is_visible(operator, entry)]

    def is_visible(self, operator, entry):
        return not self.cluster["is_secure"] or operator in ("authority", entry["operator"])

    def is_hidden(self, operator, plan_id):
        entry = self.saved_by_id.get(plan_id)
        return bool(entry and entry["plan"].get("reservations")) and not self.is_visible(operator, entry)

    def check_verdict(self, event, verdict):
        """Compares with the final listing, as the caller may see it. The old release redacts nothing."""
        is_current = event["time"] > self.upgrade_time
        entry = self.saved_by_id.get(verdict["id"], {})
        expected = get_verdict(entry, lambda plan_id: is_current and self.is_hidden(event["operator"], plan_id))
        self.expect("a verdict never changes", get_verdict(verdict) == expected, expected, event)
        if is_current and (core := verdict.get("conflict", {}).get("core")):
            is_leaked = any(self.is_hidden(event["operator"], plan_id) for plan_id in core)
            self.expect("a core hides other operators' flights", not is_leaked, event)

    def check_all(self):
        self.check_saved_plans()
        if "only sent plans are saved" not in self.violations:
            self.check_serial_rule()
            self.check_real_time_order()
            self.check_plan_reads()
            self.check_area_reads()
            self.check_states()
            self.check_listings()
            self.check_sessions()
            self.check_active_flags()
            self.check_clearances()
            self.check_windows()
            self.check_minorities()
            self.check_terminations()
            check_feeds(self)
            self.check_statuses()
            self.check_intervals()
            self.check_rejoins()
            check_changes(self)
            check_derived(self)
            check_flights(self)
            check_privacy(self)
            check_zones(self)
        return self

    def check_saved_plans(self):
        for event in self.events["final_listing"]:
            for entry in event["answer"]["plans"]:
                if "decided_at" in entry:
                    filed, decided = (datetime.fromisoformat(entry[name]) for name in ("filed_at", "decided_at"))
                    self.expect("a decision follows its filing", filed <= decided, entry)
        for node, listing in self.listings.items():
            self.expect("replicas end identical", listing == self.witness, node)
        for lower, higher in itertools.pairwise(self.positions):
            self.expect("positions are unique and ordered", lower < higher, lower, higher)
        for entry in self.saved:
            self.expect("only sent plans are saved", self.list_requests(entry), entry)
            if get_entry_key(entry) in self.attempts:
                is_only_copy = self.saved_by_key[get_entry_key(entry)] is entry
                self.expect("a repeated plan is saved once", is_only_copy, entry)
        for key, attempts in self.attempts.items():
            entry = self.saved_by_key.get(key)
            if not any(attempt["status"] in ACKNOWLEDGED + UNKNOWN for attempt in attempts):
                self.expect("a refused attempt is never saved", entry is None, entry, attempts)
            for attempt in attempts:
                if attempt["status"] in ACKNOWLEDGED:
                    is_saved = entry and entry["id"] == attempt["answer"]["id"]
                    if self.expect("an acknowledged plan survives", is_saved, attempt) and attempt["status"] == 200:
                        self.check_verdict(attempt, attempt["answer"])

    def check_serial_rule(self):
        includes = self.history.plans.__contains__
        for entry in self.witness:
            if "change" in entry["plan"]:
                expected = self.history.append_change(entry)
                self.expect("changes follow the serial rule", entry["status"] == expected, entry, expected)
                continue
            attempts = self.list_requests(entry)
            self.versions[entry["id"]] = self.create_version(attempts[0], entry)
            plan = Plan(self.versions[entry["id"]].content, entry["plan"].get("rule_version", 2))
            old_statuses = {attempt["status"] for attempt in attempts if attempt["sent"] < self.upgrade_time}
            versions = [1] if old_statuses & {*ACKNOWLEDGED} else [1, 2] if old_statuses & {*UNKNOWN} else [2]
            self.expect("a plan keeps the rules of its release", plan.rule_version in versions, entry)
            expected = self.history.compute_status(plan, includes)
            self.expect("verdicts follow the serial rule", entry["status"] == expected, entry, expected)
            if entry["status"] == "excluded":
                is_valid = self.history.is_valid_conflict(plan, entry["conflict"], includes)
                self.expect("conflict cores are true and minimal", is_valid, entry)
            self.history.append_plan(entry["id"], plan, entry["status"])

    def create_version(self, attempt, entry):
        """Returns the content that the attempt must save. Only a delayed flight or a review takes it from the entry."""
        if target := self.versions.get(attempt.get("amended_id")):
            version = target.apply_request(attempt["amended_id"], attempt["body"])
            version.amended_seconds = parse_seconds(entry["filed_at"])
            return version
        content = attempt.get("plan") or entry["plan"]
        return Version(content, content.get("reservations", []))

    def check_real_time_order(self):
        """Scans down the positions, with the earliest report among higher plans for each touched name."""
        report_times = defaultdict(lambda: float("inf"))
        reports = [(event["answer"]["id"], event["time"]) for event in self.list_answered("submit", "plan")]
        reports += [(e["data"]["plan"]["id"], e["time"]) for e in self.events["feed"] if e["data"]["type"] == "verdict"]
        for plan_id, time in reports:
            report_times[plan_id] = min(report_times[plan_id], time)
        earliest_reports = defaultdict(lambda: (float("inf"), ""))
        for entry in reversed(self.saved):
            plan = self.history.plans[entry["id"]]
            targets = self.history.list_targets(plan)
            names = plan.touched_names.union(*(target.touched_names for target in targets))
            first_sent = min(attempt["sent"] for attempt in self.list_requests(entry))
            earliest = min((earliest_reports[name] for name in names), default=(float("inf"), ""))
            self.expect("positions follow real time", earliest[0] >= first_sent, entry, first_sent, earliest)
            for name in names:
                earliest_reports[name] = min(earliest_reports[name], (report_times[entry["id"]], entry["id"]))

    def check_plan_reads(self):
        for event in self.list_answered("plan", statuses=(200, 202, 404)):
            answer, includes = event["answer"], self.create_predicate(event)
            self.expect("a plan read matches its applied set", includes(event["id"]) == (event["status"] == 200), event)
            if event["status"] == 200:
                self.check_verdict(event, answer)
            if event["status"] == 200 and event["id"] in self.saved_by_id:
                self.expect("an applied set implies the verdict", self.is_implied(event["id"], includes), event)

    def is_implied(self, plan_id, includes):
        entry = self.saved_by_id[plan_id]
        return self.is_serial_verdict(
            self.history.plans[plan_id],
            entry,
            lambda item: includes(item) and self.saved_by_id[item]["position"] < entry["position"],
        )

    def is_serial_verdict(self, plan, verdict, includes):
        return verdict["status"] == self.history.compute_status(plan, includes) and (
            verdict["status"] != "excluded" or self.history.is_valid_conflict(plan, verdict["conflict"], includes)
        )

    def check_active_flags(self):
        """A submission's answer names no set, so its session is the lower bound."""
        tokens = self.find_earliest_acknowledgements(lambda event: event["answer"]["session"])
        for event in self.list_answered("submit", "plan", "listing", "final_listing", "reference"):
            for verdict in list_verdicts(event):
                if verdict["status"] != "admitted" or event["sent"] < self.upgrade_time:
                    continue
                replacement_id = self.history.replacement_ids.get(verdict["id"])
                if event["kind"] == "submit":
                    is_replaced = "replaced_by" in verdict or tokens.get(replacement_id, "~") <= (
                        event["session"] or ""
                    )
                else:
                    is_replaced = self.create_predicate(event)(replacement_id)
                visible_id = REDACTED if self.is_hidden(event["operator"], replacement_id) else replacement_id
                expected = (False, visible_id) if is_replaced else (True, None)
                is_equal = (verdict.get("active"), verdict.get("replaced_by")) == expected
                self.expect("active and replaced_by match the applied set", is_equal, expected, verdict, event)

    def check_clearances(self):
        for event in self.list_answered("clearance"):
            if event["id"] in self.saved_by_id:
                times = (event["sent"] - 1, event["time"] + 1)
                expected = [self.compute_denial(event["id"], self.create_predicate(event), time) for time in times]
                denial = event["answer"].get("denial")
                is_right = denial in expected and event["answer"]["cleared"] == (denial is None)
                self.expect("a clearance matches its applied set", is_right, expected, event)
                if event["answer"]["cleared"]:
                    replacement_id = self.history.replacement_ids.get(event["id"])
                    is_spared = not replacement_id or event["id"] not in self.history.plans[replacement_id].spared_ids
                    self.expect("no cleared flight is withdrawn with unless_started", is_spared, replacement_id, event)

    def compute_denial(self, plan_id, includes, time):
        plan = self.history.plans[plan_id]
        if not self.history.is_active(plan_id, includes):
            return "replaced" if plan_id in self.history.admitted_ids else "not_admitted"
        if plan.flight_end_seconds <= self.get_wall_seconds(time):
            return "ended" if plan.layers else "no_reservations"
        resources = [resource for resource in plan.layers if resource[1] >= self.get_slot(time)]
        closed = self.history.find_closed_triples(resources, includes, [plan_id], plan.is_bound_by)
        if any(layer in plan.layers[cell, slot] for cell, slot, layer in closed):
            return "closed"
        now_seconds, version = self.get_wall_seconds(time), self.versions[plan_id]
        if now_seconds <= plan.clearance_seconds or version.is_before_next_leg(now_seconds):
            return "too_early"
        return "take_off_passed" if version.has_passed_take_off(now_seconds) else None

    def check_area_reads(self):
        for event in self.list_answered("occupancy"):
            expected = self.history.compute_occupancy(event["body"], self.create_predicate(event))
            actual = sorted(
                (entry["cell"], parse_slot(entry["slot_start"]), entry["layer"], entry["units"], entry["capacity"])
                for entry in event["answer"]["entries"]
            )
            self.expect("occupancy matches its applied set", actual == expected, expected, event)
            resources = itertools.product(event["body"]["cells"], list_slots(event["body"]))
            closed = self.history.find_closed_triples(resources, self.create_predicate(event))
            parts = [itertools.product(p["cells"], list_slots(p), p["layers"]) for p in event["answer"]["closed"]]
            self.expect("occupancy shows the closures", set().union(*parts) == closed, sorted(closed), event)
        for event in self.list_answered("dry_run"):
            is_right = self.is_serial_verdict(Plan(event["body"]), event["answer"], self.create_predicate(event))
            self.expect("a dry run matches its applied set", is_right, event)

    def check_states(self):
        statuses = ("admitted", "excluded", "quarantined")
        positions = {name: [entry["position"] for entry in self.saved if entry["status"] == name] for name in statuses}
        digests, sets = {}, {}
        for event in self.list_answered("state"):
            answer = event["answer"]
            through = answer["applied_set"]["through"]
            plus = [self.saved_by_id[item] for item in sorted(answer["applied_set"]["plus"])]
            plus = [entry for entry in plus if entry["position"] > through]
            plus = [entry for entry in plus if "change" not in entry["plan"]]
            change_ids = filter(self.create_predicate(event), (entry["id"] for entry in self.changes))
            counts = [bisect.bisect(positions[s], through) + sum(e["status"] == s for e in plus) for s in statuses]
            self.expect("state counts match the applied set", [answer[s] for s in statuses] == counts, counts, event)
            key, digest = (sum(counts), *change_ids, *(entry["id"] for entry in plus)), answer["digest"]
            is_consistent = digests.setdefault(key, digest) == digest and sets.setdefault(digest, key) == key
            self.expect("digests are equal exactly for equal sets", is_consistent, event)

    def check_listings(self):
        for event in self.list_answered("listing", "final_listing"):
            answer = event["answer"]
            through = min(answer["applied_set"]["through"], answer.get("next_after", "~"))
            expected = self.list_visible(event["operator"], event["after"], through)
            if event["kind"] == "final_listing":
                expected = [entry for entry in self.witness if (event["after"] or "") < entry["position"] <= through]
            self.check_entries(event, expected)
        for event in self.list_answered("reference"):
            entry = self.saved_by_key.get(event["reference"])
            self.check_entries(event, [entry] if entry and self.create_predicate(event)(entry["id"]) else [])

    def check_entries(self, event, expected):
        get_labels = itemgetter("id", "operator", "reference")
        is_equal = [*map(get_labels, event["answer"]["plans"])] == [*map(get_labels, expected)]
        self.expect("a listing has no gap and no foreign plan", is_equal, event)
        for entry in event["answer"]["plans"]:
            self.check_verdict(event, entry)

    def find_earliest_acknowledgements(self, get_value):
        """Returns the least get_value(event) among the acknowledgements of each plan id."""
        events = sorted(self.list_answered("submit", statuses=ACKNOWLEDGED), key=get_value, reverse=True)
        return {event["answer"]["id"]: get_value(event) for event in events}

    def check_sessions(self):
        """A token covers the plan of every acknowledgement with a token at or below it."""
        tokens = self.find_earliest_acknowledgements(lambda event: event["answer"]["session"])
        times = self.find_earliest_acknowledgements(lambda event: event["time"])
        for event in self.list_answered(*READ_KINDS, statuses=(200, 202, 404)):
            applied_set = event["answer"]["applied_set"]
            start = bisect.bisect(self.positions, applied_set["through"])
            omitted_ids = [e["id"] for e in self.saved[start : start + 1000] if e["id"] not in applied_set["plus"]]
            required = {}
            if event["session"]:
                required["a session read"] = [i for i in omitted_ids if tokens.get(i, "~") <= event["session"]]
            if event.get("consistency") == "latest" and event["answer"].get("denial") not in FINAL_DENIALS:
                required["a latest read"] = [i for i in omitted_ids if i in times and times[i] < event["sent"]]
            for name, plan_ids in required.items():
                missing_ids = [plan_id for plan_id in plan_ids if self.is_concerned(event, plan_id)]
                self.expect(f"{name} includes acknowledged plans", not missing_ids, missing_ids, event)

    def is_concerned(self, event, plan_id):
        plan = self.history.plans[plan_id]
        if event["kind"] in ("plan", "reference", "clearance"):
            read_id = event.get("id") or self.saved_by_key.get(event["reference"], {}).get("id")
            is_closure = event["kind"] == "clearance" and read_id in self.list_covered_ids(plan, 0)
            return is_closure or read_id in (plan_id, *plan.target_ids)
        if event["kind"] == "occupancy":
            resources = set(itertools.product(event["body"]["cells"], list_slots(event["body"])))
        elif event["kind"] == "dry_run":
            resources = Plan(event["body"]).resources
        else:
            return True
        return any(resources & item.resources for item in (plan, *self.history.list_targets(plan)))

    def list_covered_ids(self, closure, first_slot):
        """Returns the admitted flights that the plan's freezes and caps of 0 cover, from first_slot on."""
        return {
            plan_id
            for resource in closure.constraints
            if resource[1] >= first_slot and find_closed_layers([closure], resource)
            for plan_id in self.history.admitted_ids_by_resource[resource]
            if (flight := self.history.plans[plan_id]).layers.get(resource, set())
            & find_closed_layers([closure], resource, flight.lacks_permit)
        }

    def is_late_withdrawal(self, plan, time):
        return plan.get("unless_started", False) and any(
            self.history.plans[target_id].clearance_seconds < self.get_wall_seconds(time)
            for target_id in plan["replaces"]
        )

    def is_late_request(self, event):
        if target := self.versions.get(event.get("amended_id")):
            return target.has_passed_deadline(event["body"], self.get_wall_seconds(event["time"] + 1))
        ends = [self.convert_time(window["end"]) for window in event["plan"].get("reservations", [])]
        is_ended = bool(ends) and max(ends) < event["time"] + 1
        return is_ended or self.is_late_withdrawal(event["plan"], event["time"] + 1)

    def check_windows(self):
        """A 400 needs a window that is too old or a flight that has ended, and such a flight is never saved."""
        for event in self.list_answered("submit", "occupancy", "dry_run", statuses=(400,)):
            if "amended_id" in event:
                continue  # check_amendments judges these.
            body = event["body"]
            windows = [body] if event["kind"] == "occupancy" else body.get("reservations", [])
            is_too_old = any(self.convert_time(window["start"]) < event["time"] - 3599 for window in windows)
            is_ended = windows and all(self.convert_time(window["end"]) < event["time"] + 1 for window in windows)
            is_too_old |= self.is_late_withdrawal(body, event["time"] + 1)
            self.expect("only an expired window gets 400", is_too_old or (is_ended and "operator" in body), event)
        for key, attempts in self.attempts.items():
            first_sent, windows = min(a["sent"] for a in attempts), attempts[0]["plan"].get("reservations", [])
            is_ended = windows and all(list_slots(window)[-1] < self.get_slot(first_sent - 1) for window in windows)
            if is_ended and first_sent > self.upgrade_time and "replaces" not in attempts[0]["plan"]:
                self.expect("an ended flight is never saved", key not in self.saved_by_key, attempts)

    def check_statuses(self):
        acknowledgement_times = self.find_earliest_acknowledgements(itemgetter("time"))
        for event in itertools.chain(*(self.events[kind] for kind in ("submit", *READ_KINDS))):
            status, answer = event["status"], event["answer"]
            if status in (NO_ANSWER, NOT_CONNECTED):
                continue
            is_expired = status == 400 and event["kind"] in ("submit", "occupancy", "dry_run")
            is_unknown_plan = status == 404 and event["kind"] == "plan" and not event["session"]
            if (status, event["kind"]) == (404, "submit") and get_attempt_key(event).endswith(PENDING_TARGET_SUFFIX):
                times = [acknowledgement_times.get(i, event["time"]) for i in event["plan"].get("replaces", [])]
                is_unknown_plan = any(time > event["sent"] for time in times)
            is_permitted = status in (200, 202, 429, 503) or (status, event["kind"]) == (504, "submit")
            is_permitted |= status in (401, 403) and event["operator"] == RESTRICTED_OPERATOR
            self.expect(
                "a valid request gets a documented status", is_permitted or is_expired or is_unknown_plan, event
            )
            if status in (429, 503):
                self.expect("429 and 503 carry Retry-After", (event["retry_after"] or "").isdigit(), event)
            if status == 504:
                self.expect("a 504 does not deny the save", "not saved" not in answer["error"]["message"], event)
            if status >= 400:
                self.expect("errors have a code and a message", answer["error"].keys() >= {"code", "message"}, event)
            if is_expired and event["kind"] == "submit":
                is_known = any(
                    other["status"] in ACKNOWLEDGED and other["time"] < event["sent"]
                    for other in self.attempts[get_attempt_key(event)]
                )
                self.expect("an acknowledged plan is never refused as too old", not is_known, event)
        for event in self.events["exit"]:
            is_corrupted = any(
                event["node"] in e["nodes"] and e["time"] < event["time"] for e in self.events["corruption"]
            )
            self.expect("a node exits only on a corrupt disk", is_corrupted, event)

    def is_near_stall(self, event, interval_end):
        """A stall of the recorder shows an overloaded machine, on which the nodes may also have paused."""
        stalls = self.events["recorder_stall"]
        end = min(event["time"], interval_end)
        return any(e["sent"] < end and e["time"] > event["sent"] - STALL_RECOVERY_SECONDS for e in stalls)

    def check_intervals(self):
        """Judges the requests that begin and end within a fault, except those near a stall of the recorder."""
        for interval in self.events["interval"]:
            start, end = interval["sent"], interval["time"]
            for key, attempts in self.attempts.items():
                is_new = min(attempt["sent"] for attempt in attempts) > start
                for event in attempts:
                    is_acknowledged = event["status"] in ACKNOWLEDGED
                    if event["node"] in interval.get("isolated", []) and is_new and event["time"] < end:
                        is_saved_elsewhere = any(other["node"] not in interval["isolated"] for other in attempts)
                        self.expect("a minority acknowledges nothing", not is_acknowledged or is_saved_elsewhere, key)
                    if self.is_near_stall(event, end) or event["operator"] == RESTRICTED_OPERATOR:
                        continue
                    if get_attempt_key(event).endswith(PENDING_TARGET_SUFFIX):
                        # Its target may be unknown, or in flight only on the other side.
                        continue
                    is_expired = event["status"] == 503 and "filing deadline" in str(event["answer"])
                    if is_expired and self.is_late_request(event):
                        # It gets 400 only once no earlier attempt can be decided.
                        continue
                    is_judged = start + FAILOVER_SECONDS < event["sent"] < end - FAILOVER_SECONDS
                    if is_judged and event["node"] in interval.get("available", []) and event["status"] != 400:
                        self.expect("the majority side acknowledges", is_acknowledged and event["time"] < end, event)
                    is_judged = start < event["sent"] < end - 1 and event["status"] != 400
                    if is_judged and event["node"] in interval.get("recovered", []):
                        self.expect("every node acknowledges after a fault", is_acknowledged, event)
            for event in itertools.chain(*(self.events[kind] for kind in READ_KINDS)):
                is_judged = not self.is_near_stall(event, end) and start < event["sent"] < end - FAILOVER_SECONDS
                is_fresh = event["sent"] < start + STALE_SECONDS - 1
                is_local = event.get("consistency") == "local" or (is_fresh and "consistency" not in event)
                if is_judged and is_local and event["node"] in interval.get("readable", []) and not event["session"]:
                    is_answered = event["status"] in (200, 202, 400, 404) and event["time"] < end
                    self.expect("a minority answers reads without a session", is_answered, event)
            for event in self.events["health"]:
                is_judged = start + FAILOVER_SECONDS < event["sent"] and event["time"] < end
                if is_judged and not self.is_near_stall(event, end):
                    for role, status in (("available", 200), ("isolated", 503)):
                        if event["node"] in interval.get(role, []) and event["status"] != NOT_CONNECTED:
                            self.expect("health is 200 exactly on the majority side", event["status"] == status, event)

    def check_minorities(self):
        for interval, kind in itertools.product(self.events["interval"], ("submit", "feed", *READ_KINDS)):
            for event in self.events[kind] if "isolated" in interval else ():
                elapsed_seconds = event.get("sent", event["time"]) - interval["sent"]
                if event["node"] not in interval["isolated"] or elapsed_seconds < 0 or event["time"] > interval["time"]:
                    continue
                if event.get("consistency") == "latest":
                    is_final = event["status"] == 200 and event["answer"].get("denial") in FINAL_DENIALS
                    is_refused = event["status"] not in (200, 202, 404)
                    self.expect("a minority answers no latest read", is_refused or is_final, event)
                elif "consistency" not in event and elapsed_seconds > STALE_SECONDS + FAILOVER_SECONDS:
                    is_claim = kind == "feed" or event["status"] == 404
                    if not is_claim and event["status"] == 200:
                        verdicts = list_verdicts(event)
                        is_claim = not verdicts or (kind != "dry_run" and any(v.get("active") for v in verdicts))
                    self.expect("a stale node reports no active plan, absence or feed event", not is_claim, event)

    def check_terminations(self):
        """HTTP/1.1 cannot tell a client that a request on a closing idle connection was not read."""
        for interval in self.events["interval"]:
            for event in self.events["submit"] if "terminated" in interval else ():
                is_concurrent = interval["sent"] < event["time"] and event["sent"] < interval["time"]
                if is_concurrent and event["node"] in interval["terminated"]:
                    is_race = not self.cluster["is_http2"] and event["sent"] > interval["sent"]
                    is_unknown = event["status"] == 504 or (event["status"] == NO_ANSWER and not is_race)
                    self.expect("SIGTERM leaves no outcome unknown", not is_unknown, interval["sent"], event)

    def check_rejoins(self):
        for event in self.events["rejoin"]:
            is_permitted = event["status"] == 200 or event["time"] - event["sent"] > CLOSED_API_SECONDS
            self.expect("a rejoining node opens its API only when it serves", is_permitted, event)

    def print_report(self):
        print("verdicts:", dict(Counter(e.get("conflict", {}).get("rule", e["status"]) for e in self.saved)))
        print("submissions:", dict(Counter(event["status"] for event in self.events["submit"])))
        print("amendments:", dict(Counter(e["status"] for e in self.saved if "amendment" in e["plan"])))
        print("scenarios:", len(self.events["scenario"]), "recorder stalls:", len(self.events["recorder_stall"]))
        for promise, count in self.check_counts.items():
            witnesses = self.violations.get(promise, [])
            print(f"{'FAIL' if witnesses else 'pass'} {count:7} checks {len(witnesses):5} violations  {promise}")
            for witness in witnesses[:2]:
                print("    ", json.dumps(witness)[:1800])


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("history", type=Path, help="history.jsonl")
    checker = Checker(read_events(parser.parse_args().history)).check_all()
    checker.print_report()
    sys.exit(bool(checker.violations))
