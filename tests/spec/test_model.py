import subprocess
from pathlib import Path

import pytest

CHECK = Path(__file__).parents[2] / "spec/check"
WITH_STANDBY = "-DSTANDBYS=1 -DHOSTS=2 -DWRITES=0"
THREE_TERMS = "-DTERMS=3 -DSTANDBYS=0 -DGATES=2 -DHOSTS=2 -DWRITES=0"
WITH_LATER_STANDBY = "-DTERMS=3 -DBARE=1 -DSTANDBYS=1 -DGATES=2 -DHOSTS=2 -DWRITES=0 -DCRASHES=0"
WITH_CONFIG = "-DCONFIG=1 -DSTANDBYS=0 -DGATES=2 -DHOSTS=2 -DWRITES=0"


@pytest.mark.parametrize("options", ["-DSTANDBYS=0", THREE_TERMS, WITH_STANDBY, WITH_CONFIG, "-DCONFIG=1 -DTERMS=1 -DGATES=2 -DHOSTS=2"])
def test_the_protocol_keeps_its_promises(options):
    done = subprocess.run([CHECK, *options.split()], capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr


@pytest.mark.parametrize("weakening", range(1, 31))
def test_every_rule_is_needed(weakening):
    options = WITH_CONFIG if weakening in (18, 19, 20) else {22: WITH_LATER_STANDBY, 29: THREE_TERMS}.get(weakening, WITH_STANDBY)
    done = subprocess.run([CHECK, *options.split(), f"-DWEAKEN={weakening}"], capture_output=True, text=True)
    assert "assertion violated" in done.stdout, done.stdout + done.stderr
