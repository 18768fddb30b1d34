"""A VXLAN switch and its stations as a few lines of Python, so that a test sees every byte that a gate sends."""

import socket
import struct
import threading
import time
from contextlib import suppress
from dataclasses import dataclass
from ipaddress import ip_address

BROADCAST = b"\xff" * 6
ICMP, TCP, UDP, ICMP6 = 1, 6, 17, 58
ADMIN_DOWN, DOWN, INIT, UP = range(4)


def checksum(data):
    data += b"\0" * (len(data) % 2)
    return (0xffff - (int.from_bytes(data) % 0xffff or 0xffff)).to_bytes(2)


def ip(source, destination, protocol, payload, ttl=64, tos=0, fragment=0x4000, ident=0):
    """Fills in the checksum of UDP and ICMP."""
    source, destination = ip_address(source).packed, ip_address(destination).packed
    pseudo = source + destination + struct.pack("!HH", protocol, len(payload))
    at = {UDP: 6, ICMP: 2, ICMP6: 2}.get(protocol)
    if at and not fragment & 0x3fff:
        value = checksum((b"" if protocol == ICMP else pseudo) + payload)
        payload = payload[:at] + (b"\xff\xff" if protocol == UDP and value == b"\0\0" else value) + payload[at + 2:]
    if len(source) == 16:
        return struct.pack("!IHBB", 6 << 28 | tos << 20, len(payload), protocol, ttl) + source + destination + payload
    header = struct.pack("!BBHHHBBH", 0x45, tos, 20 + len(payload), ident, fragment, ttl, protocol,
                         0) + source + destination
    return header[:10] + checksum(header) + header[12:] + payload


def udp(source, destination, source_port, destination_port, data, **header):
    return ip(source, destination, UDP,
              struct.pack("!HHHH", source_port, destination_port, 8 + len(data), 0) + data, **header)


@dataclass
class Packet:
    """An IP packet that a station has got. `outer_tos` is that of its VXLAN datagram."""

    at: float
    outer_tos: int
    tags: bytes
    data: bytes

    def __post_init__(self):
        data = self.data
        if data[0] >> 4 == 4:
            self.tos, self.ttl, self.protocol, addresses = data[1], data[8], data[9], (data[12:16], data[16:20])
            self.payload = data[(data[0] & 15) * 4:int.from_bytes(data[2:4])]
        else:
            self.tos, self.ttl, self.protocol = int.from_bytes(data[:2]) >> 4 & 255, data[7], data[6]
            addresses, self.payload = (data[8:24], data[24:40]), data[40:40 + int.from_bytes(data[4:6])]
        self.source, self.destination = (str(ip_address(each)) for each in addresses)
        self.ports = struct.unpack(
            "!HH", self.payload[:4]) if self.protocol in (TCP, UDP) and len(self.payload) >= 4 else (None, None)


class Station:
    """Answers ARP and neighbour discovery while it `is_alive`, and keeps its other packets in `got`."""

    def __init__(self, switch, vni, addresses, vlans=(), mtu=9000):
        self.switch, self.vni, self.vlans, self.mtu = switch, vni, tuple(vlans), mtu
        self.addresses = {ip_address(each).packed for each in addresses}
        self.mac = b"\x02\xcc" + ip_address(switch.address).packed[2:] + len(switch.stations).to_bytes(2)
        self.is_alive, self.got, self.on_packet = True, [], None
        switch.stations.append(self)

    def send_frame(self, to, ether_type, payload):
        tags = b"".join(b"\x81\0" + vlan.to_bytes(2) for vlan in self.vlans)
        self.switch.send(self.vni, to + self.mac + tags + ether_type.to_bytes(2) + payload)

    def send(self, to, packet):
        self.send_frame(to, 0x0800 if packet[0] >> 4 == 4 else 0x86dd, packet)

    def take(self, outer_tos, tags, sender, ether_type, payload):
        if not self.is_alive or len(payload) > self.mtu:
            return
        if ether_type == 0x0806:
            if payload[7] == 1 and payload[24:28] in self.addresses:
                self.send_frame(payload[8:14], 0x0806, payload[:7] + b"\2" + self.mac + payload[24:28] + payload[8:18])
            return
        packet = Packet(time.monotonic(), outer_tos, tags, payload)
        if packet.protocol == ICMP6 and packet.payload[0] in (135, 136):
            target = packet.payload[8:24]
            if packet.payload[0] == 135 and target in self.addresses:
                body = b"\x88\0\0\0\x60\0\0\0" + target + b"\2\1" + self.mac
                self.send(packet.payload[26:32] or sender, ip(target, packet.source, ICMP6, body, ttl=255))
            return
        if packet.destination == "ff02::16":  # MLD reports are for switches and routers
            return
        self.got.append(packet)
        if self.on_packet:
            self.on_packet(sender, packet)


class Switch:
    """Floods to every I/O node, and learns. The underlay toward it silently loses IP packets over `underlay_mtu`."""

    def __init__(self, world, site, name):
        self.machine = world.machine(name)
        self.address, self.stations, self.underlay_mtu = self.machine.address, [], 9500
        self._nodes, self._learned = site.io_addresses, {}
        self._socket = self.machine.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self._socket.setsockopt(socket.IPPROTO_IP, socket.IP_RECVTOS, 1)
        with suppress(OSError):
            self._socket.setsockopt(socket.SOL_SOCKET, 33, 16 << 20)  # SO_RCVBUFFORCE
        self._socket.bind((self.address, 4789))
        threading.Thread(target=self._read, daemon=True).start()

    def send(self, vni, frame):
        node = self._learned.get((vni, frame[:6]))
        for each in [node] if node else self._nodes:
            with suppress(OSError):
                self._socket.sendto(struct.pack("!II", 8 << 24, vni << 8) + frame, (each, 4789))

    def _read(self):
        while True:
            datagram, notes, _, (node, _) = self._socket.recvmsg(65536, 64)
            if 28 + len(datagram) > self.underlay_mtu:
                continue
            vni, frame, at = int.from_bytes(datagram[4:7]), datagram[8:], 12
            self._learned[vni, frame[6:12]] = node
            while frame[at:at + 2] == b"\x81\0":
                at += 4
            vlans = tuple(int.from_bytes(frame[each + 2:each + 4]) & 0xfff for each in range(12, at, 4))
            for station in self.stations:
                if (station.vni, station.vlans) == (vni, vlans) and (frame[0] & 1 or frame[:6] == station.mac):
                    station.take(notes[0][2][0], frame[12:at], frame[6:12], int.from_bytes(frame[at:at + 2]),
                                 frame[at + 2:])


def mac_of(customer):
    """Gives the customer a MAC address that the test knows."""
    mac = b"\x02\xaa" + ip_address(customer.address).packed
    customer.config["identity"]["mac"] = mac.hex(":")
    return mac


def add_station(switch, customer, number, vlans=(), **circuit):
    """It is 10.1.NUMBER.2 and fd01:NUMBER::2, on a circuit of its own where the sandbox has .1 and ::1."""
    station = Station(switch, 3000 + number, [f"10.1.{number}.2", f"fd01:{number}::2"], vlans)
    station.ipv4, station.ipv6, station.gateway = f"10.1.{number}.2", f"fd01:{number}::2", mac_of(customer)
    station.circuit = {"name": f"c{number}", "vni": station.vni, "switches": [switch.address],
                       "addresses": [f"10.1.{number}.1/24", f"fd01:{number}::1/64"],
                       **dict(zip(("vlan", "inner_vlan"), vlans)), **circuit}
    customer.config["circuits"].append(station.circuit)
    return station


class Bfd:
    """A station's end of a single-hop session, at 3 x 300 ms. While `is_shut_down` it says AdminDown."""

    def __init__(self, station, peer):
        self.state, self.is_shut_down, self._theirs, self._heard_at = DOWN, False, 0, 0
        self._station, self._peer, self._stop = station, peer, threading.Event()
        station.on_packet = self._take
        threading.Thread(target=self._run, daemon=True).start()

    def close(self):
        self._stop.set()

    def _take(self, _, packet):
        if packet.ports[1] != 3784:
            return
        before, said = self.state, packet.payload[9] >> 6
        self._theirs, self._heard_at = int.from_bytes(packet.payload[12:16]), packet.at
        self.state = {(DOWN, DOWN): INIT, (DOWN, INIT): UP, (INIT, INIT): UP, (INIT, UP): UP, (UP, DOWN): DOWN,
                      (UP, ADMIN_DOWN): DOWN, (INIT, ADMIN_DOWN): DOWN}.get((before, said), before)
        if packet.payload[9] & 0x20 or self.state != before:
            self._say(0x10 if packet.payload[9] & 0x20 else 0)

    def _say(self, flags=0):
        control = struct.pack("!BBBBIIIII", 0x27 if self.state == ADMIN_DOWN else 0x20, self.state << 6 | flags, 10, 24,
                              77, self._theirs, 300_000, 300_000, 0)
        self._station.send(self._station.gateway, udp(self._station.ipv4, self._peer, 49152, 3784, control, ttl=255))

    def _run(self):
        while not self._stop.wait(0.25):
            if self.is_shut_down:
                self.state = ADMIN_DOWN
            elif self.state == ADMIN_DOWN or time.monotonic() - self._heard_at > 3:
                self.state, self._theirs = DOWN, 0
            self._say()
