"""Customers that send too much: packets over their limit, more than an I/O node can read, and a storm of updates."""

import contextlib
import signal
import socket
import time

from .. import plan
from . import storm, traffic
from .chores import Chores
from .faults import Faults

UDP_SEGMENT = 103
DATAGRAMS_A_CALL = 60
RUNNING_S, STOPPED_S = 0.001, 0.009  # of a slow I/O node, in turn


class Overloads(Faults):
    @contextlib.contextmanager
    def flood(self):
        """A customer sends three times its limit."""
        if self._me != self._layout.edge_of(self._customer):
            yield None
            return
        with traffic.flood(self._part.diary, self._customer):
            yield {"side": [self._customer.name], "flooding": self._customer.name}

    @contextlib.contextmanager
    def overload(self):
        """The I/O nodes run for a tenth of the time, and a customer's switch sends them all that one core can."""
        with Chores() as chores, socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as switch:
            if self._me in self._layout.io_nodes:
                chores.repeat(RUNNING_S, self._hold_up)
            if self._me != self._layout.edge_of(self._customer):
                yield None
                return
            mac = self._world.identities[self._customer.name]["mac"]
            packet = traffic.ip_packet(plan.ROUTER_ADDRESS["bird"], "10.2.0.1", b"flood", port=traffic.DISCARD_PORT)
            datagram = traffic.in_vxlan(self._customer.vni("bird"), mac, packet)
            switch.setsockopt(socket.IPPROTO_UDP, UDP_SEGMENT, len(datagram))
            with Chores() as flooding:
                flooding.repeat(0, self._send_to_all_gates, switch, datagram * DATAGRAMS_A_CALL)
                yield {"side": [self._customer.name], "flooding": self._customer.name}

    def _hold_up(self):
        self._node.signal(signal.SIGSTOP)
        time.sleep(STOPPED_S)
        self._node.signal(signal.SIGCONT)

    def _send_to_all_gates(self, switch, datagrams):
        for name in self._layout.io_nodes:
            switch.sendto(datagrams, (self._layout.address[name], plan.VXLAN_PORT))

    @contextlib.contextmanager
    def storm(self):
        if self._me != self._layout.edges[0]:
            yield None
            return
        with storm.raging(self._part.diary, self._world):
            yield {"side": [plan.STORMY.name]}
