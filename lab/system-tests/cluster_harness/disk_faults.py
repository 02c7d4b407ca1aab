"""Injects disk faults with the LD_PRELOAD library disk_faults.c."""

import errno
import subprocess
from pathlib import Path

SECTOR_BYTES = 4096


class DiskFaults:
    """Applies to the processes that start with self.environment. Each fault replaces the earlier one."""

    def __init__(self, directory: Path) -> None:
        source, library = Path(__file__).with_suffix(".c"), directory / "disk-faults.so"
        subprocess.run(
            ["gcc", "-shared", "-fPIC", "-O1", "-U_FORTIFY_SOURCE", source, "-o", library, "-ldl"], check=True
        )
        self.rule_link = directory / "disk-fault-rule"
        self.environment = {"LD_PRELOAD": str(library), "DISK_FAULT_RULE": str(self.rule_link)}

    def delay_writes(self, path_part: str, delay_millis: int) -> None:
        """Delays each positional write and sync of a file whose path contains path_part."""
        self._set_rule(f"delay {delay_millis} {path_part}")

    def fail_reads(self, path: Path, offset: int | None = None) -> None:
        """Makes reads of this file, or of its sector at offset, fail with EIO. A new file of that name is readable.

        The sector also fails in a mapping, with SIGBUS.
        """
        self._set_rule(f"eio {path.stat().st_ino} {'-' if offset is None else offset - offset % SECTOR_BYTES}")

    def fail_direct_reads(self, path: Path) -> None:
        """Makes this file unreadable on the disk, while the page cache still has it."""
        self._set_rule(f"direct-eio {path.stat().st_ino} -")

    def fail_all_reads(self, directory: Path) -> None:
        """Makes reads of every file in directory fail with EIO, as in an outage of its disk."""
        self._set_rule(f"outage 0 {directory.parent.name}/{directory.name}/")

    def refuse_direct_io(self, path_part: str) -> None:
        """Makes an open with O_DIRECT fail for each file whose path contains path_part."""
        self._set_rule(f"no-direct 0 {path_part}")

    def fail_next_write(self, path_pattern: str) -> None:
        """Makes one write to a file that matches the glob path_pattern fail with EIO, which ends the fault."""
        self._set_rule(f"write {errno.EIO} {path_pattern}")

    def clear_fault(self) -> None:
        self.rule_link.unlink(missing_ok=True)

    def has_fault(self) -> bool:
        return self.rule_link.is_symlink()

    def _set_rule(self, rule: str) -> None:
        temporary_link = self.rule_link.with_suffix(".tmp")
        temporary_link.symlink_to(rule)
        temporary_link.rename(self.rule_link)
