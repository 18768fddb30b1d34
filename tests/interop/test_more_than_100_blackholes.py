"""A customer blackholes 200 hosts of its /48, the highest address first."""

import time
from contextlib import closing

from border_network import BORDERS, INTERNET, Network

BLACKHOLE = 0xffff029a


def blackholes_at_the_upstream_router(world, reset):
    with closing(Network(world)) as net:
        net.borders["ams"]["internet_targets"] = INTERNET
        upstream = net.add("north", "::/0", internet="gateway", asn=3356)
        victim = net.add("acme", internet="default", public_prefixes=["2001:db8:7::/48"])
        net.apply()
        net.wait_until_healthy()
        for host in range(200, 0, -1):
            victim.announce(f"2001:db8:7::{host}/128", communities=[BLACKHOLE])
            time.sleep(0.005)
        time.sleep(2)
        if reset:
            net.site.perch(f"clear acme {BORDERS['ams'][1]}")
        time.sleep(5)
        return len(upstream.router.routes)


def test_100_are_exported_after_a_session_to_one_border_is_reset(world):
    assert blackholes_at_the_upstream_router(world, reset=True) == 100


def test_control_100_are_exported_before(world):
    assert blackholes_at_the_upstream_router(world, reset=False) == 100
