"""Which losses, resets and withdrawals the documents allow. Nothing else is ever excused.

A fault excuses nothing unless it hit the customer's gate, its owner, or the link between them or to the switch. If it is
one failed machine or link, and the API had called the customer protected, it excuses lost packets for the time of a
failover and no reset, whatever has become of the controllers. So does a partition that leaves enough of its nodes together,
and a second fault once the API has called the customer protected again. A lossy node or link is one failure too, but
excuses lost packets while it lasts. Otherwise a fault excuses a reset if it is more than one node failing: two faults, a
partly cut network, or a gate that fails while the controllers have no quorum. Drains, kills after a drain, replays, others' floods, and faults of clocks, shadows, standbys and controllers
excuse nothing. A node whose machine stalled for long enough to be given up counts as paused.
"""

import bisect
import functools
import itertools
import math

from .. import plan
from . import faults
from .placements import Placements

FAILOVER_S = 3  # after a customer has left a failed node: for switches to follow, and for the leader to tell us
ONE_CRASH_S = 6  # to replace a gate that has no standby, an election included; it must fit in a hold time
HOST_CRASH_S = 1  # its gate doubts it after 30 ms, and promotes its shadow after 400
GATE_CRASH_S, LOST_UPLINK_S = 0.1, 0.5  # until the standby serves
LOSSY_LINK_S = 5  # until one that loses 40% is given up
HARMLESS_STALL_S = 0.12  # of a gate
FALSE_ALARM_S = 0.04  # a gate that stalls for longer may be replaced by its standby, which is then used up
API_LAG_S = 0.3
HOLD_S = 9  # a peer may take so long to find out
CLOCKS_DIFFER_S = 0.05
NEWS_S = 3  # until the API shows all that a fault has done
LOSES_WRITES = {"lose_most_disks", "outlive_the_others", "lose_all_disks"}
CHANGES_DISKS = {"empty_disk", "old_disk", "empty_a_minority_of_disks", "empty_the_joiners_disk", *LOSES_WRITES}
PARTITIONS = {"partition", "outside partition", "cut_off_the_customer"}
STRANGERS = {"costly_hellos", "scrapes"}
FAR_ROUTES_FROM = "reflector-bird"
KILLS = {"kill", "kill_gate_and_shadow", "kill_gate_and_owner", "kill_customers_hosts"}


def hits(fault, nodes):
    return not nodes.isdisjoint(fault["down"]) or any(map(nodes.issuperset, fault["cut"]))


def deafens(fault, nodes):
    """It takes all TCP from one of them."""
    return fault["what"] == "cut_shadows_streams" and not nodes.isdisjoint(fault["side"])


def is_one_failure(harmful, machines, edge):
    """Among those machines: one link is cut, or one node is down or cut off from all the other nodes."""
    down = {node for fault in harmful for node in fault["down"]} & machines
    links = {frozenset(link) for fault in harmful for link in fault["cut"] if machines.issuperset(link)}
    if down:
        return len(down) == 1 and all(down <= link for link in links)
    return len(links) == 1 or any(
        all(node in link for link in links) and set().union(*links) >= machines - {edge} for node in machines - {edge})


class Excuses:
    def __init__(self, record):
        self._layout = layout = record.layout
        self._placements = {customer: Placements(record, customer) for customer in [*layout.customers, plan.GUEST, *plan.BORDERS]}
        self.with_evpn = record.diary["ready"][0].get("with_evpn", False)
        self._stalls, self._led_at = faults.stalls(record), [look["start"] for look in record.diary["status"]]
        self.injected = list(faults.injected(record))
        # Nodes that work for a stranger take each other's cores.
        self.starvations = [each for each in faults.starvations(record) if not any(
            fault["what"] in STRANGERS and fault["start"] < each["start"] < fault["well"] for fault in self.injected)]
        self._was_protected, self._beyond_one_crash, self._faults_near, self.lets_config_through = map(
            functools.cache, (self._was_protected, self._beyond_one_crash, self._faults_near, self.lets_config_through))
        self._beyond_one_crash_lately = functools.lru_cache(64)(self._beyond_one_crash_lately)

    def faults_at(self, at, before_s=0):
        return [fault for fault in self._faults_near(int(at)) if fault["start"] - CLOCKS_DIFFER_S <= at <= fault["end"] + before_s]

    def _faults_near(self, second):
        return [fault for fault in self.starvations + self.injected if fault["start"] - 2 <= second <= fault["end"] + HOLD_S]

    def is_calm(self, at):
        return not self._harmful_at(at)

    def may_hold_up_a_drain(self, at):
        """A minority of the controllers may not."""
        return not self.has_a_majority(at) or any(
            not set(self._layout.controllers).issuperset(itertools.chain(fault["down"], *fault["cut"]))
            for fault in self._harmful_at(at))

    def lets_config_through(self, customer, at):
        """Its gate and its owner each reach a controller that no fault has parted from the others.

        Or only one of its nodes does not, and all reach each other: that one can be replaced."""
        harmful, controllers = self._harmful_at(at), set(self._layout.controllers)
        placements = self._placements[customer]
        nodes = placements.gates(at, at) | placements.owners(at, at)
        if not self.has_a_majority(at) or any(deafens(fault, nodes) for fault in self.faults_at(at)):
            return False
        sound = [name for name in controllers if not any(name in fault["down"] or any(
            name in link and controllers.issuperset(link) for link in fault["cut"]) for fault in harmful)]
        members = placements.members(at, at) | placements.standbys(at, at)
        without_orders = {node for node in members - set(self._layout.edges)
                          if all(any(hits(fault, {node, name}) for fault in harmful) for name in sound)}
        return without_orders.isdisjoint(nodes) or len(without_orders) == 1 and not any(
            hits(fault, set(self._layout.forwarders)) for fault in harmful)

    def could_replace_the_killed(self, at):
        harmful = self._harmful_at(at)
        down = {node for fault in harmful for node in fault["down"]}
        return (bool(harmful) and all(fault["what"] in KILLS for fault in harmful) and self.has_a_majority(at) and
                not down >= set(self._layout.hosts) and not down >= set(self._layout.io_nodes))

    def may_need_a_drained_node(self, at):
        """It is used again by a customer that would otherwise be down."""
        return any(self._beyond_one_crash(customer, at) for customer in self._placements)

    def has_lost_writes(self, at):
        return any(fault["what"] in LOSES_WRITES for fault in self.faults_at(at))

    def is_alone(self, fault, until):
        return not any(other is not fault and (other["down"] or other["cut"]) and other["start"] < until and
                       fault["start"] < other["end"] for other in self.starvations + self.injected)

    def has_news(self, start, end):
        """Whether a fault began or ended meanwhile or just before, or a forwarder stalled, or the API had no leader."""
        changes = [at for fault in self.starvations + self.injected for at in (fault["start"], fault.get("healed", fault["end"]))]
        stalls = self._stalls_of(self._layout.forwarders, start - NEWS_S, end)
        return (any(start - NEWS_S < at < end for at in changes) or any(stall["for_s"] > FALSE_ALARM_S for stall in stalls)
                or not self.has_controllers(end))

    def had_a_seat(self, customer, node, at):
        placements = self._placements[customer]
        return node in placements.members(at, at) | placements.standbys(at, at)

    def was_settled(self, customer, at):
        """It was protected, and every machine will have seen it on the same nodes."""
        return bool(self._placements[customer].settled_seats(at - 2 * API_LAG_S, at - API_LAG_S / 2)) and self._was_protected(customer, at)

    def has_controllers(self, at):
        return not any(self._hits_a_controller(fault) for fault in self.faults_at(at))

    def has_a_majority(self, at):
        """Of controllers that all run and reach each other. One with another disk counts once the site is well again."""
        active = [fault for fault in self.faults_at(at)
                  if at <= fault.get("healed", fault["end"]) or fault["what"] in CHANGES_DISKS]
        controllers = self._layout.controllers
        return any(not any(hits(fault, set(majority)) for fault in active)
                   for majority in itertools.combinations(controllers, len(controllers) // 2 + 1))

    def _hits_a_controller(self, fault):
        return not set(self._layout.controllers).isdisjoint(itertools.chain(fault["down"], *fault["cut"]))

    def may_disturb(self, customer, start, end, by_controllers=False):
        """Whether any fault meanwhile hit a machine that had a part in it."""
        members = self._placements[customer].members(start - FAILOVER_S, end) | set(plan.REFLECTORS)
        return any(hits(fault, members) or by_controllers and (deafens(fault, members) or self._hits_a_controller(fault))
                   for fault in self.starvations + self.injected if fault["start"] < end and start < fault["end"])

    def may_reorder(self, customer, start, end):
        if self.with_evpn and len(self._placements[customer].gates(start, end)) > 1:  # docs/evpn.md
            return True
        return self.may_disturb(customer, start, end) or bool(self._stalls_of(self._layout.forwarders, start, end)) or any(
            fault["start"] < end and start < fault["end"] for fault in self.injected if fault["what"] in ("overload", *STRANGERS))

    def stalled_s(self, start, end):
        """The longest that any one forwarder was kept waiting meanwhile."""
        return max(sum(stall["for_s"] for stall in self._stalls_of([name], start, end)) for name in self._layout.forwarders)

    def _stalls_of(self, nodes, start, end):
        first = bisect.bisect(self._stalls, start, key=lambda stall: stall["at"])
        return [stall for stall in itertools.islice(self._stalls, first, None)
                if stall["node"] in nodes and stall["at"] - stall["for_s"] < end]

    def _was_protected(self, customer, at):
        """By the API's last word before then, unless the gate may since have been failed over for a stall."""
        placements, led = self._placements[customer], bisect.bisect(self._led_at, at)
        since = (self._led_at[led - 1] if led else at) - API_LAG_S
        return placements.was_protected(at) and not any(
            stall["for_s"] > FALSE_ALARM_S for stall in self._stalls_of(placements.gates(since, at), since, at))

    def _harmful_at(self, at, before_s=0):
        return [fault for fault in self.faults_at(at, before_s) if fault["down"] or fault["cut"]]

    def _is_covered(self, customer, harmful, at):
        """Whether the customer was protected against these faults, or against the last once it had got over the others."""
        *earlier, last = sorted({id(fault): fault for fault in harmful}.values(), key=lambda fault: fault["start"])
        placements = self._placements[customer]
        beyond_controllers = [fault for fault in (*earlier, last) if fault["cut"] or set(fault["down"]) - set(self._layout.controllers)]
        if (self._is_one_failure(customer, harmful, at) or
                len(beyond_controllers) == 1 and self._leaves_enough(customer, *beyond_controllers)):
            return True
        machines = placements.members(last["start"], at) | placements.standbys(last["start"], at)
        return (all(fault["start"] + NEWS_S < last["start"] and not hits(fault, machines | set(self._layout.controllers))
                    for fault in earlier) and self._is_one_failure(customer, [last], at))

    def _leaves_enough(self, customer, fault):
        """A partition leaves the switch with the gate and a host, or with the standby and both hosts."""
        seats = fault["what"] in PARTITIONS and self._placements[customer].settled_seats(
            fault["start"] - API_LAG_S, fault.get("complete", fault["start"]))
        return seats and self.has_controllers(fault["start"] - API_LAG_S) and self._was_protected(customer, fault["start"]) and any(
            not hits(fault, {seats[seat] for seat in enough})
            for enough in [("gate", "owner"), ("gate", "shadow"), ("standby", "owner", "shadow")])

    def _is_one_failure(self, customer, harmful, at):
        placements, since = self._placements[customer], min(fault["start"] for fault in harmful)
        machines = placements.members(since, at) | placements.standbys(since, at)
        hitting = [fault for fault in harmful if hits(fault, machines)]
        return (any("healed" in fault for fault in hitting) and is_one_failure(hitting, machines, self._layout.edge_of(customer))
                and self._was_protected(customer, min(fault["start"] for fault in hitting))
                and not self._had_lost_its_shadow(customer, hitting))

    def _had_lost_its_shadow(self, customer, hitting):
        """The link between its hosts was cut, and the API had called it unprotected when one of them then failed."""
        placements = self._placements[customer]
        for cut, crash in itertools.permutations(hitting, 2):
            ends = set(itertools.chain(*cut["cut"]))
            if (cut["start"] < crash["start"] and "healed" in crash and set() < set(crash["down"]) < ends and
                    ends <= placements.members(cut["start"], cut["start"]) & set(self._layout.hosts) and
                    not placements.was_protected(crash["start"])):
                return True
        return False

    def must_fail_over(self, customer, fault):
        return (self._placements[customer].is_on_path(fault, fault["start"], fault["start"]) and
                self._is_covered(customer, self._harmful_at(fault["start"]), fault["start"] + HOST_CRASH_S))

    def _beyond_one_crash(self, customer, at):
        if not (harmful := self._harmful_at(at)):
            return False
        placements, since = self._placements[customer], min(fault["start"] for fault in harmful)
        if not any(placements.is_on_path(fault, since, at) for fault in harmful) or self._is_covered(customer, harmful, at):
            return False
        members, controllers = placements.members(since, at), set(self._layout.controllers)
        down, cuts = {node for fault in harmful for node in fault["down"]}, [fault for fault in harmful if fault["cut"]]
        no_quorum = len(down & controllers) > len(controllers) // 2 or any(hits(cut, members | controllers) for cut in cuts)
        several_down, cut_apart = len(down & members) > 1, any(hits(cut, members) for cut in cuts)
        return several_down or cut_apart or no_quorum and not down.isdisjoint(placements.gates(since, at))

    def _beyond_one_crash_lately(self, customer, at):
        """Each time that it was: a peer may take a hold time to find out. Faults add up only until the site is well."""
        moments = {min(at, fault["end"]) for fault in self._harmful_at(at, HOLD_S)}
        return [moment for moment in moments if self._beyond_one_crash(customer, moment)]

    def has_lost(self, reflector, at):
        return any(reflector in fault["down"] for fault in self.faults_at(at))

    def allow_reset(self, customer, at, peer=None, established=-math.inf, is_starved=True):
        """Of a session that is older than the end of the faults, if it was starved or they may have taken its state."""
        def found_it(fault):
            return established < fault.get("healed", fault["end"])

        return any(peer in fault["down"] and established < fault["complete"] for fault in self.faults_at(at)
                   if peer in plan.REFLECTORS) or any(
            not self._is_a_brief_stall(customer, moment) and any(map(found_it, self._harmful_at(moment))) and
            (is_starved or self._may_have_lost_its_state(customer, moment, at))
            for moment in self._beyond_one_crash_lately(customer, at))

    def _may_have_lost_its_state(self, customer, at, noticed):
        """Its owner failed or was parted from a gate, and no successor has yet been seen with all its sessions."""
        harmful, placements = self._harmful_at(at), self._placements[customer]
        since = min(fault["start"] for fault in harmful)
        owners, gates = placements.owners(since, at), placements.gates(since, at) | placements.standbys(since, at)
        return noticed <= max(fault["end"] for fault in harmful) and any(
            not owners.isdisjoint(fault["down"]) or any(owners & set(link) and gates & set(link) for link in fault["cut"])
            for fault in harmful)

    def _is_a_brief_stall(self, customer, at):
        """Of both hosts together, for much less than the hold time. The guest has BFD."""
        return customer != plan.GUEST and all(
            fault["what"] == "stall_customers_hosts" and 2 * (fault["healed"] - fault["start"]) < min(customer.hold_s, HOLD_S)
            for fault in self._harmful_at(at))

    def _has_woken(self, customer, at):
        return self._is_a_brief_stall(customer, at) and all(at > fault["healed"] + HOST_CRASH_S for fault in self._harmful_at(at))

    def has_lost_every_host(self, at):
        return any(fault["what"] == "kill_all_hosts" or set(fault["down"]) >= set(self._layout.forwarders) for fault in self.faults_at(at))

    def has_no_host_and_no_leader(self, customer, since, until):
        """Throughout, its owner and its shadow were down, and so were most controllers: nobody could name a replacement."""
        placements, controllers = self._placements[customer], set(self._layout.controllers)
        for fault in self.faults_at(until):
            hosts = placements.members(fault["start"], fault["start"]) & set(self._layout.hosts)
            if (fault["start"] < since and until < fault.get("healed", -math.inf) and hosts and hosts <= set(fault["down"]) and
                    2 * len(controllers.intersection(fault["down"])) > len(controllers)):
                return True
        return False

    def are_routers_away(self, at):
        return any(fault["what"] == "routers_away" for fault in self.faults_at(at))

    def allow_withdrawal(self, customer, at):
        """Only if the sandbox could not hear its routers for a hold time, or nothing was left to replace it."""
        def is_a_quick_restart(fault):  # which graceful restart must hide, however old the leader is
            return set(fault["down"]) >= set(self._layout.forwarders) and fault["healed"] < fault["start"] + HOLD_S

        def may_outlast_a_hold_timer(fault):  # which began at the last keepalive before it
            return min(at, fault["end"]) > fault["start"] + min(customer.hold_s, HOLD_S) / 2

        return any(
            may_outlast_a_hold_timer(fault) and (fault["cut"] or fault["what"] == "kill_all_hosts" or
                                                 set(fault["down"]) & set(self._layout.io_nodes) and not is_a_quick_restart(fault))
            for moment in self._beyond_one_crash_lately(customer, at) for fault in self.faults_at(moment))

    def allow_loss(self, customer, at, by_a_failover=True):
        return self._beyond_one_crash(customer, at) and not self._has_woken(customer, at) or any(
            self._is_an_outage(customer, fault, at, by_a_failover) or
            fault.get("flooding") == customer.name and at < fault["healed"] + 0.2
            for fault in self.faults_at(at + 0.2) + self.faults_at(at))

    def _is_an_outage(self, customer, fault, at, by_a_failover):
        if at >= self._end_of_outage(fault) or not self._placements[customer].is_on_path(fault, at - FAILOVER_S, at + 0.2):
            return False
        # Of a fault from outside, we know only the earliest time at which it may have begun.
        if "complete" not in fault or not self._is_covered(customer, [fault, *self._harmful_at(at)], at):
            return True
        return by_a_failover and ("percent" in fault or at < self._end_of_failover(customer, fault, at))

    def _end_of_outage(self, fault):
        if fault["what"] in ("lossy_uplink", "lossy_link"):
            return fault["complete"] + LOSSY_LINK_S
        if "percent" in fault:  # no time is promised in which a node that only loses packets is given up
            return fault["healed"] + HOST_CRASH_S
        is_a_stall = "healed" not in fault  # nor need one be that is only slow
        only_hosts = not fault["cut"] and set(fault["down"]) <= set(self._layout.hosts)
        return fault["start"] + (HOST_CRASH_S if only_hosts and not is_a_stall else ONE_CRASH_S)

    def _end_of_failover(self, customer, fault, at):
        """It runs from when the last machine had done its share, and not while a machine kept a member waiting."""
        placements, start = self._placements[customer], fault["start"]
        stalls = self._stalls_of(placements.members(start, at) | placements.standbys(start, at), start, at)
        stalled_s = sum(stall["for_s"] for stall in stalls)
        if set(fault["down"]) & set(self._layout.io_nodes):
            if fault["what"] == "pause" and fault["healed"] - start + stalled_s <= HARMLESS_STALL_S:
                return -float("inf")
            limit_s = GATE_CRASH_S
        else:
            limit_s = LOST_UPLINK_S if fault["what"] in ("cut_uplink", "cut_present_uplink") else HOST_CRASH_S
        return fault["complete"] + limit_s + stalled_s
