"""Hosts are upgraded before I/O nodes. In between both hosts crash, and a router is slow to come back. Its last route
has a floating discard route behind it."""

import time
from contextlib import closing

import pytest
from border_network import Network
from earlier_builds import RELEASE_0_2_1, programs_of
from recoveries import Stream, add_router, restart, wait_until_protected
from world import eventually

pytestmark = pytest.mark.long

LAN = "10.1.0.0/16"


def packets_lost(world, are_hosts_upgraded=True, has_static_next_hop=True):
    with closing(Network(world, perchd=programs_of(RELEASE_0_2_1) / "perchd")) as net:
        site, west = net.site, net.add("acme", "10.2.0.0/16")
        if are_hosts_upgraded:
            site.perchd = "perchd"
            restart(site, site.names("host"))
        east = add_router(net, west, LAN)
        west.config["static_routes"] = [{"prefix": LAN, "distance": 250}] + [
            {"prefix": "10.9.0.0/16", "via": [west.theirs["ipv4"] + "0"]}] * has_static_next_hop  # which is off
        net.apply()
        stream = Stream(west.router.machine, "10.2.0.1", east.router.machine, "10.1.0.1")
        eventually(stream.works)
        wait_until_protected(site)
        with stream:
            east.router.is_away = True
            restart(site, site.names("host"))
            time.sleep(15)
        return len(stream.lost)


def test_the_last_route_forwards_at_an_earlier_gate(world):
    assert packets_lost(world) <= 10


def test_control_no_static_next_hop(world):
    assert packets_lost(world, has_static_next_hop=False) <= 10


def test_control_nothing_is_upgraded(world):
    assert packets_lost(world, are_hosts_upgraded=False) <= 10
