"""A record as plain data, and what a check says about it."""

import collections
import json
from dataclasses import dataclass
from functools import cached_property

from .. import plan
from . import wire

Packet = collections.namedtuple("Packet", "event at where place customer flow number")


@dataclass(frozen=True)
class Violation:
    promise: str
    check: str
    at: float
    evidence: str


@dataclass
class Record:
    """Change one with dataclasses.replace, which forgets what was worked out from it."""

    diary: dict  # the entries of each kind, in order
    packets: list
    segments: list

    @property
    def begin(self):
        return self.diary["begin"][0]

    @property
    def end(self):
        return self.diary["end"][0]

    def clock(self, at):
        return f"{at - self.begin['at']:.3f} s"

    @cached_property
    def sessions(self):
        """For each customer and peer, the connections that reached Established, in order."""
        by_peer = collections.defaultdict(list)
        for connection in self.connections:
            if connection.established and self.customer_of(connection):
                by_peer[self.customer_of(connection), connection.peer[0]].append(connection)
        return {key: sorted(found, key=lambda each: each.established) for key, found in by_peer.items()}

    @cached_property
    def connections(self):
        return wire.connections(self.segments)

    @cached_property
    def updates(self):
        """For each connection's id, what Perch sent on it: (time, announced, withdrawn)."""
        return {id(connection): [(message.at, *wire.changes_in(message.body))
                                 for message in connection.streams[True].messages if message.type == wire.UPDATE]
                for connections in self.sessions.values() for connection in connections}

    def customer_of(self, connection):
        return next((each for each in plan.CUSTOMERS if connection.vni in map(each.vni, plan.PLACES) or
                     connection.sandbox[0] == self.begin["identities"][each.name]["address"]), None)


def load(folder):
    diary = collections.defaultdict(list)
    for name in "diary.jsonl", "stalls.jsonl":
        with open(folder / name) as file:
            for entry in map(json.loads, file):
                diary[entry["kind"]].append(entry)
    packets = list(map(Packet._make, plan.PACKET.iter_unpack((folder / "packets.bin").read_bytes())))
    return Record(diary, packets, list(wire.read_capture(folder / "bgp.pcap")))
