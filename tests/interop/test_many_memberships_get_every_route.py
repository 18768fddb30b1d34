"""A reflector with RT constraint names many targets, one of which a customer of the site exports."""

import time
from contextlib import closing

import pytest
from backbone import REFLECTOR
from scripted_router import RTC, VPNV4, VPNV6, membership
from scripted_site import Network, vpn
from test_memberships_have_no_bound import MEMORY_MB, memberships
from world import eventually

pytestmark = pytest.mark.long

WANTED, UNWANTED = "10.1.0.0/24", "10.2.0.0/24"


@pytest.mark.known_bug("EX4", "that it did not ask for")
@pytest.mark.parametrize("count", [20_000, 250], ids=["many", "control"])
def test_a_peer_is_sent_only_what_it_asked_for(world, count):
    with closing(Network(world, (VPNV4, VPNV6, RTC))) as net:
        net.borders["memory_mb"] = MEMORY_MB
        net.add("wanted", WANTED, vpn=vpn(1))
        net.add("unwanted", UNWANTED, vpn=vpn(2))
        net.reflect("memberships", memberships(count, distinct=True) + membership(1, REFLECTOR))
        net.start()
        eventually(lambda: WANTED in net.sessions[0].prefixes() and UNWANTED in net.site.perch("show routes border:a"))
        time.sleep(3)
        assert UNWANTED not in net.sessions[0].prefixes(), "it has a route that it did not ask for"
