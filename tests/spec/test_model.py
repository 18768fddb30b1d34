import subprocess
from pathlib import Path

import pytest

CHECK = Path(__file__).parents[2] / "spec/check"


@pytest.mark.parametrize("options", ["-DTERMS=2", "-DTERMS=3 -DHOSTS=2 -DWRITES=0"])
def test_the_protocol_keeps_its_promises(options):
    done = subprocess.run([CHECK, *options.split()], capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr


@pytest.mark.parametrize("rule", range(1, 6))
def test_every_rule_is_needed(rule):
    done = subprocess.run([CHECK, "-DTERMS=2", f"-DWEAKEN={rule}"], capture_output=True, text=True)
    assert "assertion violated" in done.stdout, done.stdout + done.stderr
