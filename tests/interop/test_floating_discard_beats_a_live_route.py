"""A prefix has only its floating discard route when the hosts crash. Later its router, which is back, announces it. A
neighbour that may send blackholes has never been up."""

import time
from contextlib import closing

import pytest
from border_network import Network
from recoveries import Stream, add_router, restart, wait_until_protected
from scripted_router import plain_update
from world import eventually

pytestmark = pytest.mark.long

LAN = "10.1.0.0/16"


def dark_s(world, has_anchor):
    with closing(Network(world)) as net:
        site, west = net.site, net.add("acme", "10.2.0.0/16")
        east = add_router(net, west)
        add_router(net, west, asn=65101, blackhole=True).router.is_away = True
        west.config["static_routes"] = [{"prefix": LAN, "distance": 250}] * has_anchor
        net.apply()
        stream = Stream(west.router.machine, "10.2.0.1", east.router.machine, "10.1.0.1")
        eventually(lambda: east.router.established and west.router.established)
        wait_until_protected(site)
        time.sleep(2)
        began = time.monotonic()
        restart(site, site.names("host"))
        eventually(lambda: bool(east.router.events("up", since=began)))
        time.sleep(10)
        began = time.monotonic()
        east.router.offer(LAN, plain_update([LAN], [65100], east.theirs))
        eventually(stream.works, 100)
        print(f"seen: dark for {time.monotonic() - began:.1f} s")
        return time.monotonic() - began


def test_the_announced_route_beats_the_floating_one(world):
    assert dark_s(world, has_anchor=True) < 5


def test_control_no_floating_route(world):
    assert dark_s(world, has_anchor=False) < 5
