"""Two sites are joined border to border. All hosts of one are away for 10 s, while its gates go on forwarding."""

import time
from contextlib import closing

import pytest
from border_network import FLOWS, Flows, Network, Sink, site_peers, vpn
from world import eventually

pytestmark = pytest.mark.long

HEAD, BRANCH = "10.1.0.0/16", "10.2.0.0/16"


def losses_at_the_other_site(world, options):
    with closing(Network(world, ("ams", "fra"))) as net:
        for site, other in ("ams", "fra"), ("fra", "ams"):
            net.borders[site]["peers"] = [peer | options for peer in site_peers(other)]
        head = net.add("head", HEAD, tenant="bank", vpn=vpn(1))
        branch = net.add("branch", BRANCH, site="fra", tenant="bank", vpn=vpn(1))
        flows, at_head = Flows(branch.router.machine, "10.2.0.1"), Sink(head.router.machine, HEAD)
        net.apply()
        net.wait_until_healthy()
        eventually(lambda: flows.arrivals("10.1.0", at_head) == [FLOWS])
        time.sleep(5)

        lost_at = time.monotonic()
        net.site.kill(*net.site.names("host"))
        print(flows.lost("10.1.0", at_head, 8), "packets were lost")
        for host in net.site.names("host"):
            net.site.start(host)
        net.wait_until_healthy()
        return [(round(at - lost_at, 1), prefix) for at, _, prefix in branch.router.losses(lost_at)]


def test_the_other_site_keeps_the_routes_with_bfd(world):
    assert losses_at_the_other_site(world, {"bfd": {}}) == []


def test_control_it_keeps_them_without(world):
    assert losses_at_the_other_site(world, {}) == []
