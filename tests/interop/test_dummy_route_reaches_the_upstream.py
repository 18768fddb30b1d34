"""A gateway removes its customers' communities. One customer's router does not announce its public prefix."""

import time
from contextlib import closing

from border_network import INTERNET, Network
from world import eventually

PUBLIC = "203.0.113.0/24"


def routes_at_the_upstream(world, removed):
    with closing(Network(world)) as net:
        net.borders["ams"]["internet_targets"] = INTERNET
        north = net.add("north", "0.0.0.0/0", internet="gateway", asn=3356, vpn={"import_policy": "scrub"})
        north.config["policies"].append(
            {"name": "scrub", "terms": [{"set": {"remove_communities": [removed]}, "action": "accept"}]})
        office = net.add("acme", PUBLIC, internet="default", public_prefixes=[PUBLIC])
        net.apply()
        eventually(lambda: PUBLIC in north.router.prefixes())
        office.router.retract(PUBLIC)
        time.sleep(3)
        print(north.router.prefixes(), net.problems())
        return north.router.prefixes()


def test_the_upstream_is_sent_only_public_prefixes(world):
    assert routes_at_the_upstream(world, "*:*") == set()


def test_control_the_gateway_removes_only_the_operators_communities(world):
    assert routes_at_the_upstream(world, "64500:*") == set()
