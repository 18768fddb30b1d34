"""A sandbox filters an invalid route. Both its hosts restart while the cache is down, long before its data expires."""

from contextlib import closing

import pytest
from backbone import Backbone
from routers import Bird, Route
from stayrtr import StayRtr
from world import eventually

pytestmark = pytest.mark.long

VALID, FORGED = "203.0.113.0/24", "198.51.100.0/24"


@pytest.mark.parametrize("cache_stops", [True, False], ids=["cache_down", "control"])
def test_an_invalid_route_stays_filtered(world, cache_stops):
    with closing(Backbone(world, Bird, hosts=2)) as net:
        site, cache = net.site, StayRtr(world)
        cache.publish({VALID: 64501, FORGED: 64999})
        cache.start()
        net.site_config = {"rpki_caches": [cache.config]}
        acme = net.add_customer("acme")
        sender = acme.add_router(64501, [Route(VALID), Route(FORGED)], origin_validation="reject_invalid")
        other = acme.add_router(64502)
        net.start()
        eventually(lambda: acme.peer(sender)["received"] == 2 and other.router.prefixes() == {VALID})
        before = sender.router.connections()

        if cache_stops:
            cache.process.kill()
        site.kill(*site.names("host"))
        for host in site.names("host"):
            site.start(host)
        eventually(lambda: sender.router.connections() != before)
        eventually(lambda: acme.peer(sender)["received"] == 2 and site.customer("acme")["state"] == "serving", 90)
        assert acme.peer(sender)["accepted"] == 1, "the invalid route is passed on"
