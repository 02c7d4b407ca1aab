"""The promises of docs/configuration.md and of backup chains. check.py judges the plans under the changed rules."""

import json
from datetime import datetime

from changes import RESTRICTED_OPERATOR
from http_client import NO_ANSWER, NOT_CONNECTED

REFUSED_EXIT_CODE = 3
PROVISIONAL_OUTPUT = "applied provisionally"
UNVERSIONED_OUTPUTS = ("unchanged", PROVISIONAL_OUTPUT, "applied: the provisional suspension has ended")
# A node that missed the end of a provisional suspension learns it from its peers within about 10 s.
PROVISIONAL_LINGER_SECONDS = 12
QUOTA_BURST_SECONDS = 1
MIN_PLAN_COST = 0.5  # A quota counts usual flights, which are larger than those of this check.


def check_changes(checker):
    admitted = [entry for entry in checker.changes if entry["status"] == "admitted"]
    check_versions(checker, admitted)
    for event in checker.events["token_probe"]:
        if event["status"] not in (NO_ANSWER, NOT_CONNECTED, 503):
            expected = compute_refusal(event["token"], checker.events["initial_keys"][0], admitted[: event["version"]])
            is_right = event["status"] == expected if expected else event["status"] not in (401, 403)
            if expected is None and event["status"] == 403:
                is_right = may_be_provisionally_suspended(checker, event)
            promises = {401: "a revoked token gets 401", 403: "a suspended operator gets 403"}
            checker.expect(promises.get(expected, "any other token stays valid"), is_right, event)
    for event in checker.events["quota_probe"]:
        seconds, statuses = event["time"] - event["sent"], event["statuses"]
        is_limited = 0 < MIN_PLAN_COST * statuses.count(200) <= event["rate"] * (seconds + QUOTA_BURST_SECONDS)
        checker.expect("a quota limits the request rate", is_limited and {*statuses} <= {200, 429}, event)
    for event in checker.events["command"]:
        if event["arguments"][0] == "restore":
            digest = checker.events["state"][-1]["answer"]["digest"]
            is_equal = event["exit_code"] == 0 and digest in event["output"]
            checker.expect("a backup chain restores the final digest", is_equal, digest, event["output"])


def may_be_provisionally_suspended(checker, probe):
    """Returns whether the probe overlaps the time from a provisional suspension to the next successful resume."""
    commands = checker.events["command"]
    for suspension in (e for e in commands if e["output"].startswith(PROVISIONAL_OUTPUT) and e["sent"] < probe["time"]):
        resumptions = (e for e in commands if e["arguments"][1:2] == ["resume"] and e["exit_code"] == 0)
        end = min((e["time"] for e in resumptions if e["sent"] > suspension["time"]), default=probe["time"])
        if probe["sent"] < end + PROVISIONAL_LINGER_SECONDS:
            return True
    return False


def check_versions(checker, admitted):
    ids = [entry["id"] for entry in admitted]
    versions = {entry["reference"].split()[0]: version for version, entry in enumerate(admitted, 1)}
    reports = []
    for event in checker.list_answered("change"):
        entry = checker.saved_by_id.get(event["answer"]["id"], {})
        is_equal = all(entry.get(name) == event["answer"].get(name) for name in ("status", "position", "conflict"))
        checker.expect("a change keeps its verdict", is_equal, entry, event)
        reports.append((event["time"], versions.get(event["body"]["reference"], 0)))
    for event in checker.events["command"]:
        if "reference" in event:
            is_applied = event["exit_code"] == 0 and not event["output"].startswith(UNVERSIONED_OUTPUTS)
            if event["exit_code"] in (0, REFUSED_EXIT_CODE):
                is_right = is_applied == (event["reference"] in versions)
                checker.expect("a command reports whether its change applies", is_right, event)
            reports.append((event["time"], versions.get(event["reference"], 0) if is_applied else 0))
    for event in checker.events["configuration"]:
        is_prefix = len(event["ids"]) == event["version"] and event["ids"] == ids[: event["version"]]
        checker.expect("a version is the same on every node", is_prefix, event)
        if event["consistency"] == "latest":
            minimum = max((version for time, version in reports if time < event["sent"]), default=0)
            checker.expect("a latest read includes acknowledged changes", event["version"] >= minimum, minimum, event)


def compute_refusal(token, key_set, changes):
    """Returns 401, 403 or None for a token of RESTRICTED_OPERATOR after the admitted changes."""
    settings = {}
    for change in (entry["plan"]["change"] for entry in changes):
        if "token_keys" in change:
            key_set = json.loads(change["token_keys"]["jwks"])
        if change.get("operator", {}).get("operator") == RESTRICTED_OPERATOR:
            settings = change["operator"]
    revocation_time = datetime.fromisoformat(settings.get("tokens_revoked_before", "1970-01-01T00:00:00Z"))
    if token["iat"] < revocation_time.timestamp() or token["kid"] not in [key["kid"] for key in key_set["keys"]]:
        return 401
    return 403 if settings.get("suspended") else None
