"""A customer's standby is drained during a recovery. It is then called protected, and its gate crashes."""

import time
from contextlib import closing

import pytest
from border_network import Network
from recoveries import Stream, add_router, restart, wait_until_protected
from world import eventually

pytestmark = pytest.mark.long

A_FAILOVER = 25  # packets in half a second


def packets_lost(world, drains_the_standby):
    with closing(Network(world, io_nodes=3)) as net:
        site, lan = net.site, net.add("acme", "10.2.0.0/16")
        office = add_router(net, lan, "10.1.0.0/16")
        net.apply()
        net.wait_until_healthy()
        with Stream(lan.router.machine, "10.2.0.1", office.router.machine, "10.1.0.1") as stream:
            time.sleep(2)
            office.router.is_away = True  # it forwards, and is slow to call again
            restart(site, site.names("host"))
            eventually(lambda: site.customer("acme")["state"] == "recovering")
            wait_until_protected(site)
            if drains_the_standby:
                print(site.perch(f"drain {site.customer('acme')['standby']} --timeout 20", check=False))
            time.sleep(3)
            if (row := site.customer("acme"))["protected"]:
                print("seen: it is protected, and its gate is killed")
                site.kill(row["gate"])
            time.sleep(15)
            office.router.is_away = False
            eventually(lambda: site.customer("acme")["state"] == "serving")
        return len(stream.lost)


def test_a_protected_customer_keeps_its_last_routes_through_a_failover(world):
    assert packets_lost(world, drains_the_standby=True) <= A_FAILOVER


def test_control_it_does_with_the_standby_that_it_had(world):
    assert packets_lost(world, drains_the_standby=False) <= A_FAILOVER
