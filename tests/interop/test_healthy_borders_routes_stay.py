"""A sandbox keeps a route while either border has it, also if one border changes its copy and then loses it.

Border B, its reflector and the route's PE are well throughout, and B's copy never changes."""

import time
from contextlib import closing

import pytest
import speaker as bgp
from backbone import ASN
from scripted_router import VPNV4, VPNV6, Router, vpn_update
from scripted_site import Network
from world import eventually

PREFIX = "10.9.0.0/24"
LONGEST_STAND_IN_S = 10


def route(preference):
    return vpn_update([PREFIX], 9, [1], "100.64.0.1", preference=preference)


def shut_down(reflector):
    reflector.is_away = True
    reflector.send(bgp.message(bgp.NOTIFICATION, b"\6\x09\6\2"))


def start(net):
    acme = net.add("acme")
    net.reflect("office", route(100))
    net.start()
    eventually(lambda: PREFIX in acme.router.prefixes())
    time.sleep(2)
    return acme.router


def assert_that_the_route_stays(router):
    time.sleep(LONGEST_STAND_IN_S + 2)
    assert router.losses() == []
    assert PREFIX in router.prefixes()


@pytest.mark.parametrize("preference", [0, 100], ids=["drained_first", "control"])
def test_the_reflector_of_one_border_is_shut_down(world, preference):
    """Its operator first lowers LOCAL_PREF, as RFC 8326 asks."""
    with closing(Network(world)) as net:
        router = start(net)
        net.sessions[0].offer("office", route(preference))
        time.sleep(2)
        shut_down(net.sessions[0])
        assert_that_the_route_stays(router)


@pytest.mark.parametrize("preference", [90, 100], ids=["second_is_a_backup", "control"])
def test_one_border_loses_its_two_reflectors_in_turn(world, preference):
    with closing(Network(world)) as net:
        net.reflector.machine.run("ip address add 100.64.0.3/16 dev vx100")
        second = Router(net.reflector.machine).start(ASN, (VPNV4, VPNV6), address="100.64.0.3", hold_s=90)
        net.borders["peers"].append({"address": "100.64.0.3", "border": "a", "vpns": "all"})
        with closing(second):
            router = start(net)
            eventually(lambda: second.established)
            second.offer("office", route(preference))
            for reflector in net.sessions[0], second:
                time.sleep(0.5)
                shut_down(reflector)
            assert_that_the_route_stays(router)
