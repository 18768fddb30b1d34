"""Scenarios that show bugs which are still open. The limits are in the files. Move each to test_steps.py with its fix."""

import os

import pytest

from lab_program import FILES, Lab

pytestmark = [pytest.mark.alone, pytest.mark.twinned]  # they are judged in real time, or overload the machine


@pytest.mark.known_bug("L8", r"assert \(124, |'promise': '(run|load|forwarding|expect)'",
                       sometimes=True)  # 124 is the timeout's
def test_a_site_that_is_short_of_cpu_settles(tmp_path):
    """Stands for scenarios/fleet-on-one-machine.yaml, which needs the whole machine."""
    one_core = ("timeout", "90", "taskset", "-c", str(min(os.sched_getaffinity(0))))
    with Lab(tmp_path, "run", FILES / "slow-site.yaml", "--no-pin", "--report", "report.json", before=one_core) as lab:
        violations = lab.report()["violations"]
    # The symptom must not hide a violation of another kind, and no mark excuses pytest.fail().
    if others := [each for each in violations if each["promise"] not in ("run", "load", "expect")
                  and not (each["promise"] == "forwarding" and each["evidence"].startswith("lost "))]:
        pytest.fail(str(others))
    assert violations == []
