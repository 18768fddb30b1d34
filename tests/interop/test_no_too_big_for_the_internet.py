"""A customer with Internet access also has a default route of its own. Its circuit has an MTU of 1400."""

import time
from contextlib import closing

import pytest
from partitions import TARGETS
from scripted_site import Network
from scripted_switch import ICMP, ICMP6, Switch, add_station, udp
from world import eventually

pytestmark = pytest.mark.long

PUBLIC = ["203.0.113.0/24", "2001:db8:1::/48"]
FLOWS = [("198.51.100.8", "203.0.113.1"), ("2001:db8:ffff::8", "2001:db8:1::1")]


def routes(station, ipv4, ipv6):
    return [{"prefix": ipv4, "via": [station.ipv4]}, {"prefix": ipv6, "via": [station.ipv6]}]


def too_big_messages(world, has_own_default):
    with closing(Network(world)) as net:
        net.borders["internet_targets"] = TARGETS
        switch = Switch(world, net.site, "switch")
        north = net.add_customer("north", vpn={}, internet="gateway")
        acme = net.add_customer("acme", vpn={}, internet="default", public_prefixes=PUBLIC)
        upstream = add_station(switch, north, 1)
        servers, firewall = add_station(switch, acme, 2, mtu=1400), add_station(switch, acme, 3)
        north.config["static_routes"] = routes(upstream, "0.0.0.0/0", "::/0")
        acme.config["static_routes"] = routes(servers, *PUBLIC)
        if has_own_default:
            acme.config["static_routes"] += routes(firewall, "0.0.0.0/0", "::/0")
        net.start()

        def send(size):
            for station in upstream, servers, firewall:
                station.got.clear()
            for port in range(5000, 5010):
                for source, destination in FLOWS:
                    upstream.send(upstream.gateway, udp(source, destination, port, 9, bytes(size)))
            time.sleep(1)
            return len(servers.got)

        eventually(lambda: send(100) == 20)
        assert send(1450) == 0
        return sum((packet.protocol, packet.payload[:2]) in ((ICMP, b"\3\4"), (ICMP6, b"\2\0"))
                   for packet in upstream.got + firewall.got)


def test_the_internet_is_told_that_its_packets_are_too_big(world):
    assert too_big_messages(world, has_own_default=True) == 20


def test_control_with_no_default_route_of_its_own(world):
    assert too_big_messages(world, has_own_default=False) == 20
