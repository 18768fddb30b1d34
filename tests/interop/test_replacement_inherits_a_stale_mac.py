"""Servers' addresses pass to other machines while the hosts reboot, so nobody hears their gratuitous ARP."""

import socket
import time
from contextlib import closing

import pytest
from recording_switch import BROADCAST, Switch, settled_seats, spread_backbone, two_offices
from routers import Bird
from world import eventually

pytestmark = pytest.mark.long

SERVERS = [f"10.2.0.{number}" for number in range(2, 22)]


def dark_s(world, are_hosts_back):
    network = spread_backbone(world, Bird)
    site = network.site
    with closing(Switch(world, site.io_addresses, interval_s=0.01)) as switch:
        def fail_over():
            for server in map(socket.inet_aton, SERVERS):
                switch.macs[server] = b"\x02\x78" + server
                switch.arp(3001, BROADCAST, 1, server, bytes(6), server)

        two_offices(network, switch)
        flow = switch.flow(3000, "10.1.1.2", *SERVERS)
        network.start()
        eventually(flow.flows)
        settled_seats(site)
        site.kill(*site.names("host"))
        time.sleep(2)
        if not are_hosts_back:
            fail_over()
        time.sleep(3)
        for host in site.names("host"):
            site.start(host)
        eventually(lambda: site.customer("acme")["state"] == "serving")
        served = time.monotonic()
        if are_hosts_back:
            fail_over()
        time.sleep(20)
        lost = [flow.sent[number] - served for number in flow.lost(served, served + 17)]
        print(f"seen: lost {len(lost)} packets, until {max(lost, default=0):.1f} s after it was serving")
        return max(lost, default=0)


def test_the_servers_are_reached_once_the_customer_is_served(world):
    assert dark_s(world, are_hosts_back=False) < 3


def test_control_the_replacement_hears_of_it(world):
    assert dark_s(world, are_hosts_back=True) < 3
