"""The Internet's prefixes and origins, from bench/print_table, with the whole range of attributes that they may have."""

import random
import struct
import subprocess
from dataclasses import dataclass

from speaker import *
from world import BIN

MOST_TO_AN_UPDATE = 400
PRIVATE = range(64496, 65536)  # the tests' own routers would see a loop


@dataclass
class Group:
    family: bytes
    path: list
    path_end: bytes  # the AS_SET of an aggregate
    attributes: dict
    prefixes: list


def _group(line, draw):
    path, communities, prefixes = (field.split() for field in line.split("|"))
    path = [asn + 100_000 * (asn in PRIVATE) for asn in map(int, path[1:])]
    group = Group(IPV6 if ":" in prefixes[0] else IPV4, path, b"", {}, [nlri(prefix) for prefix in prefixes])
    group.attributes[ORIGIN] = bytes(draw.choices((0, 1, 2), (89, 1, 10)))
    if communities:
        group.attributes[COMMUNITIES] = numbers(*sorted(map(int, communities)))
    if draw.random() < 0.3:
        group.attributes[MED] = numbers(draw.randrange(1000))
    if draw.random() < 0.15:
        group.attributes[LARGE_COMMUNITIES] = numbers(path[0], 1, draw.randrange(2**32), path[0], 2, path[-1])
    if draw.random() < 0.1:
        path += path[-1:] * draw.randrange(1, 6)
    if draw.random() < 0.08:
        group.attributes[AGGREGATOR] = numbers(path[-1], draw.randrange(1 << 24, 1 << 30))
        if draw.random() < 0.98:
            group.attributes[ATOMIC_AGGREGATE] = b""
        else:
            group.path_end = segment(sorted(draw.sample(range(1, 20_000), 3)), AS_SET)
    return group


class Table:
    def __init__(self, ipv4, ipv6=0):
        text = subprocess.run([BIN / "print_table", str(ipv4), str(ipv6)], capture_output=True, text=True, check=True).stdout
        draw = random.Random(0)
        self.groups = [_group(line, draw) for line in text.splitlines()]
        self.size = ipv4 + ipv6

    def updates(self, asns, next_hops, internal=False):
        """As the neighbour that has put `asns` in front would send it."""
        messages = []
        for group in self.groups:
            attributes = {**group.attributes, AS_PATH: segment([*asns, *group.path]) + group.path_end}
            attributes |= {LOCAL_PREF: numbers(100)} if internal else {}
            for first in range(0, len(group.prefixes), MOST_TO_AN_UPDATE):
                prefixes = b"".join(group.prefixes[first:first + MOST_TO_AN_UPDATE])
                if group.family == IPV4:
                    messages.append(update(encode_attributes({**attributes, NEXT_HOP: packed(next_hops["ipv4"])}), prefixes))
                else:
                    reach = mp_reach(IPV6, packed(next_hops["ipv6"]), prefixes)
                    messages.append(update(encode_attributes({**attributes, MP_REACH: reach})))
        return b"".join(messages)

    def as_heard(self, asns, next_hops):
        """In the form of `Speaker.routes`, after it has passed `asns`. A MED goes no further than the next AS."""
        routes = {}
        for group in self.groups:
            attributes = {**group.attributes, AS_PATH: segment([*asns, *group.path]) + group.path_end}
            attributes.pop(MED, None)
            attributes[NEXT_HOP] = packed(next_hops["ipv4" if group.family == IPV4 else "ipv6"])
            routes.update(((group.family, prefix), attributes) for prefix in group.prefixes)
        return routes


def read_mrt(data):
    """A table dump (RFC 6396, 4.3.2) with one path to each prefix, in the form of `Speaker.routes`."""
    routes, decoded, at = {}, {}, 0
    while at < len(data):
        subtype, length = struct.unpack_from("!6xHI", data, at)
        record, at = data[at + 16:at + 12 + length], at + 12 + length
        if family := {2: IPV4, 4: IPV6}.get(subtype):
            prefix = next(split_nlri(record))
            assert record[len(prefix):len(prefix) + 2] == b"\0\1"
            encoded = record[len(prefix) + 10:]
            if encoded not in decoded:
                attributes = decoded[encoded] = decode_attributes(encoded)
                if reach := attributes.pop(MP_REACH, None):
                    attributes[NEXT_HOP] = reach[4:4 + reach[3]]
            routes[family, prefix] = decoded[encoded]
    return routes


def assert_same(held, expected):
    wrong = [(key, held.get(key), attributes) for key, attributes in expected.items() if held.get(key) != attributes]
    count, held_count, expected_count = len(wrong), len(held), len(expected)
    assert (count, held_count) == (0, expected_count), wrong[:3]
