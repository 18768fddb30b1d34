"""Another vendor's PE has a stranger with a bank's hand-written RD and prefix. Sandboxes peer with the reflector."""

from contextlib import closing

import pytest
from backbone import Backbone
from routers import Bird, Gobgp, Route
from test_other_pes import Vpn, announcement
from world import eventually

pytestmark = pytest.mark.long

SERVERS, MARKER = "10.9.0.0/16", "10.10.0.0/16"


@pytest.mark.known_bug("KN22", "the branch has lost the servers")
@pytest.mark.parametrize("rd", [7, 8], ids=["the_same", "control"])
def test_a_strangers_route_from_another_pe_hides_none(world, rd):
    with closing(Backbone(world, Bird, reflector=Gobgp, hold_s=30)) as net:
        head = net.add_customer("head")
        head.config["identity"]["rd"] = "64500:7"
        net.site_config["own_rds"] = ["64500:*"]
        head.add_router(65001, [Route(SERVERS)])
        branch = net.add_customer("branch").add_router(65002).router
        pe = Vpn(net).pe
        eventually(lambda: SERVERS in branch.prefixes())
        pe.send(announcement(SERVERS, [100], rd, target=2))
        pe.send(announcement(MARKER, [101], 9))
        net.expect(lambda: MARKER in branch.prefixes())

        def has_the_servers():
            assert SERVERS in branch.prefixes(), "the branch has lost the servers"

        eventually(has_the_servers, within_s=5)
