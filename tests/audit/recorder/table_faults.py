"""Faults of the table by which a gate forwards, and of its lease."""

import contextlib
import json
import socket
import time

from .. import plan
from . import traffic
from .chores import Chores, wait_for
from .faults import Faults
from .machines import start

LOST_PERCENT = 20
PORT = 9002


class TableFaults(Faults):
    def lose_table_changes(self):
        """And as much of all else that the owner sends there."""
        link = self._seats["owner"], self._seats[self._aim]
        return self._dropping([link], f"numgen random mod 100 < {LOST_PERCENT}", percent=LOST_PERCENT)

    @contextlib.contextmanager
    def capture(self):
        """Which takes the customer out of the kernel."""
        if self._me != self._layout.edges[0]:
            yield None
            return
        kit = self._part.kit
        reader = start(self._part.out / "capture.log", kit.programs / "perch", "--config", kit.keys / "admin.yaml",
                       "capture", self._customer.name, "-w", self._part.scratch / f"{time.time()}.pcapng")
        yield {"side": [self._customer.name]}
        reader.kill()
        reader.wait()

    def _set_forwarding(self, where):
        site = self._api.get("site").get("config")
        return site and not self._api.perch(
            "apply", "-f", "-", text=json.dumps({"site": site | {"forwarding": where}})).returncode

    @contextlib.contextmanager
    def forward_on_hosts(self):
        if self._me != self._layout.edges[0] or not wait_for(lambda: self._set_forwarding("host"), 5):
            yield None
            return
        yield {"side": ["the site"]}
        wait_for(lambda: self._set_forwarding("gate"), 60)

    @contextlib.contextmanager
    def address_every_gate(self):
        """The switch sends each I/O node packets of its own, as one that has not learned of a failover would."""
        def take_turn():
            for name in self._layout.io_nodes:
                packet = traffic.ip_packet(plan.ROUTER_ADDRESS["bird"], "10.2.0.1", len(sent).to_bytes(4, "big"), PORT)
                sent.append({"via": name, "sent": time.time()})
                switch.sendto(traffic.in_vxlan(customer.vni("bird"), mac, packet),
                              (self._layout.address[name], plan.VXLAN_PORT))
            arrived.extend(sent[int.from_bytes(data, "big")] | {"arrived": time.time()}
                           for data in traffic.waiting_at(receiver))

        customer, sent, arrived = self._customer, [], []
        if self._me != self._layout.edge_of(customer):
            yield None
            return
        mac = self._world.identities[customer.name]["mac"]
        with (socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as switch,
              traffic.open_socket(f"frr-{customer.index}", PORT) as receiver, Chores() as chores):
            chores.repeat(0.001, take_turn)
            yield None
        self._part.diary.write("gate_probes", customer=customer.name, start=sent[0]["sent"], probes=arrived)
