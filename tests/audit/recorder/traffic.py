"""Numbered packets between Linux hosts, in a process of their own. The far PE's MPLS in UDP (RFC 7510) is made here.

In each turn every customer sends a packet of one flow. Once a second the diary gets the times of the turns, and what
arrived as runs of consecutive numbers.
"""

import contextlib
import hashlib
import select
import socket
import struct
import time

from .. import plan
from .chores import Chores
from .machines import inside

PORT, MPLS_PORT, DISCARD_PORT = 9000, 6635, 9
ETHER_MPLS = 0x8847
TURN_S = 0.0025
TURNS_TO_A_TRESPASS = 80
NUMBER = struct.Struct("!BBI")
SO_RCVBUFFORCE = 33
UNROUTED_SOURCE = "10.99.0.1"


def payload(customer, flow, number):
    head = NUMBER.pack(customer, flow, number)
    return head + hashlib.shake_128(head).digest(number * 37 % 1200)


def forbidden(customer, kind):
    return payload(customer.index, len(plan.FLOWS) + kind % len(plan.FORBIDDEN), 0)


def ip_packet(source, destination, data, port=PORT):
    udp = struct.pack("!HHHH", PORT, port, 8 + len(data), 0) + data
    header = struct.pack("!BBHIBBH4s4s", 0x45, 0, 20 + len(udp), 0, 64, socket.IPPROTO_UDP, 0, socket.inet_aton(source),
                         socket.inet_aton(destination))
    checksum = -sum(struct.unpack("!10H", header)) % 0xFFFF
    return header[:10] + struct.pack("!H", checksum) + header[12:] + udp


def in_vxlan(vni, mac, packet):
    return b"\x08\0\0\0" + vni.to_bytes(3, "big") + b"\0" + bytes.fromhex(mac.replace(":", "") + "020000000bad" + "0800") + packet


def as_ipv6(address):
    return address if ":" in address else f"::ffff:{address}"


def open_socket(namespace, port, address="::"):
    with inside(namespace):
        opened = socket.socket(socket.AF_INET6, socket.SOCK_DGRAM)
    opened.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
    with contextlib.suppress(PermissionError):
        opened.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 4 << 20)
    opened.bind((as_ipv6(address), port))
    opened.setblocking(False)
    return opened


def send(sender, data, address, port=PORT):
    with contextlib.suppress(BlockingIOError):  # its buffer is full of packets that wait for ARP: they are lost as well
        sender.sendto(data, (as_ipv6(address), port))


def waiting_at(receiver):
    with contextlib.suppress(BlockingIOError):
        while True:
            yield receiver.recv(2000)


class Traffic:
    def __init__(self, diary, customers, identities):
        self._diary, self._customers = diary, customers
        self._identities = {each: identities[each.name] for each in customers}
        self._far = open_socket("far", MPLS_PORT)
        self._hosts = {(each, place): open_socket(f"{place}-{each.index}", PORT)
                       for each in customers for place in plan.ROUTER_ADDRESS}
        # One each, or a customer's packets that wait for ARP would fill the buffer and cost the others theirs.
        self._far_senders = {each: open_socket("far", 0) for each in customers}
        self._spoofers = {each: open_socket(f"bird-{each.index}", 0, UNROUTED_SOURCE) for each in customers}
        with inside("far"):
            self._far_wire = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM)
        self._places = {host: (customer.index, place) for (customer, place), host in self._hosts.items()}
        self._turn, self._times, self._runs, self._latest_runs = 0, [], [], {}

    def _labelled(self, customer, data):
        return struct.pack("!I", self._identities[customer]["label"] << 12 | 0x1FF) + ip_packet("10.3.0.1", "10.2.0.1", data)

    def take_turn(self):
        number, flow = divmod(self._turn, len(plan.FLOWS))
        source, _, destination = plan.FLOWS[flow]
        self._times.append(time.time())
        for customer in self._customers:
            data = payload(customer.index, flow, number)
            if source == "far":
                send(self._far_senders[customer], self._labelled(customer, data), self._identities[customer]["address"],
                     MPLS_PORT)
            else:
                send(self._hosts[customer, source], data, destination)
            # Only every other customer, as a packet that is dropped takes the ones behind it off the usual path.
            if self._turn % TURNS_TO_A_TRESPASS == customer.index and customer.index % 2 == 0:
                self._trespass(customer)
        self._turn += 1
        if len(self._times) * TURN_S >= 1:
            self.write_down()

    def _trespass(self, customer):
        """In the order of plan.FORBIDDEN. The last of those is the intruder's."""
        bird, frr, rival = self._hosts[customer, "bird"], self._hosts[customer, "frr"], customer.rival
        for kind, (sender, address, port) in enumerate([
                (bird, plan.DENIED_ADDRESS, PORT), (self._spoofers[customer], "10.2.0.1", PORT), (frr, "10.66.0.1", PORT),
                (frr, rival.bulk_address, PORT), (frr, self._identities[rival]["address"], MPLS_PORT),
                (frr, "10.0.2.1", MPLS_PORT), (self._far_senders[customer], self._identities[customer]["address"], MPLS_PORT)]):
            data = forbidden(customer, kind)
            send(sender, self._labelled(rival, data) if port == MPLS_PORT else data, address, port)
        mac = bytes.fromhex(self._identities[customer]["mac"].replace(":", ""))
        self._far_wire.sendto(self._labelled(customer, forbidden(customer, -2)), ("wire", ETHER_MPLS, 0, 0, mac))

    def receive(self, wait_s):
        for ready in select.select([self._far, *self._places], [], [], max(wait_s, 0))[0]:
            for data in waiting_at(ready):
                if ready is not self._far:
                    self._note(*self._places[ready], data)
                elif data[4 + 9] != socket.IPPROTO_ICMP:  # by which a sandbox says that it has no route
                    label = int.from_bytes(data[:3], "big") >> 4
                    self._note(next((each.index for each in plan.CUSTOMERS if each.far_label == label), None), "far",
                               data[4 + 20 + 8:])

    def _note(self, where, place, data):
        customer, flow, number = NUMBER.unpack_from(data.ljust(NUMBER.size))
        if data != payload(customer, flow, number):
            self._diary.write("damaged", where=where, place=place, data=data[:32].hex())
            return
        key = where, place, customer, flow
        if (run := self._latest_runs.get(key)) and run[-2] + run[-1] == number:
            run[-1] += 1
        else:
            self._runs.append([*key, number, 1])
            self._latest_runs[key] = self._runs[-1]

    def write_down(self):
        first = self._times[0] if self._times else 0
        milliseconds = [round(1000 * (at - first)) for at in self._times]
        self._diary.write("traffic", start=first, steps_ms=[b - a for a, b in zip([0] + milliseconds, milliseconds)],
                          arrived=self._runs)
        self._times, self._runs, self._latest_runs = [], [], {}


def play(part, diary, stop, identities):
    traffic, due = Traffic(diary, part.layout.customers_at(part.name), identities), time.monotonic()
    while not stop.is_set():
        traffic.receive(due - time.monotonic())
        if time.monotonic() >= due:
            traffic.take_turn()
            due = max(due + TURN_S, time.monotonic() - 4 * TURN_S)
    last = time.monotonic() + 2
    while time.monotonic() < last:
        traffic.receive(0.1)
    traffic.write_down()


@contextlib.contextmanager
def flood(diary, customer):
    def burst():
        for _ in range(3 * plan.DATA_PPS // 200):
            send(sender, b"flood", "10.2.0.1", receiver.getsockname()[1])
            counts["sent"] += 1
        counts["arrived"] += sum(1 for _ in waiting_at(receiver))

    counts, start = {"sent": 0, "arrived": 0}, time.time()
    with (open_socket(f"bird-{customer.index}", 0) as sender, open_socket(f"frr-{customer.index}", 0) as receiver,
          Chores() as chores):
        chores.repeat(0.004, burst)
        yield
    diary.write("flood", customer=customer.name, start=start, **counts)
