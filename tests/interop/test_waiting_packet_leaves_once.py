"""Packets wait for ARP while the gate moves, and are delivered. Then the owner fails, and the new gate after it."""

import socket
import time
from contextlib import closing

import pytest
from border_network import Network, Sink
from recoveries import add_router

pytestmark = pytest.mark.long

PACKETS = 10


def deliveries(world, moves):
    with closing(Network(world)) as net:
        office = net.add("acme")
        lan = add_router(net, office)
        office.config["circuits"][-1]["addresses"].append("10.8.0.1/24")
        for link in office, lan:
            link.router.machine.run(f"ip route replace default via {link.ours['ipv4']}")
        net.apply()
        net.wait_until_healthy()
        site, sink = net.site, Sink(lan.router.machine)
        sender, placed = office.router.machine.socket(socket.AF_INET, socket.SOCK_DGRAM), site.customer("acme")
        for _ in range(PACKETS):
            sender.sendto(b"payload", ("10.8.0.9", 9000))
        if moves:
            site.perch(f"move acme --to {placed['standby']}")
        lan.router.machine.run("ip address add 10.8.0.9/32 dev lo")
        before, until = 0, time.monotonic() + 3
        while before < PACKETS and time.monotonic() < until:
            time.sleep(0.02)
            before += sink.take()
        placed = site.customer("acme")
        site.kill(*site.names("controller"))
        site.kill(placed["owner"])
        time.sleep(0.3)
        site.kill(placed["gate"])
        time.sleep(2)
        return before, sink.take()


def test_delivered_packets_are_not_delivered_again(world):
    assert deliveries(world, moves=True) == (PACKETS, 0)


def test_control_the_same_faults_with_no_move(world):
    assert deliveries(world, moves=False) == (PACKETS, 0)
