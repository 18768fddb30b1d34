"""All hosts restart. The router of one office of a VPN is back 15 s after the other's."""

import time
from contextlib import closing

import pytest
from border_network import Network
from world import eventually

pytestmark = pytest.mark.long

SERVERS = "10.1.0.0/16"


def losses_at_the_branch(world, by_policy):
    with closing(Network(world)) as net:
        head = net.add("head", SERVERS, tenant="bank",
                       vpn={"import_targets": ["64500:1"], "export_targets": ["64500:1"]})
        branch = net.add("branch", tenant="bank", vpn={"import_targets": ["64500:2"], "export_targets": ["64500:1"]})
        if by_policy:
            head.config["policies"].append({"name": "tag", "terms": [{"set": {"add_communities": ["target:64500:2"]}}]})
            head.config["vpn"]["export_policy"] = "tag"
        else:
            head.config["vpn"]["export_targets"].append("64500:2")
        net.apply()
        eventually(lambda: branch.router.prefixes() == {SERVERS})
        net.wait_until_healthy()

        head.router.is_away, lost_at = True, time.monotonic()
        net.site.kill(*net.site.names("host"))
        for host in net.site.names("host"):
            net.site.start(host)
        eventually(lambda: bool(branch.router.events("up", since=lost_at)))
        time.sleep(15)
        head.router.is_away = False
        eventually(lambda: bool(branch.router.events("announce", since=lost_at)))
        print([(round(at - lost_at, 1), *rest) for at, *rest in branch.router.log if at > lost_at])
        return branch.router.losses()


def test_a_route_whose_target_a_policy_adds_is_kept(world):
    assert losses_at_the_branch(world, by_policy=True) == []


def test_control_a_route_whose_target_is_an_export_target_is_kept(world):
    assert losses_at_the_branch(world, by_policy=False) == []
