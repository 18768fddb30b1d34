"""Every customer may have 1,000 routes. One has two public prefixes, and announces only subnets that it may export."""

from contextlib import closing

import pytest
from backbone import Backbone
from routers import Bird, Route
from test_internet_access import DEFAULTS, TARGETS, attach
from test_internet_isolation import serve
from world import eventually

pytestmark = pytest.mark.long


@pytest.mark.parametrize("subnets", [256, 100], ids=["all", "control"])
def test_what_a_customer_may_export_costs_the_gateway_no_session(world, subnets):
    with closing(Backbone(world, Bird, hosts=4, hold_s=30)) as net:
        net.site_config = {"reflectors": [], "borders": {"internet_targets": TARGETS}}
        limits = {"routes": 1000}
        upstream = attach(net, "north", 3356, DEFAULTS, [], internet="gateway", limits=limits)
        noisy = attach(net, "noisy", 65001, [], [], internet="default", limits=limits,
                       public_prefixes=["2001:db8:1::/48", "2001:db8:2::/48"])
        net.apply()
        serve(upstream, noisy)
        eventually(lambda: net.site.customer("north")["established"] == 3)
        noisy.router.announce(*(Route(f"2001:db8:{block}:{number << 8:x}::/56")
                                for block in (1, 2) for number in range(subnets)))

        def total(key):
            return sum(peer[key] for peer in net.site.peers("north").values())

        eventually(lambda: total("resets") > 0 or total("received") >= 4 * subnets)  # once from each border
        assert total("resets") == 0, "the gateway has closed a session"
