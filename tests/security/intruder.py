"""An attacker's tools. The seal is written from docs/security.md with another library, so it checks that page too."""

import hashlib
import socket
import ssl
import struct
import time
from collections import namedtuple
from contextlib import closing, suppress

from cryptography import x509
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

FABRIC_PORT = 7400
HEADER = struct.Struct("!B16sQBQQQQIQ")
Header = namedtuple("Header", "version tag sequence kind sender receiver stamp echo lease_generation lease_until")
VERSION = 5
WATCHING, ANSWERING, GONE, HELLO, HELLO_BACK = range(5)
FRAME, RELAYED, SIGNAL = 0, 3, 4
EVERY_PROTOCOL = socket.htons(3)


def bare_header(kind):
    return HEADER.pack(VERSION, b"", 0, kind, 0, 0, 0, 0, 0, 0)


def header_of(datagram):
    return Header._make(HEADER.unpack_from(datagram))


def record(kind, customer, epoch, vni, payload):
    return struct.pack("!HQIII", len(payload), kind << 56 | vni, 0, customer, epoch) + payload


def udp_packet(source, destination, port, payload, source_port=4000):
    header = struct.pack("!BBHIBBH4s4s", 0x45, 0, 28 + len(payload), 0, 64, 17, 0, *map(socket.inet_aton, (source, destination)))
    checksum = -int.from_bytes(header) % 0xffff
    return header[:10] + checksum.to_bytes(2) + header[12:] + struct.pack("!HHHH", source_port, port, 8 + len(payload), 0) + payload


def ethernet(destination, source, payload, ether_type=0x0800):
    return bytes.fromhex((destination + source).replace(":", "")) + ether_type.to_bytes(2) + payload


def labelled(label, packet):
    return (label << 12 | 0x100 | 64).to_bytes(4) + packet


def vxlan(vni, frame):
    return struct.pack("!II", 0x08000000, vni << 8) + frame


def udp_socket(namespace, address):
    udp = namespace.socket(socket.AF_INET, socket.SOCK_DGRAM)
    udp.bind((address, 0))
    udp.settimeout(1)
    return udp


def echo_request(payload):
    """Of an even length."""
    checksum = -int.from_bytes(b"\x08\x00" + payload) % 0xffff
    return struct.pack("!BBHI", 8, 0, checksum, 0) + payload


class Tap:
    """Every IP packet on one device, from now on."""

    def __init__(self, namespace):
        self._socket = namespace.socket(socket.AF_PACKET, socket.SOCK_DGRAM, EVERY_PROTOCOL)
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)  # heartbeats soon fill the usual one
        self._socket.setblocking(False)
        self._packets = []

    def packets(self):
        with suppress(BlockingIOError):
            while True:
                self._packets.append(self._socket.recv(1 << 16))
        return self._packets

    def saw(self, text):
        return any(text in packet for packet in self.packets())

    def bundles(self, source, destination):
        ends = socket.inet_aton(source) + socket.inet_aton(destination) + 2 * FABRIC_PORT.to_bytes(2)
        return [packet[28:] for packet in self.packets() if packet[9] == 17 and packet[12:24] == ends]


class FabricPeer:
    """Speaks to one node from `address`, with the key in `pem`."""

    def __init__(self, world, address, pem, victim):
        self._udp = udp_socket(world, address)
        self._udp.connect((victim, FABRIC_PORT))
        self._key = serialization.load_pem_private_key(pem.read_bytes(), None)
        self._certificate = x509.load_pem_x509_certificate(pem.read_bytes()).public_bytes(serialization.Encoding.DER)

    def send(self, datagram):
        self._udp.send(datagram)

    def meet(self):
        """Whether the victim answers our certificate with its own."""
        self.send(bare_header(HELLO) + self._certificate)
        try:
            theirs = x509.load_der_x509_certificate(self._udp.recv(2000)[HEADER.size:])
        except TimeoutError:
            return False
        self._secret = self._key.exchange(ec.ECDH(), theirs.public_key())
        return True

    def sealed(self, header, records):
        (source, source_port), (destination, port) = self._udp.getsockname(), self._udp.getpeername()
        purpose = b"perch fabric" + struct.pack("!4sQ4sQ", socket.inet_aton(source), header.sender,
                                                socket.inet_aton(destination), header.receiver)
        key = hashlib.sha256(b"\0\0\0\1" + self._secret + purpose).digest()[:16]
        covered = HEADER.pack(*header)[17:] + records
        return bytes([VERSION]) + AESGCM(key).encrypt(struct.pack("!HHQ", source_port, port, header.sequence), b"", covered) + covered


def tls_context(pem=None, side=ssl.PROTOCOL_TLS_CLIENT):
    """An attacker does not care whom it talks to."""
    context = ssl.SSLContext(side)
    context.check_hostname = False
    context.verify_mode = ssl.CERT_NONE
    if pem:
        context.load_cert_chain(pem)
    return context


def varint(number):
    return bytes([number & 0x7f | 0x80]) + varint(number >> 7) if number > 0x7f else bytes([number])


def structure(*values):
    """As src/base/tagged_archive.h saves one."""
    return b"".join(field(tag, value) for tag, value in enumerate(values, 1))


def alternative(index, *values):
    """A variant that holds a structure."""
    return field(index + 1, structure(*values))


def field(number, value):
    """Of a protobuf message: a number, bytes or a message."""
    if isinstance(value, int):
        return varint(number << 3) + varint(value)
    return varint(number << 3 | 2) + varint(len(value)) + value


def message(body):
    return len(body).to_bytes(4) + body


def hello(name, role, address):
    process = field(1, name.encode()) + b"\x11" + (77).to_bytes(8) + b"\x1d" + socket.inet_aton(address)[::-1]
    return message(field(1, field(1, process) + field(2, {"host": 1, "io": 2, "controller": 3}[role])))


def reply_to(connection, request, within_s=20):
    """The first bytes that come back, or none if the other end hangs up. Doing neither is a failure."""
    with closing(connection):
        connection.settimeout(within_s)
        try:
            connection.sendall(request)
            return connection.recv(4096)
        except (ssl.SSLError, ConnectionError):
            return b""


def dribble(connection, text):
    """Sends a byte every 0.1 s. Returns whether it got to the end."""
    with closing(connection), suppress(OSError):
        for byte in text:
            connection.sendall(bytes([byte]))
            time.sleep(0.1)
        return True
    return False
