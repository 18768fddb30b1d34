"""The checks of gates' tables, racks and joins can fail, on made-up records."""

import collections
from types import SimpleNamespace

import pytest

from .checker import config, repairs, tables
from .checker.packets import Packet
from .test_excuses import CUSTOMER, FAULT_AT, LAYOUT, down, excuses

ROUTE = CUSTOMER.churned_route(7)


def record(**diary):
    return SimpleNamespace(diary=collections.defaultdict(list, diary), layout=LAYOUT, clock=str)


def story(lost_s=0, resets=(), **diary):
    """FRR hears of a route at 10 s, and of its withdrawal at 13 s. Any loss begins with the fault."""
    updates = [SimpleNamespace(at=10, announced=[ROUTE], withdrawn=[]),
               SimpleNamespace(at=13, announced=[], withdrawn=[ROUTE])]
    return SimpleNamespace(record=record(**diary), customer=CUSTOMER, name=CUSTOMER.name, heard=lambda _: updates,
                           lost=[Packet(FAULT_AT + (1 + n) / 100, 0, n) for n in range(int(100 * lost_s))],
                           resets=resets, course=SimpleNamespace(absences=list))


@pytest.mark.parametrize("at, arrives, is_wrong", [
    (9.9, False, False), (10.001, True, False), (10.001, False, True), (13.001, False, False), (13.001, True, True)])
def test_a_gate_must_forward_by_what_a_peer_has_heard(at, arrives, is_wrong):
    made = story(route_probes=[{"customer": CUSTOMER.name, "at": 20, "sent": [[at, 7]], "arrived": [0] * arrives}],
                 withdrawn=[{"prefix": ROUTE, "at": 12.9}])
    assert any(tables.check_route_probes(made, excuses())) == is_wrong


@pytest.mark.parametrize("ordered_after, at, is_wrong", [(12.9, 13.001, False), (12.9, 11.9, True), (30, 13.001, True)])
def test_a_withdrawal_that_was_noted_late_counts_from_when_a_peer_heard_it(ordered_after, at, is_wrong):
    made = story(route_probes=[{"customer": CUSTOMER.name, "at": 40, "sent": [[at, 7]], "arrived": []}],
                 withdrawn=[{"prefix": CUSTOMER.churned_route(6), "at": ordered_after}, {"prefix": ROUTE, "at": 35}])
    assert any(tables.check_route_probes(made, excuses())) == is_wrong


@pytest.mark.parametrize("old_until_s, checks", [(0.07, []), (0.09, ["two_gates"]), (None, ["substance"])])
def test_a_paused_gate_must_stop_before_its_successor_starts(old_until_s, checks):
    probes = [{"via": via, "sent": FAULT_AT + after_s, "arrived": FAULT_AT + after_s + 0.001}
              for via, after_s in [("io-0", old_until_s), ("io-1", 0.08)] if after_s]
    made = record(gate_probes=[{"start": FAULT_AT - 1, "at": FAULT_AT + 5, "probes": probes}])
    assert [each.check for each in tables.check_leases(made, excuses(down("io-0", what="pause")))] == checks


@pytest.mark.parametrize("victim, lost_s, is_wrong", [
    ("host-0", 0.04, False), ("host-0", 0.1, True), ("io-0", 1, False)])
def test_a_lost_host_must_cost_no_packets(victim, lost_s, is_wrong):
    assert any(tables.check_hostless(story(lost_s, route_probes=[{}]), excuses(down(victim)))) == is_wrong


@pytest.mark.parametrize("harm, is_wrong", [
    ({"lost_s": 0.4}, False), ({"lost_s": 0.6}, True), ({"resets": [("bird", FAULT_AT + 9, "FIN")]}, True)])
def test_a_lost_rack_must_cost_half_a_second_and_no_session(harm, is_wrong):
    assert any(repairs.check_racks(story(**harm), excuses(down("io-0", "host-3", what="lose_a_rack")))) == is_wrong


@pytest.mark.parametrize("start, is_wrong", [(FAULT_AT - 1, False), (FAULT_AT + 1, True)])
def test_a_minority_must_acknowledge_nothing(start, is_wrong):
    made = record(write=[{"outcome": "ok", "start": start, "at": FAULT_AT + 2}])
    assert any(config.check_minority(made, excuses(down("controller-1", what="leave_a_minority")))) == is_wrong
