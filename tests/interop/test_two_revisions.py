"""Two applies in a row renumber the `site_of_origin` of an office's two routers."""

import json
import time
from contextlib import closing

import pytest
from border_network import Network
from recoveries import add_router, announce_many
from world import eventually

pytestmark = pytest.mark.long

ROUTES = 300_000


@pytest.mark.parametrize("numbers", [(8, 7), (8, 9), (8,)], ids=["undone", "twice", "control"])
def test_no_route_returns_to_its_site(world, numbers):
    def configure(number):
        first.neighbour["site_of_origin"] = second.neighbour["site_of_origin"] = f"64500:{number}"

    with closing(Network(world)) as net:
        first = net.add("acme", asn=65001, neighbour={"as_override": True}, expected_routes=ROUTES)
        second = add_router(net, first, asn=65001, as_override=True)
        announce_many(first, ROUTES)
        configure(7)
        net.apply()
        net.wait_until_healthy()
        eventually(lambda: first.customer.peer(first)["received"] == ROUTES)
        time.sleep(1)
        since = time.monotonic()
        for number in numbers:
            configure(number)
            net.site.perch("apply -f -", stdin=json.dumps(net.document("ams")))
        time.sleep(6)
        eventually(lambda: not second.router.prefixes())
        leaked = len(second.router.events("announce", since=since))
        assert leaked == 0
