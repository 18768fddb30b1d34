"""BGP as raw bytes over Linux's TCP, for what no daemon would send and for exact counts of what Perch sends."""

import socket
import struct
import threading
import time
from contextlib import contextmanager, suppress

OPEN, UPDATE, NOTIFICATION, KEEPALIVE = 1, 2, 3, 4
(ORIGIN, AS_PATH, NEXT_HOP, MED, LOCAL_PREF, ATOMIC_AGGREGATE, AGGREGATOR, COMMUNITIES, ORIGINATOR_ID,
 CLUSTER_LIST) = range(1, 11)
MP_REACH, MP_UNREACH, EXTENDED_COMMUNITIES, LARGE_COMMUNITIES = 14, 15, 16, 32
WELL_KNOWN, OPTIONAL, OPTIONAL_TRANSITIVE = 0x40, 0x80, 0xc0
AS_SET, AS_SEQUENCE = 1, 2
KEEPALIVE_DUE_S = 3  # a third of the usual hold time
IPV4, IPV6, VPNV4 = b"\0\1\1", b"\0\2\1", b"\0\1\x80"


def message(kind, body=b""):
    return b"\xff" * 16 + struct.pack("!HB", 19 + len(body), kind) + body


def update(attributes=b"", announced=b"", withdrawn=b""):
    return message(UPDATE, len(withdrawn).to_bytes(2) + withdrawn + len(attributes).to_bytes(2) + attributes + announced)


def attribute(kind, value, flags=None):
    if flags is None:
        optional = (MED, ORIGINATOR_ID, CLUSTER_LIST, MP_REACH, MP_UNREACH)
        flags = OPTIONAL if kind in optional else WELL_KNOWN if ORIGIN <= kind <= ATOMIC_AGGREGATE else OPTIONAL_TRANSITIVE
    long = len(value) > 255
    return bytes([flags | 0x10 * long, kind]) + len(value).to_bytes(1 + long) + value


def encode_attributes(attributes):
    return b"".join(attribute(kind, value) for kind, value in sorted(attributes.items()))


def split_attributes(data):
    """Each as its type, its bytes with the header, and its value."""
    at = 0
    while at < len(data):
        start = at + 3 + (data[at] >> 4 & 1)
        end = start + int.from_bytes(data[at + 2:start])
        yield data[at + 1], data[at:end], data[start:end]
        at = end


def decode_attributes(data):
    return {kind: value for kind, _, value in split_attributes(data)}


def numbers(*values):
    return struct.pack(f"!{len(values)}I", *values)


def segment(asns, kind=AS_SEQUENCE):
    return bytes([kind, len(asns)]) + numbers(*asns)


def packed(address):
    return socket.inet_pton(socket.AF_INET6 if ":" in address else socket.AF_INET, address)


def nlri(prefix):
    address, length = prefix.split("/")
    return bytes([int(length)]) + packed(address)[:(int(length) + 7) // 8]


def split_nlri(data):
    at = 0
    while at < len(data):
        yield data[at:(at := at + 1 + (data[at] + 7) // 8)]


def mp_reach(family, next_hop, prefixes):
    return family + bytes([len(next_hop)]) + next_hop + b"\0" + prefixes


class Speaker:
    """One session. `routes` maps (family, NLRI) to attributes; `announced` and `withdrawn` count the prefixes heard."""

    needs_root = False
    _sent_at = float("inf")

    def __init__(self, machine):
        self.machine = machine
        self._changed = threading.Condition()
        self._sending = threading.Lock()

    def dial(self, address, port=179):
        stream = self.machine.socket(socket.AF_INET, socket.SOCK_STREAM)
        stream.connect((address, port))
        return stream

    def open(self, stream, asn, families=(IPV4, IPV6)):
        """Returns whether the session came up."""
        self.routes, self.announced, self.withdrawn = {}, 0, 0
        self.established, self.ended, self.notification = False, False, None
        self._stream = stream
        capabilities = b"".join(b"\1\4" + family[:2] + b"\0" + family[2:] for family in families) + b"\x41\4" + numbers(asn)
        parameters = bytes([len(capabilities) + 2, 2, len(capabilities)]) + capabilities
        self.send(message(OPEN, struct.pack("!BHH4s", 4, asn, 90, packed("192.0.2." + self.machine.address.split(".")[3])) + parameters))
        threading.Thread(target=self._listen, daemon=True).start()
        self.wait(lambda: self.established or self.ended)
        return self.established

    def join(self, link):
        return self.open(self.dial(link.ours["ipv4"]), link.neighbour["asn"])

    def send(self, data):
        with self._sending:
            self._stream.sendall(data)
            self._sent_at = time.monotonic()

    def wait(self, condition, within_s=30):
        with self._changed:
            assert self._changed.wait_for(condition, within_s), f"{self.machine.name}: {len(self.routes)} routes"

    @contextmanager
    def not_reading(self):
        """Meanwhile it sends a keepalive every second."""
        done = threading.Event()

        def keep_alive():
            with suppress(OSError):
                while not done.wait(1):
                    self.send(message(KEEPALIVE))

        with self._changed:  # the listener waits for this lock after each message
            threading.Thread(target=keep_alive, daemon=True).start()
            try:
                yield
            finally:
                done.set()

    def _listen(self):
        with self._stream, self._stream.makefile("rb") as reader, suppress(OSError):
            while len(header := reader.read(19)) == 19:
                body = reader.read(int.from_bytes(header[16:18]) - 19)
                with self._changed:
                    self._on_message(header[18], body)
                    self._changed.notify_all()
        with self._changed:
            self.established, self.ended = False, True
            self._changed.notify_all()

    def _on_message(self, kind, body):
        if kind == UPDATE:
            self._on_update(body)
            # A peer sends no keepalive while it sends UPDATEs, so there is none to answer during a long table.
            if time.monotonic() - self._sent_at > KEEPALIVE_DUE_S and not self._sending.locked():
                self.send(message(KEEPALIVE))
        elif kind == NOTIFICATION:
            self.notification = tuple(body[:2])
        elif kind == OPEN:
            self.send(message(KEEPALIVE))
        elif not self._sending.locked():  # it has no timer: it answers each keepalive, unless it is talking anyway
            self.send(message(KEEPALIVE))
        self.established |= kind == KEEPALIVE

    def _on_update(self, body):
        start = 4 + int.from_bytes(body[:2])
        end = start + int.from_bytes(body[start - 2:start])
        attributes = decode_attributes(body[start:end])
        reach, unreach = attributes.pop(MP_REACH, bytes(4)), attributes.pop(MP_UNREACH, b"")
        attributes.setdefault(NEXT_HOP, reach[4:4 + reach[3]])
        for family, prefixes in ((IPV4, body[2:start - 2]), (unreach[:3], unreach[3:])):
            for prefix in split_nlri(prefixes):
                self.routes.pop((family, prefix), None)
                self.withdrawn += 1
        for family, prefixes in ((IPV4, body[end:]), (reach[:3], reach[5 + reach[3]:])):
            for prefix in split_nlri(prefixes):
                self.routes[family, prefix] = attributes
                self.announced += 1
