"""A change of the MTU resets nothing, so the BMP collector keeps a sandbox's routes."""

import time

import pytest
from bmp_collector import Collector
from borders import BehindBorders
from routers import Route
from world import eventually


@pytest.mark.parametrize("mtu", [7000, 9000], ids=["lowered", "control_raised"])
def test_the_collector_keeps_its_routes_when_the_core_mtu_changes(world, mtu):
    network = BehindBorders(world)
    network.core_config["mtu"] = 8000
    collector = Collector(network)
    acme = network.add_customer("acme")
    acme.add_router(65001, [Route("10.1.0.0/24")])
    network.start()
    eventually(lambda: collector.routes(acme) == 1)

    network.core_config["mtu"] = mtu
    network.apply()
    empty_s = 0
    for _ in range(120):
        empty_s += 0.1 * (collector.routes(acme) == 0)
        time.sleep(0.1)
    network.assert_no_reset()
    assert empty_s == 0, f"the collector had none of acme's routes for {empty_s:.1f} s"
