"""A bank's head office is at another vendor's PE. A florist, whose routes never leave the site, has that PE's RD."""

import time
from contextlib import closing

import pytest
from backbone import REFLECTOR
from border_network import Network, vpn
from scripted_router import vpn_update
from world import eventually

pytestmark = pytest.mark.long

PE, SERVERS = "100.64.0.5", "10.1.0.0/16"


def prefixes_at_the_branch(world, florists_rd):
    with closing(Network(world)) as net:
        net.borders["ams"]["peers"] = [{"address": REFLECTOR}]
        branch = net.add("branch", tenant="bank", vpn=vpn(1, external=True))
        florist = net.add("florist", vpn=vpn(2))
        florist.config["identity"]["rd"] = florists_rd
        net.site_config["own_rds"] = ["64500:*"]
        net.apply()
        net.start_bird(PE)
        net.add_pe(PE, dial=REFLECTOR).offer(SERVERS, vpn_update([SERVERS], 7, [1], PE))
        eventually(lambda: branch.router.prefixes() == {SERVERS})
        net.wait_until_healthy()

        florist.announce(SERVERS)
        time.sleep(20)
        print(net.problems())
        return branch.router.prefixes()


def test_the_bank_keeps_its_head_offices_route(world):
    assert prefixes_at_the_branch(world, "64500:7") == {SERVERS}


def test_control_it_does_beside_another_rd(world):
    assert prefixes_at_the_branch(world, "64500:8") == {SERVERS}


def test_a_spoke_does_not_hide_its_hubs_better_route_from_the_other_spokes(world):
    """The whole VPN has one RD, as is common with other vendors."""
    with closing(Network(world)) as net:
        net.borders["ams"]["peers"] = [{"address": PE, "border": "a"}]
        targets = {"import_targets": ["64500:1"], "export_targets": ["64500:2"], "external": True}
        first, second = (net.add(name, tenant="bank", vpn=targets) for name in ("first", "second"))
        first.config["identity"]["rd"] = "64500:7"
        net.site_config["own_rds"] = ["64500:*"]
        net.add_pe(PE).offer(SERVERS, vpn_update([SERVERS], 7, [1], PE, preference=200))
        net.apply()
        eventually(lambda: second.router.prefixes() == {SERVERS})

        first.config["static_routes"] = [{"prefix": SERVERS}]
        net.apply()
        time.sleep(12)
        assert second.router.prefixes() == {SERVERS}
