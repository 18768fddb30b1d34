"""Once a change of a neighbour's `multihop` is in effect, its routes are judged by the new config."""

from contextlib import closing

import pytest
from backbone import Backbone
from routers import Bird, Route
from world import eventually

pytestmark = pytest.mark.long

PREFIX, FAR_NEXT_HOP = "172.24.0.0/24", "10.9.9.9"


class WithAFarNextHop(Bird):
    def customer_config(self):
        return super().customer_config().replace("ipv4 { import all;",
                                                 f"ipv4 {{ next hop address {FAR_NEXT_HOP}; import all;")


def other_router_has_the_route(world, before, after, clears=False):
    """The router is on the circuit, and gives a next hop that only a static route leads to."""
    with closing(Backbone(world, Bird)) as net:
        acme = net.add_customer("acme")
        sender = acme.add_router(65001, [Route(PREFIX)], families=["ipv4"], daemon=WithAFarNextHop)
        other = acme.add_router(65002, families=["ipv4"])
        acme.config["static_routes"] = [{"prefix": f"{FAR_NEXT_HOP}/32", "via": [sender.theirs["ipv4"]]}]

        def set_multihop(hops):
            sender.neighbour.pop("local_address", None)
            sender.neighbour.update({"multihop": hops}, **({"local_address": sender.ours["ipv4"]} if hops else {}))

        set_multihop(before)
        net.start()
        net.expect(lambda: (PREFIX in other.router.prefixes()) == bool(before))
        set_multihop(after)
        net.apply()
        if clears:
            net.site.perch(f"clear acme {sender.neighbour['address']} --soft-in")
        eventually(lambda: (PREFIX in other.router.prefixes()) == bool(after), within_s=20)


@pytest.mark.parametrize("before, after", [(0, 2), (2, 0)])
def test_the_route_follows_the_change(world, before, after):
    other_router_has_the_route(world, before, after)


@pytest.mark.parametrize("before, after", [(0, 2), (2, 0)])
def test_control_with_a_soft_clear(world, before, after):
    other_router_has_the_route(world, before, after, clears=True)
