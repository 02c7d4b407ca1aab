#!/usr/bin/python3
"""Runs the scripts of bugs.toml. Those of open bugs are expected to fail. See docs/testing.md."""

import argparse
import contextlib
import os
import queue
import shlex
import signal
import subprocess
import sys
import tempfile
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

SCRIPT_DIRECTORY = Path(__file__).resolve().parent
PROJECT_DIRECTORY = SCRIPT_DIRECTORY.parents[1]
PORTS_PER_JOB = 1000
# A node's thread counts depend on its processor count, and the scripts were written for this many.
PROCESSORS_PER_JOB = 4
TIMEOUT_SECONDS = 420
# On a loaded machine a script may miss its trigger, so one that does not show its bug runs again.
MAX_ATTEMPT_COUNT = 3
BUG_SHOWN, BUG_ABSENT, NO_RESULT = "expected failure", "bug absent", "no result"
OUTCOME_BY_EXIT_CODE = {0: BUG_ABSENT, 1: BUG_SHOWN}


@dataclass(frozen=True)
class Script:
    bug_name: str
    command: str
    is_race: bool
    is_fixed: bool


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("patterns", nargs="*", default=[""], help="substrings of a bug's or script's name")
    parser.add_argument("--jobs", type=int, default=min(8, max(1, len(os.sched_getaffinity(0)) // PROCESSORS_PER_JOB)))
    parser.add_argument("--base-port", type=int, default=20000, help=f"each job uses {PORTS_PER_JOB} ports")
    return parser.parse_args()


def read_scripts() -> list[Script]:
    bugs = tomllib.loads((SCRIPT_DIRECTORY / "bugs.toml").read_text())
    return [
        Script(name, command, bug.get("is_race", False), bug.get("is_fixed", False))
        for name, bug in bugs.items()
        for command in bug["scripts"]
    ]


def run_attempt(script: Script, job_index: int, base_port: int) -> tuple[str, str]:
    """Returns the outcome and the output of one run."""
    available = sorted(os.sched_getaffinity(0))
    first_index = job_index * PROCESSORS_PER_JOB
    processors = {str(available[(first_index + offset) % len(available)]) for offset in range(PROCESSORS_PER_JOB)}
    file_name, *options = shlex.split(script.command)
    with tempfile.TemporaryFile("w+", errors="replace") as log:
        process = subprocess.Popen(
            ["taskset", "-c", ",".join(processors), sys.executable, "-B", SCRIPT_DIRECTORY / file_name, *options],
            cwd=PROJECT_DIRECTORY,
            env=os.environ | {"BASE_PORT": str(base_port + job_index * PORTS_PER_JOB)},
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=log,
            start_new_session=True,
        )
        try:
            outcome = OUTCOME_BY_EXIT_CODE.get(process.wait(TIMEOUT_SECONDS), NO_RESULT)
        except subprocess.TimeoutExpired:
            outcome = NO_RESULT
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
        log.seek(0)
        return outcome, log.read()


def check_script(script: Script, free_job_indexes: queue.SimpleQueue[int], base_port: int) -> bool:
    """Prints the script's outcome, and returns whether it is the expected one."""
    accepted_outcomes = {BUG_SHOWN, BUG_ABSENT} if script.is_race else {BUG_SHOWN}
    if script.is_fixed:
        accepted_outcomes = {BUG_ABSENT}
    job_index = free_job_indexes.get()
    try:
        for _ in range(MAX_ATTEMPT_COUNT):
            start_time = time.monotonic()
            outcome, output = run_attempt(script, job_index, base_port)
            print(
                f"{outcome:16} {time.monotonic() - start_time:4.0f} s  {script.bug_name}: {script.command}", flush=True
            )
            if outcome in accepted_outcomes:
                return True
            print(output[-3000:], flush=True)
            if outcome == BUG_SHOWN:
                break
        return False
    finally:
        free_job_indexes.put(job_index)


def run_scripts(arguments: argparse.Namespace) -> int:
    scripts = [
        script
        for script in read_scripts()
        if any(pattern in f"{script.bug_name} {script.command}" for pattern in arguments.patterns)
    ]
    subprocess.run([PROJECT_DIRECTORY / "bin/skyway", "--version"], check=True)
    free_job_indexes: queue.SimpleQueue[int] = queue.SimpleQueue()
    for job_index in range(arguments.jobs):
        free_job_indexes.put(job_index)
    with ThreadPoolExecutor(arguments.jobs) as executor:
        results = list(
            executor.map(lambda script: check_script(script, free_job_indexes, arguments.base_port), scripts)
        )
    print(f"known-bugs: {results.count(True)} scripts ended as expected, and {results.count(False)} did not")
    return int(not all(results))


if __name__ == "__main__":
    sys.exit(run_scripts(parse_arguments()))
