"""The reflector has no RT constraint, and its other VPNs' routes would fill a border by more than a quarter."""

from contextlib import closing

import pytest
from scripted_router import VPNV4, vpn_update
from scripted_site import Network, seconds_until, vpn
from test_border_outgrows_its_host import far_route
from world import eventually

pytestmark = pytest.mark.long

PE, OFFICE = "100.64.0.9", "10.9.0.0/24"


@pytest.mark.known_bug("KN21", "waited for its VPN's route")
@pytest.mark.parametrize("memory_mb", [16, 1024], ids=["discarded", "control"])
def test_each_new_customer_has_its_vpns_routes_at_once(world, memory_mb):
    with closing(Network(world, [VPNV4])) as net:
        net.borders["memory_mb"] = memory_mb
        net.reflect("others", b"".join(map(far_route, range(4000))))
        for number in 3, 2, 1:
            net.reflect(number, vpn_update([OFFICE], number, [number], PE))
        first = net.add("first", vpn=vpn(1))
        net.start()
        eventually(lambda: OFFICE in first.router.prefixes())
        for number, name in (2, "second"), (3, "third"):
            router = net.add(name, vpn=vpn(number)).router
            net.start()
            waited = seconds_until(lambda: OFFICE in router.prefixes(), 90)
            assert OFFICE in router.prefixes()
            assert waited < 10, f"{name} waited for its VPN's route for {waited:.0f} s"
