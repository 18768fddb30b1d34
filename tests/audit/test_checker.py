"""A minute of the audit is clean, and every check fails when that minute's record is doctored."""

import copy
import dataclasses
import itertools
import os
import random
import subprocess
import sys
from pathlib import Path

import pytest

from . import plan
from .checker import violations, wire
from .checker.config import non_linearizable
from .checker.record import load

pytestmark = pytest.mark.alone


def audit(*arguments):
    done = subprocess.run([sys.executable, "-B", "-m", "audit", *arguments], capture_output=True, text=True,
                          env=os.environ | {"PYTHONPATH": str(Path(__file__).parents[1])})
    assert done.returncode == 0, done.stdout + done.stderr


def test_a_controller_goes_on_after_its_clock_is_set_back():
    audit("--minutes", "0.02", "--only", "clock_set_back")


@pytest.fixture(scope="module")
def real(tmp_path_factory):
    folder = tmp_path_factory.mktemp("audit")
    audit("--minutes", "1", "--keep", folder)
    return load(folder)


class Doctor:
    """Alters a copy of a record. Each method's name starts with the check that must then fail."""

    def __init__(self, real):
        self.record = dataclasses.replace(real, diary=copy.deepcopy(real.diary), packets=list(real.packets),
                                          segments=list(real.segments))
        self._diary, self._real = self.record.diary, real
        self.blamed_anyway = set()
        self._calm = real.begin["at"] + 1  # the first fault comes after two seconds
        self._customer = plan.CUSTOMERS[0]
        self._writes = [write for write in self._diary["write"]
                        if write["keys"] == [self._customer.name] and write["outcome"] == "ok"]

    def _last_read(self):
        return self._diary["read"][-1]["values"]

    def _packet(self):
        return next(packet for packet in self.record.packets if packet.event == plan.RECEIVED)

    def _session(self):
        return self._real.sessions[self._customer, "10.0.1.2"][-1]

    def _say(self, kind, body, at=None, connection=None):
        """Has Perch send one more message to a BIRD router."""
        connection = connection or self._session()
        stream = connection.streams[True]
        sequence = stream.first_sequence + 1 + sum(19 + len(message.body) for message in stream.messages)
        data = b"\xff" * 16 + (19 + len(body)).to_bytes(2, "big") + bytes([kind]) + body
        segment = wire.Segment(at or self._real.end["at"] - 0.01, "192.0.2.4", connection.vni, connection.sandbox,
                               connection.peer, sequence % 2**32, 0, wire.ACK, data)
        self.record.segments.append(segment)
        return segment

    def _announce(self, prefix):
        address, length = prefix.split("/")
        self._say(wire.UPDATE, bytes([0, 0, 0, 0, int(length), *map(int, address.split("."))][:5 + int(length) // 8]))

    def _lose(self, start, for_s):
        gone = {packet[-3:] for packet in self.record.packets if packet.event == plan.SENT and 0 < packet.at - start < for_s}
        self.record.packets = [packet for packet in self.record.packets if packet.event == plan.SENT or packet[-3:] not in gone]

    def _fault(self, *faults):
        """Puts these in place of the real faults. What the real ones did is then blamed too, and must not count."""
        self._diary["stall"].clear()
        self._diary["episode"] = [{"at": self._real.end["at"], "recovered": True,
                                   "faults": [fault | {"start": self._real.begin["at"]} for fault in faults]}]
        self.blamed_anyway = set(self.verdict())

    def verdict(self):
        record = dataclasses.replace(self.record)
        if record.segments == self._real.segments:  # spare reading them again
            record.connections, record.updates = self._real.connections, self._real.updates
        return violations(record)

    def linearizable__an_acknowledged_write_is_lost(self):
        self._last_read()[self._customer.name] = self._writes[-2]["value"]

    def linearizable__a_value_from_nowhere(self):
        self._last_read()["shared-0"] = 10**6

    def refused__it_was_stored(self):
        next(write for write in self._diary["write"] if write["value"] == self._last_read()["shared-0"])["outcome"] = "refused"

    def all_or_nothing__half_a_pair(self):
        self._last_read()["pair-1"] = 0

    def undone__an_old_change_comes_back(self):
        self._announce(plan.marker(self._writes[0]["value"]))

    def in_effect__a_change_never_reaches_the_routers(self):
        self._fault()
        self._diary["write"].append(self._writes[0] | {"value": 10**5})

    def damaged__a_packet(self):
        self.record.packets.append(self._packet()._replace(event=plan.DAMAGED))

    def misdelivered__to_another_customer(self):
        self.record.packets.append(self._packet()._replace(where=self._packet().where ^ 1))

    def duplicated__a_packet(self):
        self.record.packets.append(self._packet())

    def loss__with_no_fault(self):
        self._fault()
        self._lose(self._calm, 0.5)

    def loss__while_all_controllers_are_down(self):
        self._fault({"what": "kill", "down": plan.CONTROLLERS})
        self._lose(self._calm, 0.5)

    def loss__while_hosts_are_cut_off_from_the_controllers(self):
        self._fault({"what": "partition", "cut": [[host, name] for host in plan.HOSTS for name in plan.CONTROLLERS]})
        self._lose(self._calm, 0.5)

    def same_bytes__a_retransmission_differs(self):
        sent = self._say(wire.KEEPALIVE, b"")
        self.record.segments.append(dataclasses.replace(sent, data=sent.data[:-1] + b"\2"))

    def one_voice__an_old_owner_speaks(self):
        old = self._session()
        for segment in self._real.segments:
            if (segment.vni, segment.sandbox, segment.peer) == (old.vni, old.sandbox, old.peer) and segment.at < old.established + 1:
                self.record.segments.append(dataclasses.replace(segment, at=segment.at + 0.5, sandbox=(old.sandbox[0], 1)))
        self._say(wire.KEEPALIVE, b"")

    def stray_route__of_another_customer(self):
        self._announce(plan.CUSTOMERS[1].bulk_routes()[0])

    def reset__with_no_fault(self):
        self._fault()
        self._say(wire.NOTIFICATION, b"\4\0")

    def reset__after_one_crash(self):
        self._fault({"what": "kill", "down": [self._diary["placement"][-1]["customers"][self._customer.name]["owner"]]})
        self._say(wire.NOTIFICATION, b"\4\0")

    def unexplained_update__a_route_is_sent_again(self):
        self.record.segments = [dataclasses.replace(segment, at=segment.at - 1000) for segment in self.record.segments]
        self._announce("10.2.0.0/24")

    def withdrawal__of_a_steady_route(self):
        self._fault()
        self._say(wire.UPDATE, bytes([0, 4, 24, 10, 2, 0, 0, 0]))

    def withdrawal__a_reflector_flushed(self):
        self._fault()
        self._diary["reflector"][0] |= {"at": self._calm, "routes": []}

    def dead_route__a_reflector_keeps_it(self):
        last = self._diary["reflector"][-1]
        self._diary["reflector"].append(last | {"start": last["at"] + 130, "at": last["at"] + 130})

    def final_tables__a_route_is_missing(self):
        self.record.end["tables"][self._customer.name]["reflector-frr"].pop()

    def drain_failed__with_no_fault(self):
        self._fault()
        self._diary["drain"].append(self._diary["drain"][0] | {"status": 1, "said": "it timed out"})

    def left_behind__the_node_is_still_an_owner(self):
        self._fault()
        for sample, drain in itertools.product(self._diary["placement"], self._diary["drain"]):
            sample["customers"][self._customer.name]["holders"].append(drain["node"])

    def recovery__never(self):
        self._diary["episode"][0] |= {"recovered": False, "state": ["down"]}

    def died__a_host(self):
        self._diary["died"].append({"at": self._calm, "node": "host-0", "status": -6})

    def substance__the_capture_missed_segments(self):
        sent = [segment for segment in self.record.segments if segment.gate and segment.data and segment.at < self._calm]
        self.record.segments = [each for each in self.record.segments if each != sent[-1]]

    def substance__no_drain_finished(self):
        self._diary["drain"].clear()


@pytest.mark.parametrize("doctoring", [name for name in vars(Doctor) if "__" in name.strip("_")])
def test_a_doctored_record_fails(real, doctoring):
    doctor = Doctor(real)
    getattr(doctor, doctoring)()
    assert doctoring.split("__")[0] in {violation.check for violation in set(doctor.verdict()) - doctor.blamed_anyway}


def has_an_order(operations, held=None):
    return not operations or any(
        has_an_order(operations - {each}, each[1]) for each in operations
        if all(each[2] < other[3] for other in operations) and (each[0] == "write" or each[1] == held))


def test_the_test_for_linearizability_agrees_with_trying_every_order():
    chance, verdicts = random.Random(1), []
    for _ in range(5000):
        spans = [(start := chance.random(), start + chance.random() * 0.6) for _ in range(7)]
        writes = dict(enumerate(spans[:3]))
        reads = [(chance.randrange(3), start + 0.2, end + 0.2) for start, end in spans[3:]]
        operations = {("write", value, *span) for value, span in writes.items()} | {("read", *read) for read in reads}
        verdicts.append(has_an_order(operations))
        assert verdicts[-1] == (not list(non_linearizable(writes, reads))), (writes, reads)
    assert 500 < sum(verdicts) < 4500
