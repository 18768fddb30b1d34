import os
import subprocess
from pathlib import Path

import pytest

ROOT = Path(__file__).resolve().parents[2]


@pytest.mark.parametrize("first", [1, 201, 401])
def test_sites_keep_their_promises_under_random_faults(first):
    done = subprocess.run(["scripts/simulate", "--first", str(first), "--seeds", "200", "--jobs", "1"], cwd=ROOT,
                          env={"PERCH_BIN": "build/bin", **os.environ}, capture_output=True, text=True)
    assert done.stdout.endswith("200 passed, 0 failed\n"), done.stdout + done.stderr
