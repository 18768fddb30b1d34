"""docs/patching.md: a patch "ends with a report for each site: the waves and moves, the longest handover, and the
sessions that were reset", and stops for a reset "unless its router chose that"."""

from contextlib import closing

import pytest
from night_shift import fall_silent, held_patch, perch, start_acme
from test_patching import Machines


@pytest.fixture
def night(world):
    _, site, acme = start_acme(world, hold_s=3)
    with closing(Machines(site)):
        yield site, acme


def test_the_report_of_a_resumed_patch_has_the_reset_that_stopped_it(night):
    site, acme = night
    with held_patch(site) as patch:
        fall_silent(acme, acme.links[0])
    assert patch.status == 1 and "was reset" in patch.output
    status, output = perch(site, f"patch --only host --resume --run '{Machines.COMMAND}'")
    assert status == 0 and "other session resets: none" not in output, output


def test_an_operators_clear_is_not_reported_as_the_routers_doing(night):
    site, _ = night
    with held_patch(site) as patch:
        site.perch("clear acme 10.0.1.2")
        site.perch("disable acme 10.0.2.2")
    assert "sessions reset by their own routers: 2" not in patch.output, patch.output


def test_a_routers_own_reset_is_excused_after_one_that_was_allowed(night):
    site, acme = night
    with held_patch(site, "--only host --allow-resets 1") as patch:
        fall_silent(acme, acme.links[0])
        patch.wait_for_a_look()
        acme.links[1].router.ask("restart perch_10_0_2_1")
    assert patch.status == 0 and "other session resets: 1" in patch.output, patch.output


def test_control_with_the_routers_own_reset_first_and_no_stop(night):
    site, acme = night
    with held_patch(site, "--only host --allow-resets 1") as patch:
        acme.links[1].router.ask("restart perch_10_0_2_1")
        patch.wait_for_a_look()
        fall_silent(acme, acme.links[0])
    assert patch.status == 0 and "other session resets: 1" in patch.output, patch.output
    assert "sessions reset by their own routers: 1" in patch.output
