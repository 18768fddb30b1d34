"""From the Internet, a customer is reached only at its public prefixes. Its private LAN has a DHCP relay."""

import time
from contextlib import closing
from ipaddress import ip_address

from backbone import Backbone
from scripted_switch import ICMP, Switch, add_station, ip, udp
from routers import Bird
from world import eventually

TARGETS = {"table": "64500:901", "defaults": "64500:902", "customers": "64500:903"}
PUBLIC = "203.0.113.1"


def offer(relay):
    """A DHCPOFFER with the broadcast flag, which names 198.51.100.66 as the DNS server."""
    fixed = bytes(
        [2, 1, 6, 0
         ]) + bytes(6) + b"\x80\0" + bytes(4) + ip_address("10.1.1.77").packed + bytes(4) + ip_address(relay).packed
    return fixed.ljust(236, b"\0") + bytes([99, 130, 83, 99, 53, 1, 2, 6, 4, 198, 51, 100, 66, 255])


def send_from_the_internet(world, destination):
    """Returns what the host on the private LAN gets."""
    with closing(Backbone(world, Bird, hosts=4)) as net:
        net.site_config = {"reflectors": [], "borders": {"internet_targets": TARGETS}}
        switch = Switch(world, net.site, "switch")
        gateway = net.add_customer("north", vpn={}, internet="gateway")
        upstream = add_station(switch, gateway, 9)
        gateway.config["static_routes"] = [{"prefix": "0.0.0.0/0", "via": [upstream.ipv4]}]
        acme = net.add_customer("acme", vpn={}, internet="default", public_prefixes=["203.0.113.0/25"],
                                advertise_connected=True)
        private_host, server = add_station(switch, acme, 1), add_station(switch, acme, 2)
        private_host.circuit["dhcp_relay"] = [server.ipv4]
        add_station(switch, acme, 3, addresses=[f"{PUBLIC}/25"])
        net.apply()

        def answers_a_ping():
            upstream.send(upstream.gateway, ip("198.51.100.66", PUBLIC, ICMP, b"\x08" + bytes(7)))
            return any(each.source == PUBLIC for each in upstream.got)

        eventually(answers_a_ping)
        for _ in range(5):
            upstream.send(upstream.gateway, udp(server.ipv4, destination, 67, 67, offer("10.1.1.1")))
            time.sleep(0.3)
        return [(each.source, each.destination, each.ports, each.payload[-7:].hex()) for each in private_host.got
                if each.ports[1] == 68]


def test_a_dhcp_reply_to_a_public_address_does_not_reach_the_private_lan(world):
    assert send_from_the_internet(world, PUBLIC) == []


def test_control_a_dhcp_reply_to_the_private_address_does_not_reach_it(world):
    assert send_from_the_internet(world, "10.1.1.1") == []
