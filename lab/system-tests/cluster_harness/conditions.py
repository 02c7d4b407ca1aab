"""Preconditions of a test, and polling."""

import time
from collections.abc import Callable
from typing import TypeVar

T = TypeVar("T")


class SetupError(Exception):
    """A step before the test's assertion has failed. It never counts as the expected failure of a known bug."""


def require(condition: object, message: str) -> None:
    if not condition:
        raise SetupError(message)


class MissedTriggerError(SetupError):
    """The nodes did nothing wrong, but the test missed the timing that it needs. Only this error repeats a test."""


def require_trigger(condition: object, message: str) -> None:
    if not condition:
        raise MissedTriggerError(message)


def poll_until(condition: Callable[[], T], timeout_seconds: float, interval_seconds: float = 0.1) -> T:
    """Returns the first true result of condition, or its last result after timeout_seconds."""
    deadline = time.monotonic() + timeout_seconds
    while not (result := condition()) and time.monotonic() < deadline:
        time.sleep(interval_seconds)
    return result


def wait_until(
    condition: Callable[[], T], timeout_seconds: float, description: str, interval_seconds: float = 0.1
) -> T:
    """Returns the first true result of condition, or raises SetupError after timeout_seconds."""
    result = poll_until(condition, timeout_seconds, interval_seconds)
    require(result, f"not true after {timeout_seconds} s: {description}")
    return result
