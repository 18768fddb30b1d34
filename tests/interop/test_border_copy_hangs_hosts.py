"""A drain or a crash of a border's host must crash no other host and reset no session, however many RDs the backbone
has.

The control has as many routes, under 100 RDs."""

import pytest
from large_tables import harm_beside_a_large_backbone

pytestmark = pytest.mark.long


def drain(site, _reflector):
    print(site.perch(f"drain {site.customer('border:a')['owner']} --timeout 25s 2>&1 | tail -n 2", check=False))


@pytest.mark.parametrize("rds", [180_000, 100], ids=["many_rds", "control"])
def test_a_drain_crashes_no_host(world, rds):
    """30,000 customers with six offices each, and an RD for each office."""
    assert harm_beside_a_large_backbone(world, 180_000, rds, False, drain) == {}


@pytest.mark.parametrize("rds", [60_000, 100], ids=["many_rds", "control"])
def test_a_drain_sets_off_no_failover(world, rds):
    """30,000 customers with two offices each. The site's own have BFD at 3 x 100 ms."""
    assert harm_beside_a_large_backbone(world, 60_000, rds, True, drain) == {}


def crash(site, _reflector):
    site.kill(site.customer("border:a")["owner"])


@pytest.mark.parametrize("rds", [180_000, 100], ids=["many_rds", "control"])
def test_one_hosts_crash_crashes_no_other(world, rds):
    harm = harm_beside_a_large_backbone(world, 180_000, rds, False, crash)
    del harm["failovers"]
    assert harm == {}
