"""What each fault excuses, on made-up records of a customer on io-0 and host-0, with io-1 and host-1 behind them."""

import collections
import json
from types import SimpleNamespace

import pytest

from . import plan
from .checker import borders, operations, routing, wire
from .checker.excuses import Excuses
from .checker.record import Record
from .checker.sessions import Sessions

ADDRESSES = [f"192.0.2.{n}" for n in range(plan.FEWEST_MACHINES)]
LAYOUT, CUSTOMER = plan.Layout(ADDRESSES), plan.CUSTOMERS[0]
SEATS = {"customer": CUSTOMER.name, "not_before": 0, "at": 1, "gate": "io-0", "standby": "io-1", "owner": "host-0",
         "shadow": "host-1", "holders": [], "move": {"what": None, "to": None}, "protected": True, "epoch": 10}
FAULT_AT = 100
NO_CONTROLLERS = {"what": "kill_controllers", "down": LAYOUT.controllers, "start": 50, "at": 50}
UNPROTECTED = {"not_before": 40, "at": 41, "protected": False}


def down(*names, **facts):
    return {"what": "kill", "down": names} | facts


def cut(side, others, what="partition"):
    return {"what": what, "cut": plan.both_ways(side, others)}


def stall(node, at, for_s):
    return {"machine": node, "node": node, "at": at, "for_s": for_s, "how": "waited for a core"}


def excuses(*faults, changes=(), stalls=(), for_s=20):
    which = [{"episode": 0, "number": n} for n in range(len(faults))]
    diary = {"ready": [{"addresses": ADDRESSES, "start": 0}], "seats": [SEATS, *(SEATS | change for change in changes)],
             "fault": [each | {"start": FAULT_AT, "at": FAULT_AT} | fault for each, fault in zip(which, faults)],
             "healed": [each | {"at": fault.get("until", FAULT_AT + for_s)} for each, fault in zip(which, faults)],
             "well": [{"start": at, "at": at} for at in (97, 130)],
             "status": [{"start": n} for n in range(50 if NO_CONTROLLERS in faults else 200)], "stall": stalls}
    return Excuses(Record(collections.defaultdict(list, json.loads(json.dumps(diary))), {}, {}, []))


def seconds_of_loss(made):
    return sum(made.allow_loss(CUSTOMER, FAULT_AT + 0.025 + n / 20) for n in range(300)) / 20


ONE_FAILURE = {
    "the gate": (down("io-0"), 0.1), "the owner": (down("host-0"), 1), "the shadow": (down("host-1"), 0),
    "the standby": (down("io-1"), 0),
    "the uplink": (cut(["io-0"], ["edge-0"], "cut_uplink"), 0.5),
    "the link from gate to owner": (cut(["io-0"], ["host-0"]), 1),
    "the link from gate to shadow": (cut(["io-0"], ["host-1"]), 0),
    "the link between the hosts": (cut(["host-0"], ["host-1"]), 0),
    "a rack with only the owner in it": (cut(["host-0", "host-4", "io-2"], LAYOUT.nodes), 1)}


@pytest.mark.parametrize("others", [[], [NO_CONTROLLERS]], ids=["with controllers", "without"])
@pytest.mark.parametrize("what", ONE_FAILURE)
def test_one_failure_excuses_a_failover_and_no_reset(what, others):
    fault, seconds = ONE_FAILURE[what]
    made = excuses(fault, *others)
    assert seconds_of_loss(made) == seconds
    assert not made.allow_reset(CUSTOMER, FAULT_AT + 3)
    assert not made.allow_loss(CUSTOMER, FAULT_AT + 0.05, by_a_failover=False)


@pytest.mark.parametrize("made", [
    excuses(down("io-0", "host-1")),
    excuses(down("host-0", "host-1")),
    excuses(down("io-0", "io-1"), NO_CONTROLLERS),
    excuses(down("io-0"), NO_CONTROLLERS, changes=[UNPROTECTED]),
    excuses(down("io-0"), NO_CONTROLLERS, stalls=[stall("io-0", 70, 0.06)]),
    excuses(down("host-0"), cut(["io-0"], ["host-1"])),
    excuses(cut(["io-0", "host-4"], LAYOUT.nodes), cut(["host-0"], ["io-1"])),
], ids=["gate and shadow", "both hosts", "both gates and the controllers", "unprotected", "the standby may be used up",
        "a node and a link", "no gate with enough hosts"])
def test_more_than_that_excuses_a_reset(made):
    assert made.allow_reset(CUSTOMER, FAULT_AT + 3)


@pytest.mark.parametrize("far_ends", [LAYOUT.nodes, ["host-0"], ["edge-0"]], ids=["a node", "a link", "an uplink"])
def test_heavy_loss_excuses_lost_packets_and_no_reset(far_ends):
    made = excuses(cut(["io-0"], far_ends, "loss") | {"percent": 50})
    assert (seconds_of_loss(made), made.allow_reset(CUSTOMER, FAULT_AT + 3)) == (15, False)
    assert not made.allow_loss(CUSTOMER, FAULT_AT + 3, by_a_failover=False)


def test_so_does_a_light_loss():
    made = excuses(down("io-0", what="loss", percent=1, side=["io-0"]))
    assert (seconds_of_loss(made), made.allow_reset(CUSTOMER, FAULT_AT + 3)) == (15, False)


def test_a_partition_that_leaves_gate_and_shadow_together_excuses_only_a_failover():
    made = excuses(cut(["io-0", "host-1"], LAYOUT.nodes))
    assert (seconds_of_loss(made), made.allow_reset(CUSTOMER, FAULT_AT + 3)) == (1, False)
    assert excuses(cut(["io-0", "host-1"], LAYOUT.nodes), changes=[UNPROTECTED]).allow_reset(CUSTOMER, FAULT_AT + 3)


@pytest.mark.parametrize("protected", [True, False])
def test_a_second_fault_is_a_first_once_the_customer_is_protected_again(protected):
    repaired = {"not_before": 82, "at": 83, "shadow": "host-2", "epoch": 14, "protected": protected}
    made = excuses(down("host-1", start=80, at=80), down("host-0"), changes=[repaired])
    assert made.allow_reset(CUSTOMER, FAULT_AT + 3) != protected


def test_both_hosts_may_stall_for_much_less_than_the_hold_time():
    stalled = down("host-0", "host-1", what="stall_customers_hosts")
    assert [excuses(stalled, for_s=for_s).allow_reset(CUSTOMER, FAULT_AT + 3) for for_s in (2, 6)] == [False, True]


@pytest.mark.parametrize("fault, passes", [
    (cut(["controller-0"], LAYOUT.forwarders), True), (down("controller-0"), True), (down("host-1"), True),
    (cut(LAYOUT.controllers, ["io-1"]), True), (cut(LAYOUT.controllers, ["host-0"]), True), (cut(LAYOUT.controllers, ["io-0"]), True),
    (cut(LAYOUT.controllers, ["io-0", "host-0"]), False), (cut(["host-0"], LAYOUT.nodes), False),
    (down("controller-0", "controller-1"), False)])
def test_config_must_get_through_unless_gate_and_owner_are_on_the_minority_side(fault, passes):
    assert excuses(fault).lets_config_through(CUSTOMER, FAULT_AT + 3) == passes


def test_a_lost_reflector_excuses_only_its_own_session():
    made = excuses(down("reflector-frr"))
    assert [made.allow_reset(CUSTOMER, FAULT_AT + 3, peer) for peer in plan.REFLECTORS] == [False, True]
    assert seconds_of_loss(made) == 0


def test_no_fault_excuses_the_reset_of_a_later_session():
    made = excuses(down("host-0", "host-1"), for_s=2)
    assert [made.allow_reset(CUSTOMER, FAULT_AT + 8, "bird", established) for established in (0, FAULT_AT + 3)] == [True, False]


def test_an_owner_that_is_left_alone_keeps_every_session_that_is_not_starved():
    made = excuses(down("io-0", "host-1"))
    assert [made.allow_reset(CUSTOMER, FAULT_AT + 8, is_starved=starved) for starved in (True, False)] == [True, False]
    assert excuses(down("io-0", "host-0")).allow_reset(CUSTOMER, FAULT_AT + 8, is_starved=False)


def test_a_lossy_link_must_be_given_up():
    made = excuses(cut(["io-0"], ["host-0"], "lossy_link") | {"percent": 40})
    assert [made.allow_loss(CUSTOMER, FAULT_AT + after_s) for after_s in (4, 6)] == [True, False]


def test_two_faults_do_not_add_up_if_the_site_was_well_between_them():
    assert not excuses(down("host-1", start=90, at=90, until=95), down("io-0")).allow_reset(CUSTOMER, FAULT_AT + 1)
    assert excuses(down("host-1", start=90, at=90, until=99), down("io-0")).allow_reset(CUSTOMER, FAULT_AT + 1)


def test_two_hosts_and_the_controllers_replace_a_gate_without_its_standby():
    made = excuses(down("io-0", "io-1"))
    assert (seconds_of_loss(made), made.allow_reset(CUSTOMER, FAULT_AT + 3)) == (6, False)


def test_a_cut_between_gates_excuses_nothing_in_a_move_across_it():
    move = {"not_before": 100, "at": 101, "move": {"what": "gate", "to": "io-2"}}
    made = excuses(cut(["io-0"], LAYOUT.io_nodes), NO_CONTROLLERS, changes=[move])
    assert (seconds_of_loss(made), made.allow_reset(CUSTOMER, FAULT_AT + 3)) == (0, False)


def test_a_partition_that_leaves_gate_and_owner_together_excuses_nothing_even_if_they_are_replaced():
    replaced = {"not_before": 100, "at": 101, "gate": "io-1", "standby": "io-2", "owner": "host-1", "epoch": 14}
    made = excuses(cut(["io-0", "host-0"], LAYOUT.nodes, "reject"), changes=[replaced])
    assert (seconds_of_loss(made), made.allow_reset(CUSTOMER, FAULT_AT + 3)) == (0, False)


def test_a_brief_stall_of_the_gate_excuses_no_loss():
    assert seconds_of_loss(excuses(down("io-0", what="pause"), for_s=0.1)) == 0


def test_a_failover_may_take_as_much_longer_as_a_member_waited_for_a_core():
    assert seconds_of_loss(excuses(down("io-0"), stalls=[stall("io-1", FAULT_AT + 0.1, 0.1)])) == 0.2


@pytest.mark.parametrize("epoch, seconds", [(14, 0), (18, 1), (10_000_000, 0)])
def test_only_a_term_that_no_look_showed_may_have_been_anywhere(epoch, seconds):
    later = {"not_before": 99, "at": 102, "epoch": epoch}
    assert seconds_of_loss(excuses(down("host-4"), changes=[later])) == seconds


def test_a_quick_restart_of_all_forwarders_excuses_no_withdrawal():
    assert not excuses(down(*LAYOUT.forwarders), for_s=2).allow_withdrawal(CUSTOMER, FAULT_AT + 3)
    earlier = down("io-0", start=90, at=90, until=95)
    assert not excuses(earlier, down(*LAYOUT.forwarders), for_s=2).allow_withdrawal(CUSTOMER, FAULT_AT + 3)
    assert [excuses(down(*LAYOUT.forwarders), for_s=20).allow_withdrawal(CUSTOMER, FAULT_AT + after_s)
            for after_s in (3, 6)] == [False, True]


@pytest.mark.parametrize("restart_s, after_s, is_excused", [(101, 15, False), (101, 105, False), (101, 110, True), (30, 39, True), (None, 110, False)])
def test_the_routes_of_a_session_that_nobody_closed_go_when_the_peers_timers_run_out(restart_s, after_s, is_excused):
    offer = bytes([wire.CAPABILITIES, 4, wire.GRACEFUL_RESTART, 2, 0x40, restart_s]) if restart_s else b""
    ours = wire.Stream(0)
    ours.messages = [wire.Message(10, wire.OPEN, bytes(9) + bytes([len(offer)]) + offer), wire.Message(FAULT_AT, wire.KEEPALIVE, b"")]
    session = SimpleNamespace(established=10, ended=None, streams={True: ours})
    story = SimpleNamespace(customer=CUSTOMER, lost=[], sessions={name: [session] for name in plan.REFLECTORS})
    assert Sessions(story, excuses(down(*LAYOUT.forwarders), for_s=120)).may_withdraw(FAULT_AT + after_s) == is_excused


@pytest.mark.parametrize("hosts, controllers, for_s, after_s, is_excused", [
    (2, 2, 60, 30, True), (2, 2, 60, 25, False), (2, 1, 60, 30, False), (1, 3, 60, 30, False), (2, 3, 20, 30, False)])
def test_they_also_go_if_no_leader_could_replace_both_hosts(hosts, controllers, for_s, after_s, is_excused):
    offer = bytes([wire.CAPABILITIES, 4, wire.GRACEFUL_RESTART, 2, 0x40, 21])
    ours = wire.Stream(0)
    ours.messages = [wire.Message(10, wire.OPEN, bytes(9) + bytes([len(offer)]) + offer), wire.Message(FAULT_AT, wire.KEEPALIVE, b"")]
    session = SimpleNamespace(established=10, ended=None, streams={True: ours})
    story = SimpleNamespace(customer=CUSTOMER, lost=[], sessions={name: [session] for name in plan.REFLECTORS})
    fault = down("io-2", *LAYOUT.hosts[:hosts], *LAYOUT.controllers[:controllers])
    assert Sessions(story, excuses(fault, for_s=for_s)).may_withdraw(FAULT_AT + after_s) == is_excused


@pytest.mark.parametrize("what, after_s, is_excused", [("routers_away", 70, False), ("routers_away", 105, True), ("cut", 105, False)])
def test_the_routes_of_a_router_that_stays_away_go_when_a_replacement_gives_it_up(what, after_s, is_excused):
    ours = wire.Stream(0)
    ours.messages = [wire.Message(FAULT_AT, wire.KEEPALIVE, b"")]
    session = SimpleNamespace(established=10, ended=None, streams={True: ours})
    story = SimpleNamespace(customer=CUSTOMER, lost=[], sessions={name: [session] for name in plan.ROUTER_ADDRESS})
    faults = cut(LAYOUT.io_nodes, LAYOUT.edges) | {"what": what}
    assert Sessions(story, excuses(faults, for_s=135)).may_withdraw(FAULT_AT + after_s) == is_excused


def test_a_majority_is_controllers_that_run_and_reach_each_other():
    link = cut(["controller-0"], ["controller-1"])
    assert excuses(link).has_a_majority(FAULT_AT + 3)
    assert not excuses(link, down("controller-2")).has_a_majority(FAULT_AT + 3)
    assert excuses(link, down("controller-2")).has_a_majority(FAULT_AT + 25)


def test_a_reset_that_frees_a_port_ends_the_earlier_connection():
    ours, theirs = ("10.0.2.1", 50287), ("10.0.2.2", 179)
    sent = [(ours, 1, wire.SYN), (theirs, 7, wire.SYN | wire.ACK), (ours, 900, wire.SYN), (theirs, 8, wire.ACK), (ours, 2, wire.RST),
            (ours, 900, wire.SYN), (theirs, 70, wire.SYN | wire.ACK), (ours, 901, wire.RST)]
    segments = [wire.Segment(at, source, theirs if source == ours else ours, sequence, 0, flags, b"")
                for at, (source, sequence, flags) in enumerate(sent)]
    assert [each.ended[0] for each in wire.connections(segments, ours[0])] == [4, 7]


def session(established, *spoke_at, ended=None):
    ours = wire.Stream(0)
    ours.messages = [wire.Message(at, wire.KEEPALIVE, b"") for at in (established, *spoke_at)]
    return SimpleNamespace(established=established, ended=ended and (ended, "FIN from Perch"), streams={True: ours})


@pytest.mark.parametrize("what, other, is_excused", [
    ("routers_away", session(10, 148), True), ("cut", session(10, 148), False),
    ("routers_away", session(10, 140), False), ("routers_away", session(10, 148, ended=149), False)])
def test_a_sandbox_whose_routers_are_away_serves_only_while_it_speaks_to_both_reflectors(what, other, is_excused):
    story = SimpleNamespace(customer=CUSTOMER, lost=[], sessions=dict(zip(plan.REFLECTORS, [[session(10, 148)], [other]])))
    assert Sessions(story, excuses(cut(LAYOUT.io_nodes, ["edge-0"], what), for_s=135)).lacks_only_its_routers(150) == is_excused


@pytest.mark.parametrize("withdrawn_at, announced_at, convicted", [
    ([109], [236], []), ([109], [236, 237], [237]), ([109], [200], [200]), ([109], [280], [280]), ([], [236], [236]), ([50], [236], [236])])
def test_a_route_that_went_with_its_router_is_announced_once_when_that_returns(withdrawn_at, announced_at, convicted):
    route, reflector = ["10.1.0.0/24"], plan.REFLECTORS[0]
    updates = [SimpleNamespace(at=at, announced=[] if at in withdrawn_at else route, withdrawn=route if at in withdrawn_at else [])
               for at in [11, *withdrawn_at, *announced_at]]
    story = SimpleNamespace(customer=CUSTOMER, name=CUSTOMER.name, lost=[], resets=[], record=SimpleNamespace(start=0),
                            sessions={"bird": [session(10, ended=109), session(235)]}, updates={reflector: [updates]})
    story.course = Sessions(story, excuses(cut(LAYOUT.io_nodes, ["edge-0"], "routers_away"), for_s=135))
    assert [violation.at for violation in routing.check_updates(story, None)] == convicted


@pytest.mark.parametrize("lossy, percent, after_s, is_excused", [
    ("io-2", 20, 10, True), ("io-2", 20, 16, False), ("io-2", 1, 10, False), ("io-1", 20, 10, False), ("host-2", 20, 10, False)])
def test_a_drain_may_find_no_standby_while_the_only_one_is_still_graded_lossy(lossy, percent, after_s, is_excused):
    made = excuses(cut([lossy], LAYOUT.nodes, "loss") | {"side": [lossy], "percent": percent})
    drain = {"machine": "io-1", "at": FAULT_AT + 20 + after_s, "said": "  io-1: audit-0: no other I/O node can be its standby"}
    assert operations.is_blocked_for_cause(SimpleNamespace(layout=LAYOUT), made, drain) == is_excused


@pytest.mark.parametrize("after_s, is_excused", [(2, True), (4.3, False)])
def test_a_drain_may_find_no_standby_until_a_mended_path_has_been_measured_again(after_s, is_excused):
    made = excuses(cut([], [], "narrow_uplink") | {"side": ["io-2"]})
    drain = {"machine": "io-1", "at": FAULT_AT + 20 + after_s, "said": "  io-1: audit-0: no other I/O node can be its standby"}
    assert operations.is_blocked_for_cause(SimpleNamespace(layout=LAYOUT), made, drain) == is_excused


@pytest.mark.parametrize("is_shown", [False, True])
def test_an_owners_crash_beside_a_cut_shadow_excuses_a_reset_only_once_the_api_has_shown_the_cut(is_shown):
    made = excuses(cut(["host-0"], ["host-1"], "cut_owner_from_shadow"), down("host-0", start=FAULT_AT + 1, at=FAULT_AT + 1),
                   changes=[{"not_before": FAULT_AT, "at": FAULT_AT + 0.8, "protected": False}] * is_shown)
    assert made.allow_reset(CUSTOMER, FAULT_AT + 2) == is_shown


@pytest.mark.parametrize("restart_s, how, is_excused", [
    (20, "RST from Perch", True), (76, "RST from Perch", False), (20, "NOTIFICATION 04/00 from Perch", False)])
def test_a_replaced_border_may_end_a_session_only_to_renew_its_short_offer(restart_s, how, is_excused):
    offer = SimpleNamespace(body=bytes(10) + bytes([wire.CAPABILITIES, 4, wire.GRACEFUL_RESTART, 2, 0, restart_s]))
    ended = SimpleNamespace(streams={True: SimpleNamespace(first=lambda _: offer)}, ended=(FAULT_AT, how))
    assert borders.is_renewed(ended) == is_excused
