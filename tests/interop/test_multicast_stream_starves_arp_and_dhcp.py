"""A host on a circuit sends a multicast stream to its neighbours, as for video or for imaging disks, and the switch
floods it. Perch routes no multicast, and may ignore all of it. But it must go on answering that LAN's ARP and relaying
its DHCP."""

import struct
import sys
import time
from contextlib import closing

import pytest
from backbone import Backbone
from hosts import Host
from frames import collect, tap, udp4
from routers import Bird
from world import eventually

pytestmark = pytest.mark.long

TRIES, MAC = 40, bytes.fromhex("02cc00000001")
STREAM = """
import socket, sys, time
out, rate, start = socket.socket(socket.AF_INET, socket.SOCK_DGRAM), 10_000, time.monotonic()
for sent in range(30 * rate):
    out.sendto(bytes(1316), (sys.argv[1], 5004))
    if sent % 4 == 0:
        time.sleep(max(0, start + sent / rate - time.monotonic()))
"""


def discover(number):
    message = struct.pack("!4BI20x16s192xI", 1, 1, 6, 0, number, MAC, 0x63825363) + bytes([53, 1, 1, 255])
    return b"\xff" * 6 + MAC + b"\x08\0" + udp4("0.0.0.0", "255.255.255.255", (68, 67), message.ljust(300, b"\0"))


def served_beside_a_stream_to(world, destination):
    with closing(Backbone(world, Bird, io_apart=True)) as backbone:
        acme = backbone.add_customer("acme")
        lan, server = Host(backbone, acme, 1), Host(backbone, acme, 2)
        lan.circuit["dhcp_relay"] = [server.address["ipv4"]]
        backbone.start()
        eventually(lambda: lan.reaches(server.address["ipv4"]))
        (lan.machine.folder / "stream.py").write_text(STREAM)
        with server.udp("ipv4", port=67) as dhcp, server.udp("ipv4", port=5004), tap(lan.machine, lan.device) as wire:
            lan.machine.start("stream", f"{sys.executable} stream.py {destination}")
            time.sleep(3)
            for number in range(TRIES):
                wire.send(discover(number))
                time.sleep(0.047)
            served = {"DHCP": len(collect(dhcp, 1)), "ARP": 0}
            for _ in range(TRIES):
                # It deletes the entry, but says that it has failed if the stream keeps making a new one.
                lan.run(f"ip neighbour flush dev {lan.device}", check=False)
                served["ARP"] += lan.reaches(server.address["ipv4"], "-W 0.5")
        print(served, lan.counters()["drops"], backbone.site.perch("status", check=False).splitlines()[0])
        return served


def test_arp_and_dhcp_work_beside_a_multicast_stream(world):
    assert served_beside_a_stream_to(world, "239.1.1.1") == {"DHCP": TRIES, "ARP": TRIES}


def test_control_the_same_stream_by_unicast(world):
    assert served_beside_a_stream_to(world, "10.1.2.2") == {"DHCP": TRIES, "ARP": TRIES}
