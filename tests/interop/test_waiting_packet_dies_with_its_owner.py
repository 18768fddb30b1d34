"""Packets wait for a host that is slow to answer ARP, and meanwhile their owner moves or crashes."""

import socket
import time
from contextlib import closing

import pytest
from border_network import Network, Sink
from recoveries import add_router

pytestmark = pytest.mark.long

PACKETS = 10


def deliveries(world, crashes):
    with closing(Network(world)) as net:
        office = net.add("acme")
        lan = add_router(net, office)
        office.config["circuits"][-1]["addresses"].append("10.8.0.1/24")
        net.apply()
        net.wait_until_healthy()
        site, sink = net.site, Sink(lan.router.machine)
        sender, placed = office.router.machine.socket(socket.AF_INET, socket.SOCK_DGRAM), site.customer("acme")
        office.router.machine.run(f"ping -c 3 -i 0.05 {lan.theirs['ipv4']}")
        for _ in range(PACKETS):
            sender.sendto(b"payload", ("10.8.0.9", 9000))
        time.sleep(0.2)
        if crashes:
            site.kill(placed["owner"])
        else:
            site.perch(f"move acme --to {placed['shadow']}")
        lan.router.machine.run("ip address add 10.8.0.9/32 dev lo")
        time.sleep(4)  # no packet waits so long
        return sink.take()


@pytest.mark.known_bug("B39b", "waiting packets were lost")
def test_they_outlive_their_owner(world):
    delivered = deliveries(world, crashes=True)
    assert delivered >= PACKETS, "waiting packets were lost"
    assert delivered == PACKETS


def test_control_they_outlive_a_move(world):
    assert deliveries(world, crashes=False) == PACKETS
