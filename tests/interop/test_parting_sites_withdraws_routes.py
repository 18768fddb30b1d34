"""Two sites are joined border to border, and also share a reflector that carries their VPN. One shuts its sessions to
the other down, as for maintenance. Every route is still alive and at the reflector, so none must be withdrawn."""

import time
from contextlib import closing

import pytest
from backbone import REFLECTOR
from border_network import BORDERS, Network, site_peers, vpn
from recoveries import Stream, announce_many, losses
from world import eventually

pytestmark = pytest.mark.long

ROUTES = 50_000


def losses_when_shut_down(world, borders):
    with closing(Network(world, ("ams", "fra"), hosts=2)) as net:
        head = net.add("head", "10.1.0.0/16", tenant="bank", vpn=vpn(1, external=True))
        branch = net.add("branch", "10.2.0.0/16", site="fra", tenant="bank", vpn=vpn(1, external=True))
        announce_many(branch, ROUTES)
        for site, other in ("ams", "fra"), ("fra", "ams"):
            net.borders[site]["peers"] = [{"address": REFLECTOR}, *site_peers(other)]
        net.apply()
        net.start_bird(*BORDERS["fra"])
        net.wait_until_healthy()
        eventually(lambda: len(head.router.routes) == ROUTES + 1)
        time.sleep(12)

        with Stream(head.router.machine, "10.1.0.1", branch.router.machine, "10.2.0.1") as stream:
            for peer in net.borders["ams"]["peers"][1:]:
                peer["shutdown"] = peer["border"] in borders
            net.apply("ams")
            time.sleep(10)
        return losses(head.router, stream.began), losses(branch.router, stream.began), len(stream.lost)


def test_routes_that_the_reflector_has_are_kept(world):
    assert losses_when_shut_down(world, "ab") == (0, 0, 0)


def test_control_only_one_borders_session_is_shut_down(world):
    assert losses_when_shut_down(world, "a") == (0, 0, 0)
