"""Two tenants in two sites name each other for a target. One ends the partnership while it recovers from a crash."""

import json
import signal
import time
from contextlib import closing

import pytest
from partitions import drain, send, udp_at
from hosts import Host
from test_tenants import TwoSites, share
from world import eventually

pytestmark = pytest.mark.alone

SHOP, MARKER = "10.3.0.1", "10.61.0.1"


def end_partnership(world, crashes, while_no_host_runs=False):
    with closing(TwoSites(world)) as net:
        florist, shop = net.add("fra", "florist", "10.3.0.0/16")
        bank, absent = net.add("ams", "bank", advertise_connected=True)
        site = net.sites["ams"]
        west, east = (Host(net, net.customers[-1], number) for number in (1, 2))
        share(bank, "florist")
        share(florist, "bank")
        shop.run(f"ip address add {SHOP} dev lo")
        east.run(f"ip address add {MARKER} dev lo")
        net.start()
        listener = udp_at(shop.machine, SHOP, 5000)

        def packets_at_the_florist():
            send(west.machine, west.address["ipv4"], (SHOP, 5000))
            return len(drain(listener))

        def remove_the_partner():
            share(bank)
            bank["static_routes"] = [{"prefix": f"{MARKER}/32", "via": [east.address["ipv4"]]}]
            site.perch("apply -f -", stdin=json.dumps({"customers": [bank]}))

        eventually(lambda: packets_at_the_florist() == 10 and site.customer("bank")["forwarding"] == "gate")
        if crashes:
            absent.signal(signal.SIGSTOP)  # so the replacement waits 75 s for its routes
            site.kill(*site.names("host"))
            if while_no_host_runs:
                remove_the_partner()
            for host in site.names("host"):
                site.start(host)
            eventually(lambda: site.customer("bank")["state"] == "recovering")
        if not while_no_host_runs:
            remove_the_partner()
        eventually(lambda: west.reaches(MARKER, "-W 1"))  # the same change added this route
        time.sleep(20)
        assert "10.3.0.0/16" not in site.perch("show fib bank")
        assert packets_at_the_florist() == 0


def test_a_former_partner_gets_no_packet_during_a_recovery(world):
    end_partnership(world, crashes=True)


def test_nor_does_one_that_was_removed_while_no_host_ran(world):
    end_partnership(world, crashes=True, while_no_host_runs=True)


def test_control_with_no_crash(world):
    end_partnership(world, crashes=False)
