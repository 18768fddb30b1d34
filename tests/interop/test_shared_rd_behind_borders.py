"""Strangers in two sites have been given one RD by hand, and use the same prefix. The reflector is a BIRD."""

import json
import time
from contextlib import closing

import pytest
from backbone import REFLECTOR
from border_network import BORDERS, Network, vpn
from world import eventually

pytestmark = pytest.mark.long

SERVERS = "10.1.0.0/16"


def prefixes_at_the_branch(world, through_borders):
    with closing(Network(world, ("ams", "fra"))) as net:
        if through_borders:
            for borders in net.borders.values():
                borders["peers"] = [{"address": REFLECTOR, "vpns": "all"}]
        else:
            net.site_config = {"reflectors": [REFLECTOR]}
        florist = net.add("florist", vpn=vpn(2))
        head = net.add("head", SERVERS, site="fra", tenant="bank", vpn=vpn(1))
        branch = net.add("branch", site="fra", tenant="bank", vpn=vpn(1))
        florist.config["identity"]["rd"] = head.config["identity"]["rd"] = "64500:7"
        net.site_config["own_rds"] = ["64500:*"]
        for name, site in net.sites.items():
            document = net.document(name)
            if not through_borders:
                del document["site"]["borders"]
            site.apply(document)
        if through_borders:
            net.start_bird(*BORDERS["fra"])
        else:
            both, other = (site.json("get config") for site in net.sites.values())
            both["customers"] += other["customers"]
            net.reflector.reflect(net.site.perch("reflector-config bird -f -", stdin=json.dumps(both)))
        eventually(lambda: branch.router.prefixes() == {SERVERS})
        net.wait_until_healthy()

        florist.announce(SERVERS)
        time.sleep(20)
        print(net.problems("fra"), [peer.get("replacement_rd") for peer in net.sites["fra"].peers("head").values()])
        return branch.router.prefixes()


def test_the_banks_offices_keep_each_others_routes_behind_borders(world):
    assert prefixes_at_the_branch(world, through_borders=True) == {SERVERS}


def test_control_they_do_with_direct_peering(world):
    assert prefixes_at_the_branch(world, through_borders=False) == {SERVERS}
