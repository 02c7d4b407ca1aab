"""The launchers of the release under test, which $SKYWAY overrides, and of the earlier releases."""

import functools
import os
import subprocess
from pathlib import Path

PROJECT_DIRECTORY = Path(__file__).resolve().parents[3]
CURRENT_LAUNCHER = Path(os.environ.get("SKYWAY", PROJECT_DIRECTORY / "bin/skyway")).resolve()


def read_releases() -> dict[str, str]:
    """Returns the commit of each released version, oldest first."""
    return dict(line.split() for line in (PROJECT_DIRECTORY / ".ci/releases").read_text().splitlines())


@functools.cache
def get_launcher(version: str) -> Path:
    """Returns the launcher of a version in .ci/releases, such as "0.3.0". The first call on a machine builds it."""
    output = subprocess.check_output([PROJECT_DIRECTORY / ".ci/build-commit", read_releases()[version]], text=True)
    return Path(output.strip()) / "bin/skyway"


def get_previous_launcher() -> Path:
    """Returns the launcher of the latest release."""
    return get_launcher(list(read_releases())[-1])
