"""Shifts the wall clock of a process with libfaketime. Its monotonic clock is unchanged."""

from pathlib import Path


def _create_preload_environment() -> dict[str, str]:
    # The faketime program fails if a killed process with the same process id has left a semaphore.
    (library,) = Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1")
    return {
        "LD_PRELOAD": str(library),
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "FAKETIME_FORCE_MONOTONIC_FIX": "0",
        "NO_FAKE_STAT": "1",
    }


def create_clock_environment(offset_seconds: int) -> dict[str, str]:
    return _create_preload_environment() | {"FAKETIME": f"{offset_seconds:+d}"} if offset_seconds else {}


class AdjustableClock:
    """A process that starts with self.environment follows set_offset within a second."""

    def __init__(self, path: Path, offset_seconds: int) -> None:
        self.path = path
        self.environment = _create_preload_environment() | {
            "FAKETIME_TIMESTAMP_FILE": str(path),
            "FAKETIME_CACHE_DURATION": "1",
        }
        self.set_offset(offset_seconds)

    def set_offset(self, offset_seconds: int) -> None:
        temporary_path = self.path.with_suffix(".tmp")
        temporary_path.write_text(f"{offset_seconds:+d}\n")
        temporary_path.rename(self.path)
