"""Faults that the site must get round while they last: lossy links, long cuts, and two of a customer's nodes at once."""

import contextlib
import time

from .. import plan
from .faults import Faults

LOSSY_PERCENT = 40
NARROW_MTU = 1450


class LastingFaults(Faults):
    def _lossy(self, others):
        return self._dropping(plan.both_ways([self._seats["gate"]], others), f"numgen random mod 100 < {LOSSY_PERCENT}",
                              percent=LOSSY_PERCENT)

    def lossy_uplink(self):
        return self._lossy([self._layout.edge_of(self._customer)])

    def lossy_link(self):
        return self._lossy([self._seats["owner"]])

    def cut_owner_from_leader(self):
        return self._dropping(plan.both_ways([self._seats["leader"]], [self._seats["owner"]]))

    def deafen_the_leader(self):
        """It still reaches the other controllers, and they reach every node."""
        return self._dropping(plan.both_ways([self._seats["leader"]], self._layout.forwarders))

    def cut_from_controllers(self):
        return self._dropping(plan.both_ways([self._seats[self._aim]], self._layout.controllers))

    def cut_standbys_uplink(self):
        return self._dropping(plan.both_ways([self._seats["standby"]], self._layout.edges))

    def deafen_gate_and_shadow(self):
        side = [self._seats["gate"], self._seats["shadow"]]
        return self._dropping([(name, deaf) for deaf, name in plan.links_between(side, self._layout.nodes)], side=side)

    def power_off_together(self):
        return self._dark([self._seats[seat] for seat in self._aim])

    @contextlib.contextmanager
    def move_to_the_standby(self):
        if self._me == self._seats["gate"]:
            self._api.ask(self._seats["leader"], "POST", f"customers/{self._customer.name}/move", {"to": self._seats["standby"]})
        yield None

    def cut_owner_from_shadow(self):
        return self._dropping(plan.both_ways([self._seats["owner"]], [self._seats["shadow"]]))

    def cut_gate_from_standby(self):
        """If the customer is still called protected, it must outlive the next fault as a first one."""
        return self._hindering(plan.both_ways([self._seats["gate"]], [self._seats["standby"]]), "", self._seats["standby"])

    def cut_present_uplink(self):
        gate = self._api.get(f"customers/{self._customer.name}?config=false").get("gate", self._seats["gate"])
        return self._dropping(plan.both_ways([gate], self._layout.edges))

    @contextlib.contextmanager
    def _hindering(self, links, condition, victim):
        """It spares all that a customer's packets and sessions need, and so excuses no loss of either."""
        with self._dropping(links, condition) as facts:
            yield facts and {"side": [victim]}

    def cut_shadows_streams(self):
        """Its datagrams still pass."""
        shadow = self._seats["shadow"]
        return self._hindering(plan.both_ways([shadow], self._layout.nodes), f"tcp sport != {plan.API_PORT}", shadow)

    def narrow_uplink(self):
        """The audit's packets still fit, but not all that the circuits' MTU allows."""
        standby = self._seats["standby"]
        return self._hindering(plan.links_between([standby], self._layout.edges), f"ip length > {NARROW_MTU}", standby)

    @contextlib.contextmanager
    def _without_reflectors(self, names):
        """Their machines refuse BGP, as if the daemons had ended."""
        if self._me not in self._layout.edges:
            yield None
            return
        with contextlib.ExitStack() as undo:
            for name in names:
                undo.enter_context(self._world.firewall_of(name).rules("input", "ip protocol tcp reject with tcp reset"))
            yield {"down": names}

    def lose_a_reflector(self):
        return self._without_reflectors(["reflector-frr"])

    def lose_both_reflectors(self):
        return self._without_reflectors(plan.REFLECTORS)

    def cut_off_the_customer(self):
        """Its four nodes reach each other and the routers, and no other node."""
        side = [self._seats[seat] for seat in ("gate", "standby", "owner", "shadow") if self._seats.get(seat)]
        return self._dropping(plan.both_ways(side, self._layout.nodes), side=side)

    @contextlib.contextmanager
    def refill_a_cut_off_host(self):
        """The host that was patched last, and so has little, cannot reach the other hosts."""
        now = time.time() - self._part.start
        host = [self._layout.hosts[0], *(drain.node for drain in self._part.schedule.drains
                                         if drain.node in self._layout.hosts and drain.at < now - 1)][-1]
        with self._dropping(plan.both_ways([host], self._layout.hosts)) as facts:
            if self._me == host:
                time.sleep(0.5)  # for the other ends
                self._api.ask(self._seats["leader"], "POST", "refill", {"nodes": [host]})
            yield facts

    def kill_gate_and_shadow(self):
        return self._off([self._seats["gate"], self._seats["shadow"]])

    def kill_gate_and_owner(self):
        return self._off([self._seats["gate"], self._seats["owner"]])

    def stall_customers_hosts(self):
        return self._paused([self._seats["owner"], self._seats["shadow"]])
