"""A busy border moves to hosts that are short of CPU."""

import os
import subprocess
from pathlib import Path

import pytest

ROOT = Path(__file__).resolve().parents[2]


@pytest.mark.long
def test_the_drain_ends():
    program = ROOT / os.environ.get("PERCH_BIN", "build/bin") / "perch-sim"
    scenario = ROOT / "tests/scenarios/files/slow-border-move.yaml"
    done = subprocess.run([program, "1", "1", "--scenario", scenario, "--slowdown", "8", "--interrupt-s", "70"],
                          capture_output=True, text=True)
    verdict = done.stdout.splitlines()[-1]
    assert verdict.startswith("ok "), verdict
