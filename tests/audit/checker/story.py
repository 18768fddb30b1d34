"""All that one customer's peers were told. A long record is checked a story at a time, which bounds the memory."""

import functools
import heapq
import math

from .. import plan
from . import packets, wire
from .sessions import Sessions


class Story:
    def __init__(self, record, customer, excuses=None):
        self._excuses = excuses
        self.record, self.customer, self.name = record, customer, customer.name
        world = record.of_edge("world", customer)[0]
        self._site = world["site"]
        self.identity, self.provider_as = world["identities"][customer.name], self._site["asn"]
        self.connections = {peer: self._read(peer) for peer in [*plan.ROUTER_ADDRESS, *plan.REFLECTORS]}
        # Those that reached Established, in order; and what Perch sent on each.
        self.sessions = {peer: sorted((each for each in found if each.established), key=lambda each: each.established)
                         for peer, found in self.connections.items()}
        self.updates = {peer: [[wire.Update(message) for message in session.streams[True].messages
                                if message.type == wire.UPDATE] for session in sessions]
                        for peer, sessions in self.sessions.items()}
        self.resets = list(self._find_resets())

    @functools.cached_property
    def lost(self):
        return packets.lost(self.record, self.customer)

    @functools.cached_property
    def course(self):
        return Sessions(self, self._excuses)

    def _read(self, peer):
        edge = self.record.layout.edge_of(self.customer)
        if peer in plan.REFLECTORS:
            daemon, way = peer, (self._site["core"]["vni"], self._site["reflectors"][plan.REFLECTORS.index(peer)])
        else:
            daemon, way = f"{peer}-{self.customer.index}", (self.customer.vni(peer), plan.ROUTER_ADDRESS[peer])
        # Without what a cut hid, its retransmission would pass for something that was said only then.
        hidden = [segment for vni, segment in self.record.dropped[edge] if (vni, segment.destination[0]) == way]
        segments = heapq.merge(self.record.captures[edge, daemon](), hidden, key=lambda segment: segment.at)
        return wire.connections(segments, plan.SANDBOX_ADDRESS.get(peer, self.identity["address"]))

    def _find_resets(self):
        for peer, sessions in self.sessions.items():
            for session, successor in zip(sessions, sessions[1:] + [None]):
                ends = [session.ended, successor and (successor.established, "a new session")]
                if (end := min(filter(None, ends), default=None)) and self.record.start < end[0] < self.record.end:
                    yield peer, *end

    def told(self, peer):
        return (update for updates in self.updates[peer] for update in updates)

    def heard(self, peer):
        """Without what came on a session that had been replaced, which the peer ignores and check_one_voice judges."""
        replaced = [session.established for session in self.sessions[peer][1:]] + [math.inf]
        return (update for updates, until in zip(self.updates[peer], replaced) for update in updates if update.at <= until)
