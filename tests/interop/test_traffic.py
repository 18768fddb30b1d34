"""Traffic between Linux hosts does not notice that the sandbox, or its gate, moves."""

import hashlib
import os
import socket
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest
from backbone import Backbone
from hosts import FAMILIES, SOCKET_FAMILY, Capture, Host, Ping
from routers import Bird
from world import eventually

MOVES = 100
GATE_MOVES = 20


def transfer(sender, receiver, family, done):
    """Sends noise until `done`, at no more than 1 MB/s to keep the captures small. Returns how many bytes."""
    listener, outgoing = (host.machine.socket(SOCKET_FAMILY[family], socket.SOCK_STREAM) for host in (receiver, sender))
    with listener, outgoing, ThreadPoolExecutor() as pool:
        listener.bind((receiver.address[family], 5001))
        listener.listen()
        outgoing.settimeout(30)
        outgoing.connect((receiver.address[family], 5001))
        incoming = listener.accept()[0]
        incoming.settimeout(30)
        received = pool.submit(hashlib.file_digest, incoming.makefile("rb"), "sha256")
        sent, size = hashlib.sha256(), 0
        while not done.wait(0.02):
            outgoing.sendall(noise := os.urandom(20_000))
            sent.update(noise)
            size += len(noise)
        outgoing.shutdown(socket.SHUT_WR)
        assert received.result().digest() == sent.digest()
    return size


def trace(west, east, done):
    runs = 0
    while not done.wait(0.05):
        family = FAMILIES[runs % 2]
        assert west.traceroute(east.address[family]) == [west.ours[family], east.address[family]]
        runs += 1
    return runs


def test_a_hundred_moves_lose_no_ping_and_leak_nothing(world):
    with closing(Backbone(world, Bird)) as backbone:
        acme, twin = backbone.add_customer("acme", vpn={}), backbone.add_customer("twin", vpn={})
        west, east, twin_west, twin_east = (Host(backbone, owner, number) for owner in (acme, twin) for number in (1, 2))
        east.run("sysctl net.ipv4.icmp_ratelimit=0 net.ipv6.icmp.ratelimit=0")
        captures = [Capture(world, host.machine) for host in (west, east, twin_west, twin_east)]
        backbone.start()
        assert all(twin_west.reaches(address) for address in east.address.values())

        pings = [Ping(west.machine, address) for address in east.address.values()]
        done = threading.Event()
        with ThreadPoolExecutor() as pool:
            transfers = [pool.submit(transfer, west, east, "ipv4", done), pool.submit(transfer, east, west, "ipv6", done)]
            traces = pool.submit(trace, west, east, done)
            try:
                for _ in range(MOVES):
                    backbone.site.move("acme")
            finally:
                done.set()
        figures = {"pings": sum(ping.stop() for ping in pings), "traceroutes": traces.result(),
                   "bytes": sum(transfer.result() for transfer in transfers)}
        print(figures)
        assert figures["traceroutes"] >= 2 and figures["bytes"] > 1_000_000

        for capture in captures:
            capture.stop()
        for capture in captures[:2]:
            capture.assert_sound("arp", "icmpv6.type == 136", "icmp.checksum.status == 1", "tcp.checksum.status == 1")
        for capture, host in zip(captures[2:], (twin_west, twin_east)):
            own_pings = "icmp || icmpv6.type <= 129"
            assert capture.count(own_pings, "tcp", "count(udp) > 1", f"vxlan.vni != {host.vni}") == [4, 0, 0, 0]


def learned_gates(host):
    entries = [line.split() for line in host.run(f"bridge fdb show dev {host.device}").splitlines()]
    return [entry[2] for entry in entries if not entry[0].startswith(("00:00:00:00:00:00", "0e:50"))]  # flooding, and probes


@pytest.mark.parametrize("learning", [True, False], ids=["learns", "always_floods"])
def test_a_switch_follows_the_gate_without_loss_or_duplicates(world, learning):
    with closing(Backbone(world, Bird)) as backbone:
        site, acme = backbone.site, backbone.add_customer("acme")
        west, east = Host(backbone, acme, 1), Host(backbone, acme, 2)
        if not learning:
            west.run(f"ip link set {west.device} type vxlan nolearning")
        backbone.start()
        pings = [Ping(west.machine, address) for address in east.address.values()]
        for _ in range(GATE_MOVES):
            site.move("acme", "gate")
            gate = site.addresses[site.customer("acme")["gate"]]
            eventually(lambda: learned_gates(east) == [gate] and learned_gates(west) == [gate] * learning, within_s=5)
            # A fresh ARP request and neighbour solicitation, which every I/O node hears. (`flush` loses packets itself.)
            for gateway in east.ours.values():
                east.run(f"ip neighbour delete {gateway} dev {east.device}")
        for ping in pings:
            ping.stop()
        backbone.assert_no_reset()
