"""Each office has a server with one anycast address, a static route to it, and `urpf: strict`."""

import time
from contextlib import closing

import pytest
from scripted_site import Network
from scripted_switch import Switch, add_station, udp

pytestmark = pytest.mark.long

OFFICES = 70


def answers_that_arrive(world, forwarding):
    with closing(Network(world)) as net:
        net.site_config["forwarding"] = forwarding
        switch, acme = Switch(world, net.site, "switch"), net.add_customer("acme")
        servers = [add_station(switch, acme, 1 + number, urpf="strict") for number in range(OFFICES)]
        client = add_station(switch, acme, 99)
        acme.config["static_routes"] = [
            {"prefix": "10.50.0.0/24", "via": [each.ipv4], "circuit": each.circuit["name"]} for each in servers]
        net.start()
        time.sleep(2)
        for server in servers:
            server.send(server.gateway, udp("10.50.0.1", client.ipv4, 53, 5000, b""))
        time.sleep(2)
        assert net.site.json(f"trace acme 10.50.0.1 {client.ipv4} --circuit c{OFFICES}")["verdict"] == "forwarded"
        return len(client.got)


def test_the_gate_passes_what_the_sandbox_does(world):
    assert answers_that_arrive(world, "gate") == OFFICES


def test_control_by_the_host(world):
    assert answers_that_arrive(world, "host") == OFFICES
