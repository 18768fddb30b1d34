"""All hosts restart twice, 90 s apart. Each time they are back at once, and so are the customer's router and the
reflector."""

import time
from contextlib import closing

import pytest
from backbone import REFLECTOR
from border_network import Network, vpn
from recoveries import announce_many, losses, restart, wait_until_protected
from world import eventually

pytestmark = pytest.mark.long

OTHER_PE, SECOND_REFLECTOR, ROUTES = "100.64.0.5", "100.64.0.2", 1000


def routes_that_another_pe_loses(world, peers):
    with closing(Network(world)) as net:
        net.borders["ams"]["peers"] = [{"address": address} for address in peers]
        announce_many(net.add("acme", vpn=vpn(1, external=True)), ROUTES)
        net.apply()
        net.start_bird(OTHER_PE)
        pe = net.add_pe(OTHER_PE, dial=REFLECTOR)
        eventually(lambda: len(pe.routes) == ROUTES)
        wait_until_protected(net.site)

        first = time.monotonic()
        restart(net.site, net.site.names("host"))
        time.sleep(90)
        assert losses(pe, first) == 0
        second = time.monotonic()
        restart(net.site, net.site.names("host"))
        time.sleep(15)
        return losses(pe, second)


def test_routes_are_kept_though_a_second_reflector_is_down(world):
    assert routes_that_another_pe_loses(world, [REFLECTOR, SECOND_REFLECTOR]) == 0


def test_control_they_are_kept_if_every_peer_is_up(world):
    assert routes_that_another_pe_loses(world, [REFLECTOR]) == 0
