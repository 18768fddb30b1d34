"""A site with scripted ASBRs, whose labelled frames are made and read by hand."""

import itertools
import socket
import struct
import time
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass
from typing import Any

from border_network import Network
from frames import tap
from scripted_switch import udp
from test_asbr_routes import Asbr
from world import Machine

MPLS = b"\x88\x47"
_marks = itertools.count()


def stack(labels: Sequence[int], ttl: int = 64) -> bytes:
    return b"".join(struct.pack("!I", label << 12 | (at == len(labels) - 1) << 8 | ttl)
                    for at, label in enumerate(labels))


@dataclass
class Sandbox:
    address: str
    mac: bytes
    label: int


class Port:
    """A machine's end of a circuit."""

    def __init__(self, machine: Machine, vni: int = 100) -> None:
        self.machine, self.device = machine, f"vx{vni}"
        self.mac = bytes.fromhex(machine.run(f"ip -br link show {self.device}").split()[2].replace(":", ""))
        self._socket = tap(machine, self.device)
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 21)
        self._socket.setblocking(False)

    def send(self, frame: bytes) -> None:
        self._socket.send(frame)

    def send_plain(self, to: Sandbox, packet: bytes) -> None:
        self.send(to.mac + self.mac + (b"\x08\0" if packet[0] >> 4 == 4 else b"\x86\xdd") + packet)

    def send_labelled(self, to: Sandbox, packet: bytes) -> None:
        self.send(to.mac + self.mac + MPLS + stack([to.label]) + packet)

    def send_tunnelled(self, source: str, to: Sandbox, packet: bytes) -> None:
        self.send_plain(to, udp(source, to.address, 50000, 6635, stack([to.label]) + packet))

    def take(self) -> list[bytes]:
        """The frames that have come to it."""
        frames = []
        with suppress(BlockingIOError):
            while frame := self._socket.recv(65536):
                frames.append(frame)
        return [frame for frame in frames if frame[:6] == self.mac]


def arrivals(send: Callable[[bytes], object], port: Port, wait_s: float = 0.3) -> list[bytes]:
    """Has `send` send a new payload three times, and returns the frames at the port that carry it."""
    mark = b"mark%04d" % next(_marks)
    port.take()
    for _ in range(3):
        send(mark)
    time.sleep(wait_s)
    return [frame for frame in port.take() if mark in frame]


class Core(Network):
    def add_asbr(self, address: str, **config: Any) -> Any:
        asbr: Any = Asbr(self, address, **config)
        asbr.port = Port(asbr.sessions[0].machine)
        return asbr

    def add(self, name: str, *prefixes: str, **config: Any) -> Any:
        link = super().add(name, *prefixes, **config)
        link.port = Port(link.router.machine, link.vni)
        return link

    def apply(self, *names: str) -> None:
        super().apply(*names)
        for customer in self.customers:
            identity = self.sites[customer.home].customer(customer.name)["config"]["identity"]
            customer.links[0].sandbox = Sandbox(customer.address, bytes.fromhex(identity["mac"].replace(":", "")),
                                                identity["label"])


def from_asbr(asbr: Any, link: Any, source: str, destination: str, **header: int) -> Callable[[bytes], None]:
    return lambda mark: asbr.port.send_labelled(link.sandbox, udp(source, destination, 9, 9, mark, **header))


def from_office(link: Any, source: str, destination: str, **header: int) -> Callable[[bytes], None]:
    return lambda mark: link.port.send_plain(link.sandbox, udp(source, destination, 9, 9, mark, **header))
