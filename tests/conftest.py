"""What all the pytest suites share: marks of known bugs, the order of the tests, and their cores."""

import os
import re
from pathlib import Path

import pytest

os.environ["PATH"] += ":/usr/sbin:/sbin"  # as scripts/common.sh does

SLOWEST = [line for line in (Path(__file__).parent / "slowest.txt").read_text().splitlines() if line[0] != "#"]


def pytest_addoption(parser):
    parser.addoption("--divide-cores", action="store_true", help="confine each worker to cores of its own")


def pytest_configure(config):
    worker = getattr(config, "workerinput", None)
    if worker and config.getoption("divide_cores"):
        cores = sorted(os.sched_getaffinity(0))
        each = max(len(cores) // worker["workercount"], 1)
        first = int(worker["workerid"].removeprefix("gw")) * each % len(cores)
        os.sched_setaffinity(0, cores[first:first + each])
    elif worker and os.sched_getscheduler(0) != os.SCHED_IDLE:
        os.setsid()  # Linux shares the cores among sessions, and a worker runs its test's scripted routers


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items):
    """The slowest go first, so that all workers end together. Tests that share a site go to one worker."""
    items.sort(key=lambda item: next((n for n, start in enumerate(SLOWEST) if item.nodeid.startswith(start)),
                                     len(SLOWEST)))
    for item in items:
        if any(kinds[-1].scope == "module" for kinds in item._fixtureinfo.name2fixturedefs.values()):
            item.add_marker(pytest.mark.xdist_group(item.path.stem))


@pytest.hookimpl(tryfirst=True)
def pytest_runtest_setup(item):
    """A kernel may hold a core while it clears a starting I/O node's tables: for 170 ms at 64 MB in a virtual machine.

    Another test's gate on that core would fail over. So sites that share their cores have small tables if they can."""
    needs_room = any(item.get_closest_marker(mark) for mark in ("alone", "long", "large_tables"))
    os.environ["PERCH_FAST_PATH_MB"] = "64" if needs_room else "8"


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item, call):
    """Excuses a failed assertion only if its text or its message has the symptom that a `known_bug` mark names.

    A marked test that passes has failed, so that no mark outlives its bug. If the bug shows only `sometimes`, the test
    is listed as an unexpected pass instead. A control, which has that word among its parameters' ids, has no mark."""
    report = (yield).get_result()
    marks = list(item.iter_markers("known_bug"))
    if call.when != "call" or not marks or "control" in item.name.partition("[")[2]:
        return
    if report.passed:
        if certain := [mark.args[0] for mark in marks if not mark.kwargs.get("sometimes")]:
            report.outcome = "failed"
            report.longrepr = f"This test does not show the known bug {certain[0]}. If that is fixed, remove the mark."
        else:
            report.wasxfail = f"{marks[0].args[0]} did not show this time"
    elif report.failed and call.excinfo.errisinstance(AssertionError):
        failure = f"{call.excinfo.traceback[-1].statement}\n{call.excinfo.value}"
        for bug, symptom in (mark.args for mark in marks):
            if re.search(symptom, failure):
                report.outcome, report.wasxfail = "skipped", bug
