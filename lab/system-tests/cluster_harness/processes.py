"""A child process whose output goes to files."""

import json
import subprocess
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path

from .conditions import require, wait_until
from .plans import Json


@dataclass(frozen=True)
class CommandResult:
    """exit_code is None if the process was killed at its timeout."""

    exit_code: int | None
    stdout: str
    stderr: str

    @property
    def output(self) -> str:
        return self.stdout + self.stderr

    def parse_json_lines(self) -> list[Json]:
        return [json.loads(line) for line in self.stdout.splitlines()]


class Process(subprocess.Popen[bytes]):
    def __init__(self, command: Sequence[object], environment: Mapping[str, str], log_prefix: Path) -> None:
        """Runs command in the directory of log_prefix."""
        self.command = [str(argument) for argument in command]
        self.stdout_path, self.stderr_path = Path(f"{log_prefix}.out"), Path(f"{log_prefix}.err")
        with self.stdout_path.open("wb") as stdout, self.stderr_path.open("wb") as stderr:
            super().__init__(
                self.command,
                env=environment,
                cwd=log_prefix.parent,
                stdin=subprocess.DEVNULL,
                stdout=stdout,
                stderr=stderr,
            )

    def read_result(self) -> CommandResult:
        return CommandResult(
            self.poll(), self.stdout_path.read_text(errors="replace"), self.stderr_path.read_text(errors="replace")
        )

    def read_output(self) -> str:
        return self.read_result().output

    def wait_until_stopped(self) -> None:
        """On a busy machine, threads run on for a while after SIGSTOP has been sent."""

        def is_stopped() -> bool:
            try:
                files = Path(f"/proc/{self.pid}/task").glob("*/stat")
                return all(file.read_text().rpartition(") ")[2][0] in "TZ" for file in files)
            except OSError:
                return self.poll() is not None

        wait_until(is_stopped, 30, f"{self.command} has stopped", 0.002)

    def wait_for_output(self, text: str, timeout_seconds: float = 90) -> None:
        wait_until(lambda: text in self.read_output(), timeout_seconds, f"{self.command} has printed {text!r}", 0.01)

    def wait_for_result(self, timeout_seconds: float = 180, *, check: bool = True) -> CommandResult:
        """Kills the process after timeout_seconds. With check, any exit code but 0 raises SetupError."""
        try:
            self.wait(timeout_seconds)
        except subprocess.TimeoutExpired:
            pass
        result = self.read_result()
        self.kill()
        self.wait()
        require(result.exit_code == 0 or not check, f"{self.command} ended with {result}, expected exit code 0")
        return result
