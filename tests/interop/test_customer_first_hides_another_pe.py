"""A customer has the RD of another vendor's PE, and the better route to a prefix that both have."""

import time
from contextlib import closing

import pytest
from backbone import REFLECTOR
from border_network import Network, vpn
from scripted_router import vpn_update

PE, SERVERS = "100.64.0.5", "10.1.0.0/16"


@pytest.mark.long
@pytest.mark.parametrize("rd", ["64500:7", "64500:8"], ids=["same_rd", "control_other_rd"])
def test_the_bank_gets_its_head_offices_route(world, rd):
    with closing(Network(world)) as net:
        net.borders["ams"]["peers"] = [{"address": REFLECTOR}]
        branch = net.add("branch", tenant="bank", vpn=vpn(1, external=True))
        florist = net.add("florist", vpn=vpn(2))
        florist.config["identity"]["rd"] = rd
        net.site_config["own_rds"] = ["64500:*"]
        net.apply()
        net.start_bird(PE)
        florist.announce(SERVERS)
        net.wait_until_healthy()
        time.sleep(3)
        net.add_pe(PE, dial=REFLECTOR).offer(SERVERS, vpn_update([SERVERS], 7, [1], PE, preference=90))
        time.sleep(20)
        assert branch.router.prefixes() == {SERVERS}, net.problems()
