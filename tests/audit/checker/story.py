"""All that one customer's peers were told. A long record is checked a story at a time, which bounds the memory."""

import functools
import heapq
import math

from .. import plan
from . import packets, policies, wire
from .sessions import Sessions


class Story:
    def __init__(self, record, customer, excuses=None):
        self._excuses = excuses
        self.record, self.customer, self.name = record, customer, customer.name
        world = record.of_edge("world", customer)[0]
        self._site = world["site"]
        self.identity, self.provider_as = world["identities"][customer.name], self._site["asn"]
        self.has_borders = not self._site.get("reflectors")
        peers = [*plan.ROUTER_ADDRESS, *plan.REFLECTORS, *plan.BORDER_NAMES * self.has_borders]
        self.connections = {peer: self._read(peer) for peer in peers}
        # Those that reached Established, in order; and what Perch sent on each.
        self.sessions = {peer: sorted((each for each in found if each.established), key=lambda each: each.established)
                         for peer, found in self.connections.items()}
        self.updates = {peer: [list(self._updates_in(peer, session)) for session in sessions]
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
        if peer in plan.BORDER_NAMES:
            return self._read_on_the_core(edge, self.identity["address"], plan.BORDER_OF[peer].address)
        if self._is_behind_a_border(peer):
            return self._read_on_the_core(edge, plan.BORDER_OF[peer].address, self._site["core"]["gateways"][plan.REFLECTORS.index(peer)])
        if peer in plan.REFLECTORS:
            daemon, way = peer, (self._site["core"]["vni"], self._site["core"]["gateways"][plan.REFLECTORS.index(peer)])
        else:
            daemon, way = f"{peer}-{self.customer.index}", (self.customer.vni(peer), plan.ROUTER_ADDRESS[peer])
        # Without what a cut hid, its retransmission would pass for something that was said only then.
        hidden = [segment for vni, segment in self.record.dropped[edge] if (vni, segment.destination[0]) == way]
        segments = heapq.merge(self.record.captures[edge, daemon](), hidden, key=lambda segment: segment.at)
        return wire.connections(segments, plan.SANDBOX_ADDRESS.get(peer, self.identity["address"]))

    def _read_on_the_core(self, edge, ours, theirs):
        return wire.connections(self.record.on_the_core[edge, frozenset([ours, theirs])], ours)

    def _is_behind_a_border(self, peer):
        return self.has_borders and peer in plan.REFLECTORS

    def _updates_in(self, peer, session):
        """A border's session carries every customer's routes. This story has those with its RD, and End-of-RIB."""
        rd = policies.distinguisher(self.identity["rd"]) if self._is_behind_a_border(peer) else None
        for message in session.streams[True].messages:
            is_for_all = not rd or len(message.body) <= wire.END_OF_RIB_BYTES
            if (is_for_all or rd in message.body) and wire.has_routes(message):
                update = wire.Update(message, rd)
                if is_for_all or update.announced or update.withdrawn:
                    yield update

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
