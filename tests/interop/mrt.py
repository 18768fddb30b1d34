"""Reads one peer's routes from an MRT file (RFC 6396), as UPDATEs that a test can send."""

import bz2
import gzip
import struct
from collections import defaultdict
from pathlib import Path

from speaker import *

TABLE_DUMP_V2, BGP4MP, BGP4MP_ET = 13, 16, 17
RIB_FAMILIES = {2: IPV4, 4: IPV6}  # by subtype
MESSAGE_AS4 = 4


def record(kind, subtype, body):
    return struct.pack("!4xHHI", kind, subtype, len(body)) + body


def _records(path):
    with {".gz": gzip.open, ".bz2": bz2.open}.get(Path(path).suffix, open)(path, "rb") as file:
        while len(header := file.read(12)) == 12:
            kind, subtype, length = struct.unpack("!4xHHI", header)
            yield kind, subtype, file.read(length)


def _updates_in_message(body):
    address_bytes = 4 if body[11] == 1 else 16
    recorded = body[12 + 2 * address_bytes:]
    if recorded[18] == UPDATE:
        yield body[12:12 + address_bytes], recorded[19:]


def _updates_in_rib(family, body):
    prefix = next(split_nlri(body[4:]))
    at = 4 + len(prefix) + 2
    while at < len(body):
        peer, length = struct.unpack_from("!H4xH", body, at)
        encoded, at = body[at + 8:at + 8 + length], at + 8 + length
        attributes = b"".join(whole for kind, whole, _ in split_attributes(encoded) if kind != MP_REACH)
        if family == IPV4:
            yield peer, update(attributes, prefix)[19:]
        else:
            yield peer, update(attributes + attribute(MP_REACH, mp_reach(IPV6, bytes(16), prefix)))[19:]


def _updates_in(kind, subtype, body):
    if kind in (BGP4MP, BGP4MP_ET) and subtype == MESSAGE_AS4:
        return _updates_in_message(body[4:] if kind == BGP4MP_ET else body)
    if kind == TABLE_DUMP_V2 and subtype in RIB_FAMILIES:
        return _updates_in_rib(RIB_FAMILIES[subtype], body)
    return ()


def busiest_peer(path):
    """The bodies of the UPDATEs of the peer that has the most, from recorded messages or from a table dump."""
    by_peer = defaultdict(list)
    for each in _records(path):
        for peer, body in _updates_in(*each):
            by_peer[peer].append(body)
    assert by_peer, f"{path} has neither BGP4MP_MESSAGE_AS4 nor TABLE_DUMP_V2 routes"
    return max(by_peer.values(), key=len)


def with_next_hops(body, next_hops):
    """The whole UPDATE, with no other byte changed."""
    start = 4 + int.from_bytes(body[:2])
    end = start + int.from_bytes(body[start - 2:start])
    attributes = b""
    for kind, whole, value in split_attributes(body[start:end]):
        if kind == NEXT_HOP:
            whole = attribute(NEXT_HOP, packed(next_hops["ipv4"]))
        elif kind == MP_REACH and value[:3] == IPV6:
            whole = attribute(MP_REACH, mp_reach(IPV6, packed(next_hops["ipv6"]), value[5 + value[3]:]))
        attributes += whole
    return update(attributes, body[end:], body[2:start - 2])
