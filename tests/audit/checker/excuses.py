"""Which losses and resets the documents allow. Nothing else is ever excused.

A fault excuses a customer's lost packets only if it hit its gate, its owner or the path between them or to the switch.
It excuses a reset only if it is more than one node failing cleanly: two faults, a loss of over 5%, a partly cut network,
or a gate that fails while the controllers have no quorum. Drains, kills after a drain, replays, others' floods, and faults of
clocks, shadows and controllers excuse nothing. A node whose machine stalled for long enough to be given up counts as paused.
"""

import collections
import itertools
import math

from .. import plan
from . import faults

FAILOVER_S = 3  # after a customer has left a failed node: for switches to follow, and for the leader to tell us
ONE_CRASH_S = 6  # to replace a gate, an election included; it must fit in a hold time
HOST_CRASH_S = 1  # its shadow stands in after 30 ms, and is promoted after 400
HOLD_S = 9  # a peer may take so long to find out
CLOCKS_DIFFER_S = 0.05

Spell = collections.namedtuple("Spell", "start end carriers members")


def spells(changes, forwarders):
    """Where the API said that it was. Each spell runs from the last look before it to the first one after."""
    for seen, following in zip(changes, changes[1:] + [None]):
        carriers = {seen["gate"], seen["owner"], seen["move"]["to"] if seen["move"]["what"] != "shadow" else None}
        yield Spell(seen["not_before"], following["at"] if following else math.inf, carriers,
                    carriers | {seen["shadow"], *seen["holders"]})
    # An owner's epoch is even. If one came and went between two looks, we cannot say where it was.
    for old, new in itertools.pairwise(changes):
        if new["epoch"] > old["epoch"] // 2 * 2 + 2:
            yield Spell(new["not_before"], new["at"], forwarders, forwarders)


class Excuses:
    def __init__(self, record):
        self._layout = layout = record.layout
        self._spells = {customer: list(spells([seen for seen in record.diary["seats"] if seen["customer"] == customer.name],
                                              set(layout.forwarders))) for customer in [*layout.customers, plan.GUEST]}
        self.injected, self.starvations = list(faults.injected(record)), list(faults.starvations(record))

    def faults_at(self, at, before_s=0):
        return [fault for fault in self.starvations + self.injected
                if fault["start"] - CLOCKS_DIFFER_S <= at <= fault["end"] + before_s]

    def is_calm(self, at):
        return not any(fault["down"] or fault["cut"] for fault in self.faults_at(at))

    def has_controllers(self, at):
        return not any(self._hits_a_controller(fault) for fault in self.faults_at(at))

    def _hits_a_controller(self, fault):
        return not set(self._layout.controllers).isdisjoint(itertools.chain(fault["down"], *fault["cut"]))

    def may_disturb(self, customer, start, end, by_controllers=False):
        """Whether any fault meanwhile hit a machine that had a part in it."""
        _, members = self._seats(customer, start - FAILOVER_S, end)
        return any(self._hits(fault, members) or by_controllers and self._hits_a_controller(fault)
                   for fault in self.starvations + self.injected if fault["start"] < end and start < fault["end"])

    def _seats(self, customer, start, end):
        """The machines that may have carried its packets meanwhile, and those that had any part in it."""
        spells = [spell for spell in self._spells[customer] if spell.start <= end and start <= spell.end]
        edge = {self._layout.edge_of(customer)}
        return edge.union(*(spell.carriers for spell in spells)), edge.union(*(spell.members for spell in spells))

    @staticmethod
    def _hits(fault, nodes):
        return not nodes.isdisjoint(fault["down"]) or any(map(nodes.issuperset, fault["cut"]))

    def _beyond_one_crash(self, customer, at, before_s):
        harmful = [fault for fault in self.faults_at(at, before_s) if fault["down"] or fault["cut"]]
        if not harmful:
            return False
        carriers, members = self._seats(customer, min(fault["start"] for fault in harmful), at)
        hitting = [fault for fault in harmful if self._hits(fault, carriers)]
        down = {node for fault in harmful for node in fault["down"]}
        cuts, controllers = [fault for fault in harmful if fault["cut"]], set(self._layout.controllers)
        no_quorum = len(down & controllers) > len(controllers) // 2 or any(self._hits(cut, members | controllers) for cut in cuts)
        several_down, cut_apart = len(down & members) > 1, any(self._hits(cut, members) for cut in cuts)
        gate_down = not (down & carriers).isdisjoint(self._layout.io_nodes)
        return bool(hitting) and (several_down or cut_apart or gate_down and no_quorum)

    def allow_reset(self, customer, at):
        return self._beyond_one_crash(customer, at, HOLD_S)

    def allow_withdrawal(self, customer, at):
        """Only if the sandbox could not hear its routers for a hold time, or nothing was left to replace it."""
        return self.allow_reset(customer, at) and any(
            fault["cut"] or fault["what"] == "kill_all_hosts" or set(fault["down"]) & set(self._layout.io_nodes)
            for fault in self.faults_at(at, HOLD_S))

    def allow_loss(self, customer, at):
        carriers, _ = self._seats(customer, at - FAILOVER_S, at + 0.2)
        return self._beyond_one_crash(customer, at, before_s=0) or any(
            self._hits(fault, carriers) and at < self._end_of_outage(fault) or
            fault.get("flooding") == customer.name and at < fault["healed"] + 0.2
            for fault in self.faults_at(at + 0.2) + self.faults_at(at))

    def _end_of_outage(self, fault):
        if fault["what"] == "loss":  # a node that only loses packets is not replaced
            return fault["healed"] + ONE_CRASH_S
        is_a_stall = "healed" not in fault  # nor need one be that is only slow
        only_hosts = not fault["cut"] and set(fault["down"]) <= set(self._layout.hosts)
        return fault["start"] + (HOST_CRASH_S if only_hosts and not is_a_stall else ONE_CRASH_S)
