"""Expected failures, the order of the tests, and the repetition of a test that had no result."""

import inspect
import os
import subprocess
import sys
import warnings
from importlib import import_module
from pathlib import Path
from shutil import copytree
from types import ModuleType

import pytest

from cluster_harness import CURRENT_LAUNCHER, MissedTriggerError

MAX_ATTEMPT_COUNT = 3


@pytest.fixture(scope="session")
def skyway(tmp_path_factory: pytest.TempPathFactory) -> ModuleType:
    """The Python package, installed as the manual says."""
    directory = tmp_path_factory.mktemp("python")
    options = ["--quiet", "--no-index", "--no-deps", "--no-build-isolation", f"--target={directory / 'installed'}"]
    source = copytree(Path(__file__).parents[2] / "libraries/python", directory / "source")
    subprocess.run([sys.executable, "-m", "pip", "install", *options, source], check=True)
    assert (directory / "installed/skyway/py.typed").exists()
    sys.path.insert(0, str(directory / "installed"))
    return import_module("skyway")


def pytest_sessionstart(session: pytest.Session) -> None:
    """Builds the checkout before the workers start."""
    if not hasattr(session.config, "workerinput"):
        subprocess.run([CURRENT_LAUNCHER, "--version"], env=os.environ | {"SKYWAY_SKIP_TRAINING": "1"}, check=True)


def pytest_collection_modifyitems(items: list[pytest.Item]) -> None:
    items.sort(key=lambda item: item.get_closest_marker("slow") is None)
    items.sort(key=lambda item: item.get_closest_marker("needs_idle_cores") is not None)
    for item in items:
        if bug := item.get_closest_marker("known_bug"):
            reason = f"journal/bug-{bug.args[0]}.md"
            item.add_marker(pytest.mark.xfail(reason=reason, raises=AssertionError, strict=must_show_bug(item)))


def must_show_bug(item: pytest.Item) -> bool:
    bug = item.get_closest_marker("known_bug")
    return bug is not None and not bug.kwargs.get("is_race")


@pytest.hookimpl(tryfirst=True)
def pytest_pyfunc_call(pyfuncitem: pytest.Function) -> bool | None:
    """Repeats a test that has missed its trigger, and leaves the last attempt to pytest. Any other failure is final."""
    arguments = {name: pyfuncitem.funcargs[name] for name in inspect.signature(pyfuncitem.obj).parameters}
    for attempt_number in range(1, MAX_ATTEMPT_COUNT):
        try:
            pyfuncitem.obj(**arguments)
        except MissedTriggerError as error:
            cause = str(error)
        else:
            if not must_show_bug(pyfuncitem):
                return True
            cause = "the known bug did not show"
        warnings.warn(f"attempt {attempt_number} had no result: {cause}", stacklevel=1)
    return None
