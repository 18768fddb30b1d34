"""A router with `max_prefix: 100` leaks thousands of routes whose paths have the site's AS."""

import time
from contextlib import closing

import pytest
from border_network import Network, vpn
from recoveries import add_router, announce_many
from scripted_router import plain_update

pytestmark = pytest.mark.long

SITE_AS, PROVIDER_AS = 64500, 3356


def leak(link, count, path):
    prefixes = [f"30.{n >> 8}.{n & 255}.0/24" for n in range(count)]
    for at in range(0, count, 900):
        link.router.offer(prefixes[at],
                          plain_update(prefixes[at:at + 900], [link.neighbour["asn"], *path], link.theirs))


@pytest.mark.parametrize("allowas_in", [0, 1], ids=["allowed_later", "control_allowed_from_the_start"])
def test_routes_that_cease_to_be_loops_meet_the_limit(world, allowas_in):
    with closing(Network(world)) as net:
        head = net.add("acme", vpn=vpn(1))
        link = add_router(net, head, "10.9.0.0/16", max_prefix={"limit": 100}, allowas_in=allowas_in)
        net.apply()
        net.wait_until_healthy()
        leak(link, 5000, [SITE_AS, PROVIDER_AS])
        time.sleep(2)
        link.neighbour["allowas_in"] = 1
        net.apply()
        time.sleep(15)
        assert len(head.router.prefixes()) <= 101, "the other router has more of its routes than max_prefix"
        assert head.customer.peer(link)["resets"] > 0


@pytest.mark.parametrize("path", [[SITE_AS, PROVIDER_AS], [PROVIDER_AS]], ids=["through_our_as", "control"])
def test_a_leak_costs_no_other_router_its_session(world, path):
    with closing(Network(world)) as net:
        head = net.add("acme", "10.1.0.0/16", vpn=vpn(1), limits={"routes": 10000})
        link = add_router(net, head, "10.9.0.0/16", max_prefix={"limit": 100})
        net.apply()
        net.wait_until_healthy()
        leak(link, 9000, path)
        time.sleep(2)
        announce_many(head, 2000)
        time.sleep(4)
        assert head.customer.peer(head)["resets"] == 0, "the innocent router's session was closed"
        leaker = head.customer.peer(link)
        assert leaker["received"] <= 1, "the leak takes room"
        assert (leaker["resets"] == 0) == (SITE_AS in path)
