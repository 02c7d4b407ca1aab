"""The launchers of the release under test, which $SKYWAY overrides, and of the earlier releases."""

import functools
import os
import subprocess
from pathlib import Path

PROJECT_DIRECTORY = Path(__file__).resolve().parents[3]
CURRENT_LAUNCHER = Path(os.environ.get("SKYWAY", PROJECT_DIRECTORY / "bin/skyway")).resolve()


@functools.cache
def get_launcher(version: str) -> Path:
    """Returns the launcher of a version in .ci/releases, such as "0.3.0". The first call on a machine builds it."""
    commit_by_version = dict(line.split() for line in (PROJECT_DIRECTORY / ".ci/releases").read_text().splitlines())
    output = subprocess.check_output([PROJECT_DIRECTORY / ".ci/build-commit", commit_by_version[version]], text=True)
    return Path(output.strip()) / "bin/skyway"


@functools.cache
def get_previous_launcher() -> Path:
    """Returns $PREVIOUS_SKYWAY, or else builds this tree without its latest cluster version."""
    if "PREVIOUS_SKYWAY" in os.environ:
        return Path(os.environ["PREVIOUS_SKYWAY"]).resolve()
    return Path(subprocess.check_output([PROJECT_DIRECTORY / ".ci/build-previous-version"], text=True).strip())
