"""Reads a capture at a router: rebuilds each TCP connection, and the BGP messages in it."""

import socket
import struct
import sys
from dataclasses import dataclass, field

FIN, SYN, RST, ACK = 1, 2, 4, 16
OPEN, UPDATE, NOTIFICATION, KEEPALIVE, ROUTE_REFRESH = range(1, 6)
AS_PATH, MED, LOCAL_PREF, COMMUNITIES, MP_REACH, MP_UNREACH, EXTENDED, LARGE = 2, 4, 5, 8, 14, 15, 16, 32
SAFI_VPN, SAFI_RT_CONSTRAINT = 128, 132
END_OF_RIB_BYTES = 11  # at most; an UPDATE with a VPN route is longer
CAPABILITIES, GRACEFUL_RESTART = 2, 64
VXLAN_AT = 16 + 20 + 8  # behind the headers of Linux's "any" device, IP and UDP


@dataclass(slots=True)
class Segment:
    at: float
    source: tuple  # address and port
    destination: tuple
    sequence: int
    acknowledged: int
    flags: int
    data: bytes


def frames_in(file):
    with file:
        per_second = 1e9 if file.read(24)[:4] == b"\x4d\x3c\xb2\xa1" else 1e6
        while len(header := file.read(16)) == 16:
            seconds, fraction, length, _ = struct.unpack("<4I", header)
            yield seconds + fraction / per_second, file.read(length)


def segment_in(at, frame):
    ip = frame[14:]
    tcp = ip[(ip[0] & 15) * 4:int.from_bytes(ip[2:4], "big")]
    source_port, destination_port, sequence, acknowledged, offset, flags = struct.unpack_from("!HHIIBB", tcp)
    return Segment(at, (socket.inet_ntoa(ip[12:16]), source_port), (socket.inet_ntoa(ip[16:20]), destination_port),
                   sequence, acknowledged, flags, tcp[(offset >> 4) * 4:])


def read_capture(file):
    return (segment_in(at, frame) for at, frame in frames_in(file))


def read_underlay(file):
    """Each segment with its VNI."""
    return [(int.from_bytes(frame[VXLAN_AT + 4:VXLAN_AT + 7], "big"), segment_in(at, frame[VXLAN_AT + 8:]))
            for at, frame in frames_in(file)]


@dataclass(slots=True)
class Message:
    at: float  # when its last byte was first sent
    type: int
    body: bytes


class Stream:
    """One direction of a connection."""

    def __init__(self, first_sequence):
        self.first_sequence = first_sequence
        self.messages, self.conflicts = [], []
        self.broken = self._first_fin = None
        self._bytes, self._seen, self._parsed = bytearray(), bytearray(), 0

    def add(self, segment):
        start = (segment.sequence - self.first_sequence - 1) % 2**32
        end = start + len(segment.data)
        if segment.flags & FIN and self._first_fin is None:
            self._first_fin = end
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

    def ends_at_its_fin(self):
        return self._first_fin == self._parsed == len(self._bytes)

    def lacks(self, acknowledged):
        end = (acknowledged - self.first_sequence - 1) % 2**32 - 1  # the last may be a FIN
        return end < 1 << 31 and (end > len(self._seen) or self._seen.find(0, self._parsed, max(end, 0)) >= 0)

    def first(self, kind):
        return next((message for message in self.messages if message.type == kind), None)


@dataclass
class Connection:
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


def connections(segments, sandbox):
    """Those of the sandbox with that address."""
    found, latest, earlier = [], {}, {}
    for segment in segments:
        ours = segment.source[0] == sandbox
        if not ours and segment.destination[0] != sandbox:
            continue
        key = (segment.source, segment.destination) if ours else (segment.destination, segment.source)
        connection = latest.get(key)
        stream = connection and connection.streams.get(ours)
        if segment.flags & SYN and not (stream and stream.first_sequence == segment.sequence):
            if not connection or not segment.flags & ACK:
                earlier[key] = connection
                connection = latest[key] = Connection(*key)
                found.append(connection)
            connection.streams[ours] = Stream(segment.sequence)
        elif stream:
            if segment.flags & (FIN | RST):
                how = f"{'RST' if segment.flags & RST else 'FIN'} from {'Perch' if ours else 'the peer'}"
                # A replacement may draw the port of a session that the peer still has, and then resets that one (RFC 9293, 3.5.1).
                is_for_the_earlier = ours and segment.flags & RST and False not in connection.streams and earlier[key]
                (earlier[key] if is_for_the_earlier else connection).closings.append((segment.at, how))
            if not segment.flags & RST:
                stream.add(segment)
                if not ours and True in connection.streams and segment.flags & ACK:
                    connection.missed_bytes |= connection.streams[True].lacks(segment.acknowledged)
    return found


def restart_time_s(body):
    """What that OPEN offers for graceful restart (RFC 4724, 3), or None."""
    def fields(data):
        while data:
            yield data[0], data[2:2 + data[1]]
            data = data[2 + data[1]:]

    return next((int.from_bytes(value[:2], "big") & 0xFFF for kind, parameter in fields(body[10:]) if kind == CAPABILITIES
                 for code, value in fields(parameter) if code == GRACEFUL_RESTART), None)


def entries(data):
    while data:
        end = 1 + (data[0] + 7) // 8
        yield data[:end]
        data = data[end:]


def prefixes(data, afi=1, safi=1, rd=None):
    skipped = 11 if safi == SAFI_VPN else 0  # a label and an RD
    family, size = (socket.AF_INET, 4) if afi == 1 else (socket.AF_INET6, 16)
    return [sys.intern(f"{socket.inet_ntop(family, entry[1 + skipped:].ljust(size, bytes(1)))}/{entry[0] - 8 * skipped}")
            for entry in entries(data) if rd in (None, entry[4:12])]


def split_update(body):
    """Its withdrawn routes, its attributes by type, and its announced routes."""
    attributes_at = 4 + int.from_bytes(body[:2], "big")
    routes_at = attributes_at + int.from_bytes(body[attributes_at - 2:attributes_at], "big")
    rest, attributes = body[attributes_at:routes_at], {}
    while rest:
        start = 4 if rest[0] & 16 else 3
        end = start + int.from_bytes(rest[2:start], "big")
        attributes[rest[1]], rest = rest[start:end], rest[end:]
    return body[2:attributes_at - 2], attributes, body[routes_at:]


def has_routes(message):
    """It is an UPDATE, and not one that only asks for route targets (RFC 4684)."""
    return message.type == UPDATE and not any(
        kind in (MP_REACH, MP_UNREACH) and value[2] == SAFI_RT_CONSTRAINT for kind, value in split_update(message.body)[1].items())


class Update:
    __slots__ = "at", "body", "announced", "withdrawn"

    def __init__(self, message, rd=None):
        self.at, self.body = message.at, message.body
        gone, attributes, new = split_update(self.body)
        reach, unreach = attributes.get(MP_REACH), attributes.get(MP_UNREACH)
        self.announced = (*prefixes(new), *(prefixes(reach[5 + reach[3]:], *reach[1:3], rd) if reach else ()))
        self.withdrawn = (*prefixes(gone), *(prefixes(unreach[3:], *unreach[1:3], rd) if unreach else ()))

    @property
    def attributes(self):
        return split_update(self.body)[1]
