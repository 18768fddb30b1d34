"""Two sites are joined. The hosts of one are cut off for a while, and its gates go on forwarding. Then the cut
heals."""

import time
from contextlib import closing

import pytest
from border_network import Network, site_peers, vpn
from recoveries import Stream, announce_many, cut_off, losses, restart
from world import eventually

pytestmark = pytest.mark.long

ROUTES = 50_000


def losses_at_the_other_site(world, fault):
    with closing(Network(world, ("ams", "fra"))) as net:
        for site, other in ("ams", "fra"), ("fra", "ams"):
            net.borders[site]["peers"] = site_peers(other)
        head = net.add("head", tenant="bank", vpn=vpn(1))
        server = announce_many(head, ROUTES)[-1].replace("0/24", "1")
        branch = net.add("branch", "10.2.0.0/16", site="fra", tenant="bank", vpn=vpn(1))
        net.apply()
        net.wait_until_healthy()
        eventually(lambda: len(branch.router.routes) == ROUTES)
        with Stream(branch.router.machine, "10.2.0.1", head.router.machine, server) as stream:
            fault(net.site)
            time.sleep(15)
        return losses(branch.router, stream.began), len(stream.lost)


def cut(seconds):
    def fault(site):
        with cut_off(site, site.names("host")):
            time.sleep(seconds)
    return fault


@pytest.mark.parametrize("seconds", [30, 50])
def test_no_route_is_withdrawn_as_the_cut_heals(world, seconds):
    assert losses_at_the_other_site(world, cut(seconds)) == (0, 0)


def test_control_none_is_if_the_hosts_are_dead_for_as_long(world):
    assert losses_at_the_other_site(world, lambda site: restart(site, site.names("host"), after_s=50)) == (0, 0)


def test_control_none_is_after_a_cut_of_15_s(world):
    assert losses_at_the_other_site(world, cut(15)) == (0, 0)
