"""A customer's FRR refuses a replacement's short hold time, while the customer's other router is away."""

from contextlib import closing

import pytest
from backbone import Backbone
from routers import Bird, Frr, Route
from world import eventually

pytestmark = pytest.mark.long

AWAY = "10.7.0.0/24"


@pytest.mark.parametrize("minimum_s", [30, 60])
def test_it_keeps_the_routes_that_the_replacement_has_yet_to_learn(world, minimum_s):
    with closing(Backbone(world, Bird, hosts=4)) as net:
        site, acme = net.site, net.add_customer("acme")
        strict = acme.add_router(65001, daemon=Frr, hold_s=90)
        away = acme.add_router(65002, [Route(AWAY)])
        net.start()
        strict.router.ask("configure", "router bgp", f"bgp minimum-holdtime {minimum_s}")
        eventually(lambda: AWAY in strict.router.prefixes() and site.customer("acme")["protected"])

        lost = [site.customer("acme")[seat] for seat in ("owner", "shadow")]
        site.kill(*lost)
        away.router.kill()
        eventually(lambda: site.customer("acme")["owner"] not in lost and acme.peer(strict)["state"] == "Established")
        assert AWAY in strict.router.prefixes()
        eventually(lambda: AWAY not in strict.router.prefixes(), 110 - minimum_s)
        assert acme.peer(strict)["resets"] == 0
