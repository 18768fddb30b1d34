"""Which losses and resets the documents allow. Nothing else is ever excused.

A fault excuses a customer's lost packets only if it hit its gate, its owner or the path between them or to the switch.
It excuses a reset only if it is more than one node failing cleanly: two faults, a lossy or partly cut network, or a gate
that fails while the controllers have no quorum. Drains, kills after a drain, and faults of clocks, shadows and controllers
excuse nothing. A node that this machine left without a core for long enough to be given up counts as paused.
"""

import collections
import itertools
import math

from .. import plan

FAILOVER_S = 3  # after a customer has left a failed node: for switches to follow, and for the leader to tell us
SETTLING_S = 2
ONE_CRASH_S = 6  # to replace a gate, an election included; it must fit in a hold time
STARVED_S, STARVED_WITHIN_S = 0.3, 0.5  # an owner is given up after 400 ms of silence
FORWARDERS = set(plan.HOSTS + plan.IO_NODES)


def starvations(record):
    found = []
    for node in FORWARDERS | {"machine"}:
        stalls = [stall for stall in record.diary["stall"] if stall["node"] == node]
        for n, stall in enumerate(stalls):
            near = [each for each in stalls[max(0, n - 20):n + 1] if each["at"] > stall["at"] - STARVED_WITHIN_S]
            if (total := sum(each["for_s"] for each in near)) >= STARVED_S:
                found.append({"what": "starved", "down": list(FORWARDERS) if node == "machine" else [node],
                              "start": stall["at"] - max(total, STARVED_WITHIN_S), "end": stall["at"] + SETTLING_S})
    return found


Spell = collections.namedtuple("Spell", "start end carriers members")


def spells(samples, customer):
    """Where the API said that it was. Each spell runs from the last look before it to the first one after."""
    def seats(number):
        seen = samples[number]["customers"][customer.name]
        carriers = {seen["gate"], seen["owner"]}
        if seen["move"] and seen["move"]["what"] != "shadow":
            carriers.add(seen["move"].get("to"))
        return carriers, carriers | {seen["shadow"], *seen["holders"]}

    times = [-math.inf, *(sample["at"] for sample in samples), math.inf]
    runs = [(list(numbers), nodes) for nodes, numbers in itertools.groupby(range(len(samples)), seats)]
    asked = [-math.inf, *(sample["start"] for sample in samples)]
    found = [Spell(asked[numbers[0]], times[numbers[-1] + 2], *nodes) for numbers, nodes in runs]
    # An owner's epoch is even. If one came and went between two looks, we cannot say where it was.
    epochs = [sample["customers"][customer.name]["epoch"] for sample in samples]
    return found + [Spell(times[n + 1], times[n + 2], FORWARDERS, FORWARDERS)
                    for n, (old, new) in enumerate(itertools.pairwise(epochs)) if new > old // 2 * 2 + 2]


class Excuses:
    def __init__(self, record):
        self._spells = {customer: spells(record.diary["placement"], customer) for customer in plan.CUSTOMERS}
        self.starvations = starvations(record)
        self._faults = self.starvations + [fault | {"end": episode["at"] + SETTLING_S}
                                           for episode in record.diary["episode"] for fault in episode["faults"]]

    def faults_at(self, at, before_s=0):
        return [fault for fault in self._faults if fault["start"] - 0.05 <= at <= fault["end"] + before_s]

    def _seats(self, customer, start, end):
        """The nodes that may have carried its packets meanwhile, and those that had any part in it."""
        spells = [spell for spell in self._spells[customer] if spell.start <= end and start <= spell.end]
        return set().union(*(spell.carriers for spell in spells)), set().union(*(spell.members for spell in spells))

    @staticmethod
    def _hits(fault, nodes):
        nodes = nodes | {plan.SWITCH}
        return bool(nodes & set(fault.get("down", []))) or any(set(link) <= nodes for link in fault.get("cut", []))

    def _beyond_one_crash(self, customer, at, before_s):
        faults = self.faults_at(at, before_s)
        if not faults:
            return False
        carriers, members = self._seats(customer, min(fault["start"] for fault in faults), at)
        hitting = [fault for fault in faults if self._hits(fault, carriers)]
        down = {node for fault in faults for node in fault.get("down", [])}
        cuts = [fault for fault in faults if "cut" in fault]
        no_quorum = len(down & set(plan.CONTROLLERS)) > 1 or any(self._hits(cut, members | set(plan.CONTROLLERS))
                                                                 for cut in cuts)
        return bool(hitting) and (any("cut" in fault for fault in hitting) or len(down & members) > 1 or
                                  any(self._hits(cut, members) for cut in cuts) or
                                  no_quorum and bool(down & carriers & set(plan.IO_NODES)))

    def allow_reset(self, customer, at):
        # A peer may take its hold time to find out.
        return self._beyond_one_crash(customer, at, before_s=9)

    def allow_withdrawal(self, customer, at):
        """Only if the sandbox could not hear its routers for a hold time, or nothing was left to replace it."""
        return self.allow_reset(customer, at) and any(
            "cut" in fault or fault["what"] == "kill_all_hosts" or set(fault.get("down", [])) & set(plan.IO_NODES)
            for fault in self.faults_at(at, before_s=9))

    def allow_loss(self, customer, at):
        carriers, _ = self._seats(customer, at - FAILOVER_S, at + 0.2)
        faults = self.faults_at(at + 0.2) + self.faults_at(at)
        return (any(self._hits(fault, carriers) and at < fault["start"] + ONE_CRASH_S for fault in faults) or
                self._beyond_one_crash(customer, at, before_s=0))
