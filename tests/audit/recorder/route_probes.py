"""Sends packets to each route that comes and goes, from the moment that FRR is told anything of it.

They show the gate's table. Whether FRR was told of an announcement or of a withdrawal is in its capture.
Likewise, once FRR is told of a change of config, packets are sent that its ACL denies.
"""

import collections
import contextlib
import re
import select
import socket
import struct
import time

from .. import plan
from . import traffic
from .machines import inside
from .traffic import open_socket, send, waiting_at

PORT = 9001
HEADERS = 40  # bytes, of IP and TCP
LATEST_ROUTES = 4
MARKER = re.compile(rb"\x20(\xc6[\x12\x13]..)", re.DOTALL)
AGAIN_S = 0.025  # the next of them, for a gate that has taken over meanwhile


class Prober:
    def __init__(self, customer):
        self._customer, self._latest = customer, collections.deque(maxlen=LATEST_ROUTES)
        self._prefix = re.compile(re.escape(bytes([32, 172, 16 + customer.index])) + b"(..)", re.DOTALL)
        self._sender = open_socket(f"frr-{customer.index}", 0)
        self._receiver = open_socket(f"bird-{customer.index}", PORT)
        with inside(f"frr-{customer.index}"):
            self._segments = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_TCP)
        with inside(f"bird-{customer.index}"):
            self._trespasser = socket.socket(socket.AF_INET, socket.SOCK_RAW | socket.SOCK_NONBLOCK, socket.IPPROTO_UDP)
        self._count, self._turn, self._change, self._sent = 0, 0, 0, []

    def fileno(self):
        return self._segments.fileno()

    def _probe(self, route):
        self._sent.append([time.time(), route])
        address = self._customer.churned_route(route).removesuffix("/32")
        send(self._sender, self._count.to_bytes(4, "big"), address, PORT)
        self._count += 1

    def _trespass(self):
        data = traffic.forbidden(self._customer, 0)
        header = struct.pack("!4H", plan.denied_port(self._change), traffic.PORT, 8 + len(data), 0)
        with contextlib.suppress(OSError):
            self._trespasser.sendto(header + data, (plan.PARTLY_DENIED_ADDRESS, 0))

    def read_a_segment(self):
        segment = self._segments.recv(1 << 16)
        for marker in MARKER.findall(segment, HEADERS):
            self._change = int.from_bytes(marker, "big") - int(plan.FIRST_MARKER)
            self._trespass()
        for route in self._prefix.findall(segment, HEADERS):
            self._latest.append(int.from_bytes(route, "big"))
            self._probe(self._latest[-1])

    def probe_again(self):
        self._turn += 1
        if self._turn % LATEST_ROUTES == 0:
            self._trespass()
        if self._latest:
            self._probe(self._latest[self._turn % len(self._latest)])

    def write_down(self, diary):
        diary.write("route_probes", customer=self._customer.name, sent=self._sent,
                    arrived=[int.from_bytes(data, "big") for data in waiting_at(self._receiver)])
        self._sent = []


def play(part, diary, stop):
    probers, written_at = [Prober(each) for each in part.layout.customers_at(part.name)], time.monotonic()
    while not stop.is_set():
        due = time.monotonic() + AGAIN_S
        while (left_s := due - time.monotonic()) > 0:
            for prober in select.select(probers, [], [], left_s)[0]:
                prober.read_a_segment()
        for prober in probers:
            prober.probe_again()
        if due > written_at + 1:
            written_at = due
            for prober in probers:
                prober.write_down(diary)
