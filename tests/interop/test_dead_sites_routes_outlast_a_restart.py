"""A joined site dies for good. Before its routes have gone, the hosts of the living site restart."""

import time
from contextlib import closing

import pytest
from border_network import Network, site_peers, vpn
from recoveries import restart, sleep_until
from world import World, eventually

pytestmark = pytest.mark.long

HEAD, BRANCH = "10.1.0.0/16", "10.2.0.0/16"


@pytest.mark.known_bug("QJ1", "a dead route outlasts 120 s")
@pytest.mark.parametrize("restart_at_s", [70, None, 20], ids=["restart_at_70_s", "control_none", "control_at_20_s"])
def test_a_dead_sites_route_goes_within_120_s(world: World, restart_at_s: int | None) -> None:
    with closing(Network(world, ("ams", "fra"))) as net:
        for site, other in ("ams", "fra"), ("fra", "ams"):
            net.borders[site]["peers"] = site_peers(other)
        head = net.add("head", HEAD, tenant="bank", vpn=vpn(1))
        net.add("branch", BRANCH, site="fra", tenant="bank", vpn=vpn(1))
        net.apply()
        eventually(lambda: head.router.prefixes() == {BRANCH})
        net.wait_until_healthy()
        ams, fra = net.sites["ams"], net.sites["fra"]

        fra.kill(*list(fra.processes), silently=True)
        died_at = time.monotonic()
        if restart_at_s:
            sleep_until(died_at + restart_at_s)
            restart(ams, ams.names("host"))
        eventually(lambda: not head.router.prefixes(), within_s=200)
        kept_s = time.monotonic() - died_at
        print(f"seen: the router kept the dead site's route for {kept_s:.1f} s")
        assert kept_s <= 120, "a dead route outlasts 120 s"
