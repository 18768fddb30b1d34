"""The path from a border's gate to the core narrows, while that of its standby stays wide."""

import time
from contextlib import closing

import pytest
from borders import GATEWAYS, BehindBorders
from tables import random_table
from test_paths import firewall, problems
from world import eventually

pytestmark = pytest.mark.long


@pytest.mark.parametrize("mtu", [1500, 9500], ids=["narrow", "control"])
def test_a_borders_session_outlasts_a_large_update_once_its_path_is_known_to_be_narrow(world, mtu):
    with closing(BehindBorders(world, addresses=GATEWAYS, io_apart=True)) as net:
        site, reflector = net.site, net.reflectors[0]
        link = net.add_customer("acme").add_router(65001)
        net.start()
        net.wait_until_well()
        gate = site.json("get customers")["borders"][0]["gate"]
        connections = reflector.connections()
        # A link on the way to the core switch drops long frames, and tells nobody.
        site.machines[gate].run("ethtool -K uplink tx off gso off")
        firewall(reflector.machine, "input", f"ip saddr {site.addresses[gate]} meta length > {mtu} drop")
        if mtu == 1500:
            eventually(lambda: gate in "".join(problems(site, "path_mtu")), 60)
        net.assert_no_reset()

        link.router.announce(*random_table(1, 3000))
        time.sleep(2 * net.hold_s)
        print(site.perch("events"), site.perch("status", check=False))
        assert reflector.connections() == connections, "a reflector lost its session with a border"
