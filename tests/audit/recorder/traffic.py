"""Numbered packets between Linux hosts, in a process of their own. The far PE's MPLS in UDP (RFC 7510) is made here."""

import hashlib
import select
import socket
import struct
import time

from .. import plan
from .machines import inside

PORT, MPLS_PORT = 9000, 6635
INTERVAL_S = 0.01  # for each flow; a customer's four flows take turns
NUMBER = struct.Struct("!BBI")
FAR = plan.PLACES.index("far")


def payload(customer, flow, number):
    head = NUMBER.pack(customer, flow, number)
    return head + hashlib.shake_128(head).digest(number * 37 % 1200)


def ip_packet(source, destination, data):
    udp = struct.pack("!HHHH", PORT, PORT, 8 + len(data), 0) + data
    header = struct.pack("!BBHIBBH4s4s", 0x45, 0, 20 + len(udp), 0, 64, socket.IPPROTO_UDP, 0, socket.inet_aton(source),
                         socket.inet_aton(destination))
    checksum = -sum(struct.unpack("!10H", header)) % 0xFFFF
    return header[:10] + struct.pack("!H", checksum) + header[12:] + udp


def open_socket(machine, port):
    with inside(machine):
        opened = socket.socket(socket.AF_INET6, socket.SOCK_DGRAM)
    opened.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
    opened.bind(("::", port))
    opened.setblocking(False)
    return opened


class Traffic:
    def __init__(self, file, identities):
        self._file, self._identities = file, identities
        self._far = open_socket("far", MPLS_PORT)
        self._hosts = {(each.index, place): open_socket(f"{place}-{each.index}", PORT)
                       for each in plan.CUSTOMERS for place in ("bird", "frr")}
        self._places = {host: (index, plan.PLACES.index(place)) for (index, place), host in self._hosts.items()}

    def send(self, customer, flow, number):
        source, _, destination = plan.FLOWS[flow]
        data = payload(customer.index, flow, number)
        now = time.time()
        try:
            if source == "far":
                identity = self._identities[customer.name]
                label = struct.pack("!I", identity["label"] << 12 | 0x1FF)
                self._far.sendto(label + ip_packet("10.3.0.1", destination, data),
                                 (f"::ffff:{identity['address']}", MPLS_PORT))
            else:
                self._hosts[customer.index, source].sendto(
                    data, (destination if ":" in destination else f"::ffff:{destination}", PORT))
        except BlockingIOError:  # its buffer is full of packets that wait for ARP: they are lost as well
            pass
        self._file.write(plan.PACKET.pack(plan.SENT, now, customer.index, 0, customer.index, flow, number))

    def receive(self, wait_s):
        for ready in select.select([self._far, *self._places], [], [], max(wait_s, 0))[0]:
            try:
                while True:
                    self._note(ready, ready.recv(2000))
            except BlockingIOError:
                pass

    def _note(self, receiver, data):
        if receiver is self._far:
            if data[4 + 9] == socket.IPPROTO_ICMP:  # a sandbox that has no route says so
                return
            label = int.from_bytes(data[:3], "big") >> 4
            where = next((each.index for each in plan.CUSTOMERS if each.far_label == label), 255), FAR
            data = data[4 + 20 + 8:]
        else:
            where = self._places[receiver]
        number = NUMBER.unpack_from(data.ljust(NUMBER.size))
        self._file.write(plan.PACKET.pack(plan.RECEIVED if data == payload(*number) else plan.DAMAGED, time.time(),
                                          *where, *number))


def play(path, identities, stop):
    with open(path, "wb") as file:
        traffic = Traffic(file, identities)
        turn, due = 0, time.monotonic()
        while not stop.is_set():
            traffic.receive(due - time.monotonic())
            if time.monotonic() >= due:
                number, flow = divmod(turn, len(plan.FLOWS))
                for customer in plan.CUSTOMERS:
                    traffic.send(customer, flow, number)
                turn, due = turn + 1, max(due + INTERVAL_S / len(plan.FLOWS), time.monotonic() - INTERVAL_S)
        last = time.monotonic() + 2
        while time.monotonic() < last:
            traffic.receive(0.1)
