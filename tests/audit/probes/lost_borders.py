"""What is promised of a site whose borders are lost."""

import time
from contextlib import closing
from types import SimpleNamespace

import pytest
from borders import BORDERS, BehindBorders
from routers import Route
from test_borders import hosts_of
from witness import EAST, WEST, Traffic
from world import World, eventually

GONE, NEW = "10.44.0.0/24", "10.45.0.0/24"


@pytest.mark.parametrize("lost", [["border:a"], ["border:b"], list(BORDERS)], ids=["a", "b", "both"])
def test_lost_borders_cost_no_packet_and_no_live_route_and_keep_no_dead_one(tmp_path, lost):
    with closing(World(tmp_path)) as world, closing(BehindBorders(world, hosts=8)) as net:
        links = [net.add_customer(name).add_router(asn, [Route(f"{address}/32")] + [Route(GONE)] * (name == "west"))
                 for name, asn, address in (("west", 65001, WEST), ("east", 65002, EAST))]
        for link, address in zip(links, (WEST, EAST)):
            link.router.run(f"ip address add {address}/32 dev lo")
        net.start()
        net.wait_until_well()
        far = [links[1].router, *net.reflectors]
        eventually(lambda: all(GONE in each.prefixes() for each in far) and links[0].reaches(f"-I {WEST} {EAST}"))
        with closing(Traffic([SimpleNamespace(name="vpn", links=links)])) as traffic:
            net.site.kill(*set().union(*(hosts_of(net, name) for name in lost)), silently=True)
            links[0].router.withdraw(GONE)
            links[0].router.announce(Route(NEW))
            began = time.monotonic()
            while time.monotonic() < began + 30:
                assert all(f"{WEST}/32" in each.prefixes() for each in far)
            assert all(NEW in each.prefixes() and GONE not in each.prefixes() for each in far)
            assert traffic.longest_gap_s("vpn") < 0.05 and not traffic.misdelivered
