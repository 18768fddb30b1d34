import subprocess
from pathlib import Path

import pytest

CHECK = Path(__file__).parents[2] / "spec/check"
WITH_STANDBY = "-DSTANDBYS=1 -DHOSTS=2 -DWRITES=0"
THREE_TERMS = "-DTERMS=3 -DSTANDBYS=0 -DGATES=2 -DHOSTS=2 -DWRITES=0"
WITH_LATER_STANDBY = "-DTERMS=3 -DBARE=1 -DSTANDBYS=1 -DGATES=2 -DHOSTS=2 -DWRITES=0 -DCRASHES=0"
WITH_CONFIG = "-DCONFIG=1 -DSTANDBYS=0 -DGATES=2 -DHOSTS=2 -DWRITES=0"
# Leases disable no step of the model, so a search with them covers the one without.
LEASES = " -DLEASES=1"


def check(options):
    return subprocess.run([CHECK, *options.split()], capture_output=True, text=True)


def assert_caught(options, weakening):
    done = check(f"{options} -DWEAKEN={weakening}")
    assert "assertion violated" in done.stdout, done.stdout + done.stderr


@pytest.mark.parametrize("options", [
    "-DSTANDBYS=0" + LEASES, THREE_TERMS + LEASES, WITH_STANDBY + LEASES, WITH_CONFIG,
    "-DCONFIG=1 -DTERMS=1 -DGATES=2 -DHOSTS=2", "lease", "lease -DLEADER=1", "table", "table -DEPOCHS=2 -DBATCHES=2",
    "last_routes"])
def test_the_protocol_keeps_its_promises(options):
    done = check(options)
    assert done.returncode == 0, done.stdout + done.stderr


@pytest.mark.parametrize("weakening", range(1, 43))
def test_every_rule_is_needed(weakening):
    special = {18: WITH_CONFIG, 19: WITH_CONFIG, 20: WITH_CONFIG, 22: WITH_LATER_STANDBY, 29: THREE_TERMS,
               41: THREE_TERMS}
    assert_caught(special.get(weakening, WITH_STANDBY) + (LEASES if weakening > 30 else ""), weakening)


@pytest.mark.parametrize("weakening", range(1, 11))
def test_every_rule_of_a_lease_is_needed(weakening):
    assert_caught(f"lease -DLEADER={int(weakening >= 7)}", weakening)


@pytest.mark.parametrize("weakening", range(1, 9))
def test_every_rule_of_a_table_is_needed(weakening):
    assert_caught("table", weakening)


@pytest.mark.parametrize("weakening", range(1, 4))
def test_every_rule_of_a_copy_is_needed(weakening):
    assert_caught("last_routes", weakening)
