"""Two applies in a row renumber the `site_of_origin` of an office's two routers."""

import json
import time
from contextlib import closing, contextmanager, nullcontext

import pytest
import speaker as bgp
from border_network import Network
from recoveries import add_router, announce_many
from world import eventually

pytestmark = pytest.mark.long

ROUTES, OTHERS = 300_000, 500_000
ROUTE_REFRESH, IPV4_UNICAST = 5, bytes([0, 1, 0, 1])


@contextmanager
def in_a_refresh(router):
    """It stalls among the other office's routes, which come first."""
    with router.not_reading():
        router.send(bgp.message(ROUTE_REFRESH, IPV4_UNICAST))
        time.sleep(0.5)
        yield


@pytest.mark.parametrize("numbers, refreshes", [((8, 7), False), ((8, 7), True), ((8, 9), False), ((8,), False)],
                         ids=["undone", "undone_in_a_refresh", "twice", "control"])
def test_no_route_returns_to_its_site(world, numbers, refreshes):
    def configure(number):
        first.neighbour["site_of_origin"] = second.neighbour["site_of_origin"] = f"64500:{number}"

    with closing(Network(world)) as net:
        first = net.add("acme", asn=65001, neighbour={"as_override": True}, expected_routes=ROUTES)
        second = add_router(net, first, asn=65001, as_override=True)
        own = set(announce_many(first, ROUTES))
        others = set(announce_many(add_router(net, first), OTHERS, first_octet=1) if refreshes else ())
        configure(7)
        net.apply()
        net.wait_until_healthy()
        eventually(lambda: first.customer.peer(first)["received"] == ROUTES)
        eventually(lambda: second.router.prefixes() == others)
        time.sleep(1)
        since = time.monotonic()
        with in_a_refresh(second.router) if refreshes else nullcontext():
            for number in numbers:
                configure(number)
                net.site.perch("apply -f -", stdin=json.dumps(net.document("ams")))
        time.sleep(6)
        eventually(lambda: second.router.prefixes() == others)
        leaked = len({key for _, _, key in second.router.events("announce", since=since)} & own)
        assert leaked == 0
