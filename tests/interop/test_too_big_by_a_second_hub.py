"""One tenant, no partners. A server's packets enter the VPN at its second data centre, which does not announce the
server's prefix. The branch's circuit has an MTU of 1400, so the server must be told that 1500 bytes are too big."""

import time
from contextlib import closing

import backbone
import pytest
from scripted_site import Network
from scripted_switch import ICMP, ICMP6, Switch, add_station, udp
from world import eventually

pytestmark = pytest.mark.long

SERVERS = ("10.50.0.1", "fd50::1")
VPNS = {
    "hub_and_spoke": ({"import_targets": ["64500:11"], "export_targets": ["64500:10"]},
                      {"import_targets": ["64500:10"], "export_targets": ["64500:11"]}),
    "mesh_with_a_management_target": ({"import_targets": ["64500:10"], "export_targets": ["64500:10"]},
                                      {"import_targets": ["64500:10", "64500:99"], "export_targets": ["64500:10"]}),
}


def too_big_messages(world, monkeypatch, kind, second_announces_the_server):
    monkeypatch.setattr(backbone, "sharing_targets", lambda config: config)
    with closing(Network(world)) as net:
        switch = Switch(world, net.site, "switch")

        def add(name, number, vpn, has_server=False, **circuit):
            customer = net.add_customer(name, tenant="acme", advertise_connected=True, vpn=vpn)
            station = add_station(switch, customer, number, **circuit)
            if has_server:
                customer.config["static_routes"] = [{"prefix": "10.50.0.0/16", "via": [station.ipv4]},
                                                    {"prefix": "fd50::/32", "via": [station.ipv6]}]
            return station

        centres, branches = VPNS[kind]
        first, second = add("first", 1, centres, True), add("second", 2, centres, second_announces_the_server)
        branch = add("branch", 3, branches, mtu=1400)
        net.start()

        def send(size):
            for station in first, second, branch:
                station.got.clear()
            for port in range(5000, 5010):
                for source, destination in zip(SERVERS, (branch.ipv4, branch.ipv6)):
                    second.send(second.gateway, udp(source, destination, port, 9, bytes(size)))
            time.sleep(1)
            return len(branch.got)

        eventually(lambda: send(100) == 20)
        assert send(1450) == 0
        return sum((packet.protocol, packet.payload[:2]) in ((ICMP, b"\3\4"), (ICMP6, b"\2\0"))
                   for packet in first.got + second.got)


@pytest.mark.parametrize("kind", VPNS)
def test_the_server_is_told_that_its_packets_are_too_big(world, monkeypatch, kind):
    assert too_big_messages(world, monkeypatch, kind, second_announces_the_server=False) == 20


def test_control_when_both_centres_announce_the_server(world, monkeypatch):
    assert too_big_messages(world, monkeypatch, "hub_and_spoke", second_announces_the_server=True) == 20
