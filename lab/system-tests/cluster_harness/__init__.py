"""Runs clusters of real node processes on the loopback interface. See docs/testing.md."""

from .clocks import AdjustableClock, create_clock_environment
from .cluster import Cluster
from .conditions import MissedTriggerError, SetupError, poll_until, require, require_trigger, wait_until
from .http_api import NO_ANSWER, Response
from .plans import CELL, Json, create_flight, create_plan, create_window, derive_cell, format_time, get_slot_start
from .ports import HOST, allocate_port
from .releases import CURRENT_LAUNCHER, PROJECT_DIRECTORY, get_launcher

__all__ = [
    "CELL",
    "CURRENT_LAUNCHER",
    "HOST",
    "NO_ANSWER",
    "PROJECT_DIRECTORY",
    "AdjustableClock",
    "Cluster",
    "Json",
    "MissedTriggerError",
    "Response",
    "SetupError",
    "allocate_port",
    "create_clock_environment",
    "create_flight",
    "create_plan",
    "create_window",
    "derive_cell",
    "format_time",
    "get_launcher",
    "get_slot_start",
    "poll_until",
    "require",
    "require_trigger",
    "wait_until",
]
