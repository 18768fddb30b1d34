"""Reads the capture at the switch: rebuilds each TCP connection, and the BGP messages in it."""

import socket
import struct
from dataclasses import dataclass, field

from .. import plan

FIN, SYN, RST, ACK = 1, 2, 4, 16
OPEN, UPDATE, NOTIFICATION, KEEPALIVE, ROUTE_REFRESH = range(1, 6)
MP_REACH, MP_UNREACH, SAFI_VPN = 14, 15, 128


@dataclass
class Segment:
    at: float
    gate: str | None  # the I/O node's address, if Perch sent it
    vni: int
    sandbox: tuple  # address and port
    peer: tuple
    sequence: int
    acknowledged: int
    flags: int
    data: bytes


def read_capture(path):
    with open(path, "rb") as file:
        per_second = 1e9 if file.read(24)[:4] == b"\x4d\x3c\xb2\xa1" else 1e6
        while header := file.read(16):
            seconds, fraction, length, _ = struct.unpack("<4I", header)
            frame = file.read(length)
            sender, ip = socket.inet_ntoa(frame[26:30]), frame[64:]
            tcp = ip[(ip[0] & 15) * 4:int.from_bytes(ip[2:4], "big")]
            source_port, destination_port, sequence, acknowledged, offset, flags = struct.unpack_from("!HHIIBB", tcp)
            ends = (socket.inet_ntoa(ip[12:16]), source_port), (socket.inet_ntoa(ip[16:20]), destination_port)
            gate = None if sender == plan.ADDRESS[plan.SWITCH] else sender
            yield Segment(seconds + fraction / per_second, gate, int.from_bytes(frame[46:49], "big"),
                          *(ends if gate else reversed(ends)), sequence, acknowledged, flags, tcp[(offset >> 4) * 4:])


@dataclass
class Message:
    at: float  # when its last byte was first sent
    type: int
    body: bytes


class Stream:
    """One direction of a connection."""

    def __init__(self, first_sequence):
        self.first_sequence = first_sequence
        self.messages, self.conflicts = [], []
        self.broken = None
        self._bytes, self._seen, self._parsed = bytearray(), bytearray(), 0

    def add(self, segment):
        start = (segment.sequence - self.first_sequence - 1) % 2**32
        end = start + len(segment.data)
        if not segment.data or start > len(self._bytes) + (1 << 24):
            return
        if self._seen.find(1, start, end) >= 0:
            old = zip(self._bytes[start:end], self._seen[start:end], segment.data)
            if differing := [start + n for n, (was, seen, now) in enumerate(old) if seen and was != now]:
                self.conflicts.append((segment, differing[0]))
                return
        for known, new in (self._bytes, segment.data), (self._seen, b"\1" * len(segment.data)):
            known.extend(bytes(max(0, start - len(known))))
            known[start:end] = new
        self._parse(segment.at)

    def _parse(self, now):
        whole = hole if (hole := self._seen.find(0, self._parsed)) >= 0 else len(self._bytes)
        while whole - self._parsed >= 19 and not self.broken:
            marker, length, kind = struct.unpack_from("!16sHB", self._bytes, self._parsed)
            if marker != b"\xff" * 16 or length < 19:
                self.broken = now
            elif self._parsed + length > whole:
                break
            else:
                self.messages.append(Message(now, kind, bytes(self._bytes[self._parsed + 19:self._parsed + length])))
                self._parsed += length

    def lacks(self, acknowledged):
        end = (acknowledged - self.first_sequence - 1) % 2**32 - 1  # the last may be a FIN
        return end < 1 << 31 and (end > len(self._seen) or self._seen.find(0, self._parsed, max(end, 0)) >= 0)

    def first(self, kind):
        return next((message for message in self.messages if message.type == kind), None)


@dataclass
class Connection:
    vni: int
    sandbox: tuple
    peer: tuple
    streams: dict = field(default_factory=dict)  # by whether Perch is the sender
    closings: list = field(default_factory=list)
    missed_bytes: bool = False  # by the capture

    @property
    def established(self):
        keepalives = [stream.first(KEEPALIVE) for stream in self.streams.values()]
        return max(each.at for each in keepalives) if len(keepalives) == 2 and all(keepalives) else None

    @property
    def ended(self):
        """When, and how; or None."""
        notified = [(message.at, f"NOTIFICATION {message.body[:2].hex('/')} from {'Perch' if ours else 'the peer'}")
                    for ours, stream in self.streams.items() if (message := stream.first(NOTIFICATION))]
        return min(notified + self.closings, default=None)


def connections(segments):
    found, latest = [], {}
    for segment in segments:
        key, ours = (segment.vni, segment.sandbox, segment.peer), segment.gate is not None
        connection = latest.get(key)
        stream = connection and connection.streams.get(ours)
        if segment.flags & SYN and not (stream and stream.first_sequence == segment.sequence):
            if not connection or not segment.flags & ACK:
                connection = latest[key] = Connection(*key)
                found.append(connection)
            connection.streams[ours] = Stream(segment.sequence)
        elif stream:
            if segment.flags & (FIN | RST):
                how = f"{'RST' if segment.flags & RST else 'FIN'} from {'Perch' if ours else 'the peer'}"
                connection.closings.append((segment.at, how))
            if not segment.flags & RST:
                stream.add(segment)
                if not ours and True in connection.streams and segment.flags & ACK:
                    connection.missed_bytes |= connection.streams[True].lacks(segment.acknowledged)
    return found


def prefixes(data, afi=1, safi=1):
    while data:
        skipped = 11 if safi == SAFI_VPN else 0  # a label and an RD
        end = 1 + (data[0] + 7) // 8
        address = data[1 + skipped:end].ljust(4 if afi == 1 else 16, b"\0")
        yield f"{socket.inet_ntop(socket.AF_INET if afi == 1 else socket.AF_INET6, address)}/{data[0] - 8 * skipped}"
        data = data[end:]


def changes_in(update):
    """The prefixes that an UPDATE announces, and those that it withdraws."""
    attributes_at = 4 + int.from_bytes(update[:2], "big")
    routes_at = attributes_at + int.from_bytes(update[attributes_at - 2:attributes_at], "big")
    announced, withdrawn = list(prefixes(update[routes_at:])), list(prefixes(update[2:attributes_at - 2]))
    rest = update[attributes_at:routes_at]
    while rest:
        start = 4 if rest[0] & 16 else 3
        end = start + int.from_bytes(rest[2:start], "big")
        kind, value, rest = rest[1], rest[start:end], rest[end:]
        if kind == MP_REACH:
            announced += prefixes(value[5 + value[3]:], value[1], value[2])
        elif kind == MP_UNREACH:
            withdrawn += prefixes(value[3:], value[1], value[2])
    return announced, withdrawn
