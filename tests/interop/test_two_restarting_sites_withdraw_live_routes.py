"""The hosts of two joined sites restart together. One site's router is slow to call again, but still forwards."""

import time
from contextlib import closing

import pytest
from backbone import REFLECTOR
from border_network import BORDERS, Network, site_peers, vpn
from recoveries import Stream, losses, restart
from world import World, eventually

pytestmark = pytest.mark.long

HEAD, BRANCH = "10.1.0.0/16", "10.2.0.0/16"
TURNS = 4  # it takes a border that reaches the reflector before its sibling, which most do


@pytest.mark.known_bug("QJ2", "live routes are withdrawn", sometimes=True)
@pytest.mark.parametrize("is_external", [True, False], ids=["external", "control_not_external"])
def test_a_head_office_keeps_the_live_routes_of_a_restarting_site(world: World, is_external: bool) -> None:
    with closing(Network(world, ("ams", "fra"))) as net:
        for site, other in ("ams", "fra"), ("fra", "ams"):
            net.borders[site]["peers"] = [*site_peers(other), {"address": REFLECTOR}]
        head = net.add("head", HEAD, tenant="bank", vpn=vpn(1, external=is_external))
        branch = net.add("branch", BRANCH, site="fra", tenant="bank", vpn=vpn(1, external=is_external))
        net.apply()
        net.start_bird(*BORDERS["fra"])
        eventually(lambda: head.router.prefixes() == {BRANCH} and branch.router.prefixes() == {HEAD})
        ams, fra = net.sites["ams"], net.sites["fra"]
        lost = []
        for _ in range(TURNS):
            net.wait_until_healthy()
            time.sleep(4)
            with Stream(head.router.machine, "10.1.0.1", branch.router.machine, "10.2.0.1") as stream:
                lost_at = time.monotonic()
                branch.router.is_away = True
                fra.kill(*fra.names("host"))
                restart(ams, ams.names("host"))
                for host in fra.names("host"):
                    fra.start(host)
                time.sleep(10)
                branch.router.is_away = False
                eventually(lambda: bool(head.router.events("end-of-rib", since=lost_at)))
            lost.append((losses(head.router, lost_at), len(stream.lost)))
        assert [routes for routes, _ in lost] == [0] * TURNS, f"live routes are withdrawn; routes and packets: {lost}"
