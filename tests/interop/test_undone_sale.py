"""An office is sold, and the sale is undone while the buyer has a large table."""

import json
from contextlib import closing

import pytest
from border_network import Network, vpn
from recoveries import add_router, announce_many
from world import eventually

pytestmark = pytest.mark.long

ROUTES, MARKER = 100_000, "10.1.0.0/24"


@pytest.mark.parametrize("how", ["rollback", "lapse"])
def test_the_sellers_router_gets_none_of_the_buyers_routes(world, how):
    with closing(Network(world)) as net:
        net.add("head", MARKER, tenant="bank", vpn=vpn(1))
        buyers_head = net.add("works", tenant="zenith", vpn=vpn(2))
        seller = net.add("slot", tenant="bank", vpn=vpn(1))
        buyer = add_router(net, seller, asn=65200)
        secret = set(announce_many(buyers_head, ROUTES))
        net.apply()
        net.wait_until_healthy()
        sold = seller.config | {"tenant": "zenith", "vpn": vpn(2), "identity": {}}
        sold |= {key: seller.config[key][1:] for key in ("circuits", "neighbours")}
        trial = "--confirm-within 20s" * (how == "lapse")
        net.site.perch(f"apply --wait {trial} -f -", stdin=json.dumps({"customers": [sold]}))
        eventually(lambda: buyer.router.prefixes() >= secret and not seller.router.established)
        if how == "rollback":
            net.site.perch("rollback --wait")
        eventually(lambda: seller.router.established and seller.router.prefixes() == {MARKER}, 90)
        leaked = len({key for _, _, key in seller.router.events("announce")} & secret)
        assert leaked == 0, "the seller is sent the buyer's routes"
