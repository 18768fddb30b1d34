"""Two sites exchange a VPN's routes through a reflector, and are then joined border to border, one after the other.

That is the last step of docs/direct-peering.md, "Changing to borders".
"""

import time
from contextlib import closing

import pytest
from backbone import REFLECTOR
from border_network import BORDERS, FLOWS, Flows, Network, Sink, site_peers, vpn
from world import eventually

pytestmark = pytest.mark.long

HEAD, BRANCH = "10.1.0.0/16", "10.2.0.0/16"


def losses(world, new_peers):
    with closing(Network(world, ("ams", "fra"))) as net:
        for borders in net.borders.values():
            borders["peers"] = [{"address": REFLECTOR, "vpns": "all"}]
        head = net.add("head", HEAD, tenant="bank", vpn=vpn(1))
        branch = net.add("branch", BRANCH, site="fra", tenant="bank", vpn=vpn(1))
        net.apply()
        net.start_bird(*BORDERS["fra"])
        flows, at_branch = Flows(head.router.machine, "10.1.0.1"), Sink(branch.router.machine, BRANCH)
        eventually(lambda: flows.arrivals("10.2.0", at_branch) == [FLOWS])
        net.wait_until_healthy()

        began, lost_packets = time.monotonic(), 0
        for site, other in ("ams", "fra"), ("fra", "ams"):
            net.borders[site]["peers"] += new_peers(other)
            net.apply(site)
            lost_packets += flows.lost("10.2.0", at_branch, 8)
        eventually(lambda: head.router.prefixes() == {BRANCH} and branch.router.prefixes() == {HEAD})
        for router in head.router, branch.router:
            print([(round(at - began, 1), *rest) for at, *rest in router.log if at > began])
        return head.router.losses() + branch.router.losses(), lost_packets


def test_joining_two_sites_loses_no_route_and_no_packet(world):
    assert losses(world, site_peers) == ([], 0)


def test_control_nor_does_joining_each_to_a_third(world):
    assert losses(world, lambda other: [{"address": "100.64.0.31", "role": "site", "border": "a"}]) == ([], 0)
