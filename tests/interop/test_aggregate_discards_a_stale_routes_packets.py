"""An aggregate gives way to a neighbour's route for the same prefix (docs/config.md), also to a long-lived stale one.

The router's BGP dies, and it goes on forwarding. When its restart time is over its routes become LLGR_STALE, and are
to be used for as long as nothing better leads there (RFC 9494). The aggregate then wins, and discards their packets.
"""

import time
from contextlib import closing

import pytest
from border_network import vpn
from routers import Bird, Route
from scripted_core import Core, Port, arrivals, from_office
from world import World, eventually

pytestmark = pytest.mark.long

WHOLE, PART = "10.64.0.0/16", "10.64.1.0/24"


@pytest.mark.known_bug("QP4", "{'10.64.7.1': 0} != {'10.64.7.1': 3}")
@pytest.mark.parametrize("aggregates", [[WHOLE], []], ids=["aggregate", "control_no_aggregate"])
def test_a_stale_route_goes_on_forwarding(world: World, aggregates: list[str]) -> None:
    with closing(Core(world)) as net:
        far = net.add("far", "10.9.0.0/24", tenant="acme", vpn=vpn(1))
        near = net.add_customer("near", tenant="acme", vpn=vpn(1), aggregates=aggregates)
        near.home = "ams"
        link = near.add_router(65009, daemon=Bird, session={"restart_s": 2, "long_lived_s": 600})
        port = Port(link.router.machine, link.vni)
        net.apply()
        link.router.serve(65009, [link.session], link.theirs, [Route(WHOLE), Route(PART)])

        def arrived() -> dict[str, int]:
            return {host: len(arrivals(from_office(far, "10.9.0.1", host), port))
                    for host in ("10.64.1.1", "10.64.7.1")}

        eventually(lambda: set(arrived().values()) == {3})
        link.router.kill()
        eventually(lambda: "llgr-stale" in net.site.perch(f"show routes near {WHOLE}"))
        time.sleep(1)
        assert arrived() == {"10.64.1.1": 3, "10.64.7.1": 3}, net.site.perch(f"show routes near {WHOLE}")
