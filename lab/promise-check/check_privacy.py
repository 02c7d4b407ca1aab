"""The promises of docs/security.md: no answer has another operator's aircraft, contact, or flight id or reference."""

import itertools
import json
import re
from typing import TYPE_CHECKING

from http_client import NO_ANSWER, NOT_CONNECTED

if TYPE_CHECKING:
    from check import Checker

OWNER_PATTERN = re.compile(r"private-([a-z]+)-")
LABEL_PATTERN = re.compile(r"\b(?:[0-9a-f]{48}|plan-\d+)\b")


def check_privacy(checker: "Checker") -> None:
    ids_by_reference = {entry["reference"]: entry["id"] for entry in checker.saved}
    for event in itertools.chain(*checker.events.values()) if checker.cluster["is_secure"] else ():
        answer = event.get("answer") or event.get("data")
        if (
            not answer
            or event.get("operator", "admin") in ("authority", "admin")
            or event["time"] < checker.upgrade_time
        ):
            continue
        text, operator = json.dumps(answer), event["operator"]
        is_private = {*OWNER_PATTERN.findall(text)} <= {operator}
        checker.expect("only the operator and the authority see an aircraft or contact", is_private, event)
        labels = {*LABEL_PATTERN.findall(text)} - {*LABEL_PATTERN.findall(event.get("path", ""))}
        leaked_labels = [label for label in labels if checker.is_hidden(operator, ids_by_reference.get(label, label))]
        checker.expect("no answer names another operator's flight", not leaked_labels, leaked_labels, event)
    for event in checker.events["foreign_read"]:
        is_documented = event["status"] in (200, 202, 400, 403, 404, 413, 429, 503, NO_ANSWER, NOT_CONNECTED)
        checker.expect("a read of another's plan gets a documented status", is_documented, event)
