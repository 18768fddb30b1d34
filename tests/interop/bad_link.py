"""A link that loses, repeats and reorders frames. It is made of packet sockets, as not every kernel has netem."""

import random
import select
import socket
import struct
import threading
from collections import Counter

ALL_PROTOCOLS = 3
LONGEST_DELAY_S = 0.02


class Direction:
    def __init__(self, out, seed):
        self.chance = 0
        self.faults = Counter()
        self.quarters = []  # of the sequence space, as TCP's data has gone through them
        self._out, self._draw, self._held = out, random.Random(seed), []

    def carry(self, frame):
        self._watch(frame)
        fault = self._draw.choices(("lost", "repeated", "reordered", None), (*[self.chance] * 3, 1 - 3 * self.chance))[0]
        self.faults[fault] += 1
        if fault == "reordered":
            self._held.append(frame)
        elif fault != "lost":
            self._held[:0] = [frame] * (2 if fault == "repeated" else 1)
            self.flush()

    def flush(self):
        while self._held:
            self._out.send(self._held.pop(0))

    def _watch(self, frame):
        if len(frame) > 200 and (frame[12:14], frame[23]) == (b"\x08\0", socket.IPPROTO_TCP):
            quarter = struct.unpack_from("!I", frame, 38)[0] >> 30
            self.quarters += [quarter] * (quarter not in self.quarters)


class BadLink:
    """Comes between a router and its VXLAN device. It does no harm until `impair`."""

    def __init__(self, link):
        machine, device = link.router.machine, f"vx{link.vni}"
        machine.run(f"""ip link add router type veth peer wire
            ethtool -K router tx off
            ethtool -K {device} gro off
            ip address flush dev {device}
            ip address add {link.theirs['ipv4']}/24 dev router
            ip link set {device} arp off; ip link set wire arp off up; ip link set router up""")
        circuit, wire = (machine.socket(socket.AF_PACKET, socket.SOCK_RAW) for _ in range(2))
        circuit.bind((device, ALL_PROTOCOLS))
        wire.bind(("wire", ALL_PROTOCOLS))
        self.to_linux, self.to_perch = Direction(wire, 1), Direction(circuit, 2)
        self._directions = {circuit: self.to_linux, wire: self.to_perch}
        self._closed = False
        self._thread = threading.Thread(target=self._run)
        self._thread.start()

    def impair(self, chance):
        self.to_linux.chance = self.to_perch.chance = chance

    def _run(self):
        while not self._closed:
            ready = select.select(self._directions, [], [], LONGEST_DELAY_S)[0]
            for source in ready:
                self._directions[source].carry(source.recv(2000))
            for direction in () if ready else self._directions.values():
                direction.flush()

    def close(self):
        self._closed = True
        self._thread.join()
        for source in self._directions:
            source.close()
