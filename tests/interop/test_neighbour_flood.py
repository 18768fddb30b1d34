"""A program on a BIRD router's own machine floods the sandbox's BGP and BFD ports."""

import socket
import struct
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

from backbone import Backbone
from routers import Bird
from world import World, eventually

NEW_BFD_SESSION = struct.pack("!BBBBIIIII", 0x20, 0x40, 3, 24, 7, 0, 1_000_000, 1_000_000, 0)
DETECTION_S = 3


def syn(source, destination):
    fields = struct.pack("!HHIIBBH", 7, 179, 1, 0, 0x50, 0x02, 65535)
    covered = socket.inet_aton(source) + socket.inet_aton(destination) + struct.pack("!HH", 6, 20) + fields
    return fields + struct.pack("!HH", -int.from_bytes(covered, "big") % 0xFFFF, 0)


def flood(machine, peer, stop):
    sent = 0
    sandbox = peer["local_address"]
    segment = syn(peer["peer"], sandbox)
    with (machine.socket(socket.AF_INET, socket.SOCK_DGRAM) as udp,
          machine.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_TCP) as tcp):
        udp.setsockopt(socket.IPPROTO_IP, socket.IP_TTL, 255)
        while not stop.wait(0.01):
            for _ in range(25):
                udp.sendto(NEW_BFD_SESSION, (sandbox, 3784))
                tcp.sendto(segment, (sandbox, 0))
                sent += 2
    return sent


def test_sessions_outlast_a_flood_from_their_neighbours_address(tmp_path):
    with closing(World(tmp_path)) as world, closing(Backbone(world, Bird)) as backbone, ThreadPoolExecutor() as pool:
        acme = backbone.add_customer("acme", limits={"control_pps": 200})
        link = acme.add_router(65001, bfd={"multiplier": 8}, session={"bfd": True})
        backbone.start()
        eventually(lambda: link.router.bfd_is_up() and acme.peer(link)["bfd"]["state"] == "up")
        stop = threading.Event()
        sent = pool.submit(flood, link.router.machine, acme.peer(link), stop)
        try:
            for seat in ("gate", "owner", "gate"):
                backbone.site.move("acme", seat)
                time.sleep(DETECTION_S)  # for BFD to fail, if it is going to
        finally:
            stop.set()
        assert sent.result() > 5000
        assert acme.peer(link)["resets"] == 0
        assert acme.peer(link)["bfd"]["state"] == "up"
