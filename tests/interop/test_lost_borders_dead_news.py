"""A border is lost with a route that the other never had, and that its PE then withdraws."""

import time
from contextlib import closing

import pytest
import speaker as bgp
from recoveries import own_hosts
from scripted_router import tagged, vpn_update
from scripted_site import Network, vpn
from world import eventually

pytestmark = pytest.mark.long

LIVE, SHARED, NEW = "10.7.0.0/24", "10.8.0.0/24", "10.9.0.0/24"
RD = 9


def withdraw(session, prefix):
    del session.own[prefix]
    routes = b"\0\1\x80" + tagged(prefix, RD)
    attribute = bytes([0x80, 15, len(routes)]) + routes
    session.send(bgp.message(bgp.UPDATE, b"\0\0" + len(attribute).to_bytes(2) + attribute))


@pytest.mark.parametrize("lost", ["a", "b"])
@pytest.mark.parametrize("dead", [[NEW], [SHARED, NEW]], ids=["alone", "with_one_that_both_had"])
def test_it_goes_within_15_s_and_stays_away(world, lost, dead):
    with closing(Network(world, hosts=4)) as net:
        router, session = net.add("acme", vpn=vpn(1, external=True)).router, net.sessions[lost == "b"]
        for prefix in LIVE, SHARED:
            net.reflect(prefix, vpn_update([prefix], RD, [1], "100.64.0.1"))
        net.start()
        hosts = own_hosts(net.site, f"border:{lost}")
        time.sleep(12)
        session.offer(NEW, vpn_update([NEW], RD, [1], "100.64.0.1"))
        eventually(lambda: {LIVE, SHARED, NEW} <= router.prefixes())

        session.is_away, began = True, time.monotonic()
        net.site.kill(*hosts)
        for prefix in dead:
            for each in [session] if prefix == NEW else net.sessions:
                withdraw(each, prefix)
        time.sleep(15)
        assert {LIVE, SHARED, NEW} - router.prefixes() == set(dead)
        session.is_away = False
        eventually(lambda: session.established)
        time.sleep(12)
        news = [(what, prefix) for at, what, prefix in router.log if at > began]
        assert sorted(news) == [("withdraw", prefix) for prefix in dead]
