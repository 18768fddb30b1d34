"""A customer recovers within seconds. At 30 s its router sends a table, and at 100 s one more route.

The budget is in force for 80 s after a fault. The control has no fault."""

import time
from contextlib import closing

import pytest
from border_network import Network, vpn
from recoveries import announce_many, own_hosts, restart, sleep_until

pytestmark = pytest.mark.long

PE, LATE, ROUTES = "100.64.0.5", "10.99.0.0/16", 60_000


def routes_missing_at_125_s(world, hosts_crash):
    with closing(Network(world, hosts=4)) as net:
        reflector = net.add_pe(PE)
        net.borders["ams"]["peers"] = [{"address": PE, "vpns": "all", "border": "a"}]
        net.site_config["recovery_updates_per_s"] = 500
        acme = net.add("acme", "10.1.0.0/16", vpn=vpn(1))
        net.apply()
        net.wait_until_healthy()
        if hosts_crash:
            restart(net.site, own_hosts(net.site, "acme"))
        began = time.monotonic()
        sleep_until(began + 30)
        net.wait_until_healthy()
        announce_many(acme, ROUTES)
        sleep_until(began + 100)
        acme.announce(LATE)
        sleep_until(began + 125)
        print(f"has the late route: {LATE in reflector.prefixes()}; problems: {net.problems()}")
        return ROUTES + 2 - len(reflector.prefixes())


def test_routes_leave_at_full_speed_after_80_s(world):
    assert routes_missing_at_125_s(world, hosts_crash=True) == 0


def test_control_they_do_without_a_fault(world):
    assert routes_missing_at_125_s(world, hosts_crash=False) == 0
