"""Two sites are joined border to border. A change of a customer's import targets is rolled back."""

import time
from contextlib import closing

import pytest
from border_network import BORDERS, Network, site_peers, vpn
from world import eventually

pytestmark = pytest.mark.long


def problems_after_the_rollback(world, import_targets):
    with closing(Network(world, ("ams", "fra"))) as net:
        net.borders["ams"]["peers"], net.borders["fra"]["peers"] = site_peers("fra"), site_peers("ams")
        head = net.add("head", "10.1.0.0/16", tenant="bank", vpn=vpn(1))
        net.add("branch", "10.2.0.0/16", site="fra", tenant="bank", vpn=vpn(1))
        net.apply()
        net.wait_until_healthy()
        head.config["vpn"]["import_targets"] = import_targets
        net.apply("ams")
        time.sleep(1)
        net.site.perch("rollback --wait")
        eventually(lambda: [net.site.peers("head")[border]["received"] for border in BORDERS["ams"]] == [1, 1])
        time.sleep(10)
        return [each["message"] for each in net.problems()]


def test_borders_that_have_every_route_are_not_said_to_lack_any(world):
    assert problems_after_the_rollback(world, ["64500:5"]) == []


def test_control_nor_are_they_if_the_change_only_added_a_target(world):
    assert problems_after_the_rollback(world, ["64500:1", "64500:5"]) == []
