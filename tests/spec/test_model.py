import subprocess
from pathlib import Path

import pytest

CHECK = Path(__file__).parents[2] / "spec/check"
WITH_STANDBY = "-DSTANDBYS=1 -DHOSTS=2 -DWRITES=0"
THREE_TERMS = "-DTERMS=3 -DSTANDBYS=0 -DGATES=2 -DHOSTS=2 -DWRITES=0"
WITH_LATER_STANDBY = "-DTERMS=3 -DBARE=1 -DSTANDBYS=1 -DGATES=2 -DHOSTS=2 -DWRITES=0 -DCRASHES=0"
WITH_CONFIG = "-DCONFIG=1 -DSTANDBYS=0 -DGATES=2 -DHOSTS=2 -DWRITES=0"
BORDER_A = "restart -DOFFER=8 -DPATIENCE=14"
BORDER_B = "restart -DOFFER=17 -DPATIENCE=5"
BETWEEN_SITES = "restart -DOFFER=17 -DPATIENCE=14 -DAGES=1"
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
    "last_routes", "replay", "bfd", "credit"])
def test_the_protocol_keeps_its_promises(options):
    done = check(options)
    assert done.returncode == 0, done.stdout + done.stderr


@pytest.mark.parametrize("weakening", [*range(1, 23), *range(24, 43)])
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


@pytest.mark.parametrize("weakening", range(1, 13))
def test_every_rule_of_bfd_is_needed(weakening):
    assert_caught("bfd", weakening)


@pytest.mark.parametrize("weakening", range(1, 5))
def test_every_rule_of_credit_is_needed(weakening: int) -> None:
    assert_caught("credit", weakening)


@pytest.mark.parametrize("weakening", range(1, 7))
def test_every_rule_of_a_replay_is_needed(weakening):
    assert_caught("replay", weakening)


@pytest.mark.parametrize("options", ["restart", *(f"restart -DSHORT={ticks}" for ticks in (9, 15, 21)), BORDER_A,
                                     BORDER_B, BETWEEN_SITES])
def test_no_restart_leaves_a_dead_route(options):
    done = check(options)
    assert done.returncode == 0, done.stdout + done.stderr


@pytest.mark.parametrize("weakening", range(1, 10))
def test_every_rule_of_a_restart_is_needed(weakening):
    assert_caught({7: BORDER_A, 8: BORDER_B, 9: BETWEEN_SITES}.get(weakening, "restart"), weakening)


@pytest.mark.known_bug("RW1", "assertion violated")
@pytest.mark.parametrize("options", ["restart -DFLAPS=1", BORDER_A + " -DSLOW=1"])
def test_nor_does_a_sender_that_is_lost_while_it_tells_a_peer(options):
    done = check(options)
    assert done.returncode == 0, done.stdout + done.stderr


WORLDS = {"lag": "-DWORLD=1", "flaps": "-DFLAPS=1 -DCHANGES=6", "drain": "-DWORLD=2", "return": "-DWORLD=3",
          "notice": "-DWORLD=3 -DNOTICE=1", "differ": "-DWORLD=4", "stall": "-DWORLD=5"}


@pytest.mark.parametrize("world", WORLDS)
def test_two_borders_make_no_route_older_or_worse(world):
    done = check(f"borders {WORLDS[world]}")
    assert done.returncode == 0, done.stdout + done.stderr


@pytest.mark.parametrize("weakening", range(1, 13))
def test_every_rule_of_the_pair_is_needed(weakening):
    special = {1: "drain", 2: "drain", 4: "return", 7: "differ", 8: "differ", 10: "return", 11: "notice", 12: "notice"}
    assert_caught(f"borders {WORLDS[special.get(weakening, 'lag')]}", weakening)


@pytest.mark.parametrize("rule, world", [(1, "lag"), (2, "drain"), (2, "stall"), (3, "return")])
def test_no_other_design_of_the_pair_holds(rule, world):
    assert "assertion violated" in check(f"borders {WORLDS[world]} -DRULE={rule}").stdout


def test_a_change_of_pair_withdraws_no_live_route():
    done = check("pairs")
    assert done.returncode == 0, done.stdout + done.stderr


@pytest.mark.parametrize("weakening", range(1, 6))
def test_every_rule_of_a_change_of_pair_is_needed(weakening):
    assert_caught("pairs", weakening)
