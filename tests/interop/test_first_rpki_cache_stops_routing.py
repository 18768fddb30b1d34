"""A running site is given its first RPKI caches, and a firewall drops the hosts' packets to them."""

import json
import time
from contextlib import closing

import pytest
from scripted_site import Network, seconds_until
from world import eventually

pytestmark = pytest.mark.long

PREFIX = "10.1.0.0/24"


def delay_of_a_withdrawal(world, verdict):
    with closing(Network(world)) as net:
        net.borders["internet_targets"] = {"table": "64500:901", "defaults": "64500:902", "customers": "64500:903"}
        head = net.add("head", PREFIX, internet="default", public_prefixes=["203.0.113.0/24"])
        branch = net.add("branch")
        caches = [world.machine(f"cache{number}") for number in range(2)]
        for cache in caches:
            cache.run(
                "nft -f -",
                stdin=f"table ip wall {{ chain in {{ type filter hook input priority 0; tcp dport 323 {verdict}; }}; }}"
            )
        net.start()
        eventually(lambda: PREFIX in branch.router.prefixes())

        site = net.site.json("get site")["config"] | {"rpki_caches": [{"address": cache.address} for cache in caches]}
        net.site.perch("apply -f -", stdin=json.dumps({"site": site}))
        time.sleep(2)
        head.router.retract(PREFIX)
        delay = seconds_until(lambda: PREFIX not in branch.router.prefixes(), 60)
        print(f"the withdrawal took {delay:.1f} s; sessions lost: {len(net.events('bgp_down'))}")
        return delay


def test_routing_goes_on_while_the_caches_are_silent(world):
    assert delay_of_a_withdrawal(world, "drop") < 3


def test_control_caches_that_refuse_at_once(world):
    assert delay_of_a_withdrawal(world, "accept") < 3
