"""Scenarios that show bugs which are still open. The limits are in the files. Move each to test_steps.py with its fix."""

import pytest

from lab_program import FILES, play

pytestmark = pytest.mark.alone  # they are judged in real time, or overload the machine


def shows(bug, file, *options):
    return pytest.param(file, options, id=file.stem, marks=pytest.mark.xfail(reason=bug, strict=False))


@pytest.mark.parametrize("file, options", [
    shows("I2", FILES / "slow-hosts.yaml"),
])
def test_every_promise_holds(tmp_path, file, options):
    assert play(tmp_path, file, *options)["violations"] == []
