"""A router with BFD falls silent just as its customer loses hosts. The gate times it out, and tells the next owner."""

import time
from contextlib import closing

import pytest
from borders import GATEWAYS, BehindBorders
from routers import Route
from world import World, eventually

pytestmark = pytest.mark.long

DEAD, LIVE = "20.1.0.0/24", "20.2.0.0/24"


@pytest.mark.parametrize("lost", [("owner", "shadow"), ("owner",)], ids=["both_hosts", "control"])
def test_its_route_goes_within_seconds(world: World, lost: tuple[str, ...]) -> None:
    with closing(BehindBorders(world, addresses=GATEWAYS, hosts=4)) as net:
        acme = net.add_customer("acme")
        links = [acme.add_router(65001 + number, [Route(prefix)], bfd={}, session={"bfd": True})
                 for number, prefix in enumerate((DEAD, LIVE))]
        far = net.add_customer("far").add_router(65009).router
        net.start()
        eventually(lambda: all(link.router.bfd_is_up() for link in links) and far.prefixes() == {DEAD, LIVE})
        time.sleep(3)
        net.wait_until_well()

        seats = net.site.customer("acme")
        with links[0].router.machine.cut_off():
            net.site.kill(*(seats[seat] for seat in lost))
            time.sleep(15)
            assert acme.peer(links[0])["bfd"]["state"] == "down"
            assert acme.peer(links[1])["state"] == "Established" and LIVE in far.prefixes()
            assert DEAD not in far.prefixes(), "the dead router's route is still there"
