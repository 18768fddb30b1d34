"""tests/conftest.py excuses only the symptom that a mark names, and gives workers separate cores."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

TESTS = Path(__file__).parents[1]


def run_suite(folder, source, *options):
    for file in (TESTS / "conftest.py", TESTS / "slowest.txt", TESTS.parent / "pytest.ini"):
        shutil.copy(file, folder)
    (folder / "test_it.py").write_text(source)
    return subprocess.run([sys.executable, "-m", "pytest", "-q", "test_it.py", *options], cwd=folder,
                          capture_output=True, text=True)


@pytest.mark.parametrize("body, outcome", [
    ("resets = 1\n    assert resets == 0", "1 xfailed"),
    ("assert False, f'3 {\"RESETS\".lower()}'", "1 xfailed"),
    ("resets = 0\n    assert False, 'a wrong route'", "1 failed"),
    ("raise KeyError('resets')", "1 failed"),
    ("pass", "1 failed"),
])
def test_a_known_bug_excuses_only_its_symptom(tmp_path, body, outcome):
    done = run_suite(tmp_path, f"import pytest\n@pytest.mark.known_bug('X', 'resets')\ndef test_it():\n    {body}\n")
    assert outcome in done.stdout and done.returncode == (outcome == "1 failed")


def test_a_bug_that_shows_only_sometimes_is_named_when_it_does_not(tmp_path):
    done = run_suite(tmp_path, "import pytest\n@pytest.mark.known_bug('X', 'resets', sometimes=True)\n"
                               "def test_it():\n    pass\n", "-rX")
    assert "X did not show this time" in done.stdout and done.returncode == 0


@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 2, reason="needs two cores")
def test_workers_get_cores_of_their_own(tmp_path):
    source = "import os\ndef test_it(worker_id):\n    print(*os.sched_getaffinity(0), file=open(worker_id, 'w'))\n"
    run_suite(tmp_path, source, "-n", "2", "--dist", "each", "--divide-cores")
    first, second = (set((tmp_path / worker).read_text().split()) for worker in ("gw0", "gw1"))
    assert len(first) == len(second) == len(os.sched_getaffinity(0)) // 2 and not first & second
