"""Two branches reach each other through their head office, which imports a large table. One border is lost."""

import time
from contextlib import closing

import pytest
from border_network import BORDERS, Network, vpn
from recoveries import Stream, announce_many, own_hosts
from world import eventually

ROUTES = 300_000


@pytest.mark.long
@pytest.mark.parametrize("has_flushed", [False, True], ids=["first_flush_since_a_config", "control_later_flush"])
def test_one_border_is_enough(world, has_flushed):
    with closing(Network(world, hosts=4)) as net:
        site = net.site
        head = net.add("head", "172.16.0.0/24", tenant="bank", vpn=vpn(1), expected_routes=2 * ROUTES)
        centre = net.add("centre", tenant="bank", vpn=vpn(1), expected_routes=ROUTES)
        left, right = (net.add(name, lan, tenant="bank", vpn=vpn(1, import_policy="default"))
                       for name, lan in (("left", "192.168.1.0/24"), ("right", "192.168.2.0/24")))
        for link in left, right:
            link.config["policies"].append({"name": "default", "terms": [{"match": {"prefixes": ["0.0.0.0/0"]}}]})
        head.config["static_routes"] = [{"prefix": "0.0.0.0/0"}]
        del head.neighbour["export_policy"]
        announce_many(centre, ROUTES)
        net.apply()
        net.wait_until_healthy()
        eventually(lambda: all(site.peers("head")[border]["received"] >= ROUTES for border in BORDERS["ams"]))
        hosts = own_hosts(site, "border:a")
        if has_flushed:  # any walk of the table
            site.perch(f"clear head {head.theirs['ipv4']}")
            net.wait_until_healthy()
        time.sleep(5)
        with (Stream(left.router.machine, "192.168.1.1", right.router.machine, "192.168.2.1") as through,
              Stream(left.router.machine, "192.168.1.1", head.router.machine, "172.16.0.1") as direct):
            time.sleep(1)
            site.kill(*hosts)
            time.sleep(30)
        assert not direct.lost
        assert not through.lost, f"{len(through.lost)} packets between the branches were lost"
