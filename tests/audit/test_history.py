"""The judges of the site's own history pass a true account, and convict each kind of false one."""

import collections
import copy
from types import SimpleNamespace

import pytest

from .checker import history

SEATS = {"customer": "acme", "not_before": 0, "at": 0, "gate": "io-0", "standby": "io-1", "owner": "host-0",
         "shadow": "host-1", "holders": [], "epoch": 2, "move": {"what": None, "to": None}}
KILL = {"what": "kill_customers_hosts", "down": ["host-0", "host-1"], "start": 20, "well": 25, "end": 27}


def true_account():
    """In a patch, host-2 is drained at 10 s. At 20 s acme loses both its hosts."""
    events = [{"sequence": 6, "kind": "drain", "message": "host-2"},
              {"sequence": 7, "kind": "state_lost", "customer": "acme", "peer": "10.0.0.2", "message": "10.0.0.2"},
              {"sequence": 8, "kind": "node", "message": "host-0 is gone"}]
    row = {"customer": "acme", "effect": "lost_sessions", "sessions_lost": 1, "outage_s": 1}
    site = {"moves": 5, "resets_by_routers": {}, "resets_by_operators": {}, "other_resets": {"acme": 1}}
    diary = collections.defaultdict(list, {
        "followed": [{"start": at, "at": at, "after": 5, "has_gap": False, "later": 0, "events": page}
                     for at, page in [(1, []), (90, copy.deepcopy(events))]],
        "listed": [{"at": 30, "events": events[2:]}],
        "drain": [{"machine": "host-2", "status": 0, "start": 10, "at": 11}],
        "well": [{"start": at, "at": at} for at in [*range(20), *range(25, 90)]],
        "seats": [SEATS],
        "incidents": [{"start": at, "at": at, "incidents": [
            {"unix_ms": 20_000, "age_s": at - 20, "duration_s": 1, "causes": [], "customers": [dict(row)]}]}
            for at in (30, 80)],
        "patch": [{"start": 5, "at": 60, "report": {"patched": 2, "sites": [site]}}],
        "patched": [{"machine": "host-2", "start": 11, "at": 12}, {"machine": "host-3", "start": 50, "at": 51}],
        "counts": [{"start": at, "at": at, "moves": moves} for at, moves in [(4, 0), (13, 1), (49, 4), (61, 6)]]})
    record = SimpleNamespace(diary=diary, start=0, layout=SimpleNamespace(edge_of=lambda _: "edge-0"))
    return SimpleNamespace(record=record, name="acme", customer=SimpleNamespace(name="acme"), has_borders=True,
                           resets=[("bird", 21, "a new session")],
                           sessions={"bird": [SimpleNamespace(established=at) for at in (-5, 21)]},
                           followed=diary["followed"][1]["events"], report=diary["patch"][0]["report"],
                           told=[look["incidents"] for look in diary["incidents"]])


def convictions(story):
    excuses = SimpleNamespace(injected=[KILL])
    found = [each for check in history.OF_THE_SITE for each in check(story.record, excuses)]
    return {each.check for each in found + [each for check in history.OF_A_CUSTOMER for each in check(story, excuses)]}


def in_all_looks(story, **facts):
    for [incident] in story.told:
        incident["customers"][0].update(facts)


LIES = {
    "events: one is skipped": lambda story: story.followed.pop(),
    "events: one comes twice": lambda story: story.followed.append(story.followed[-1]),
    "events: a number is given out again": lambda story: story.followed[-1].update(kind="leading"),
    "events: a drain has none": lambda story: story.followed.pop(0),
    "events: a reset has none": lambda story: story.followed.pop(1),
    "incidents: sessions are forgotten": lambda story: story.told[1][0]["customers"][0].update(sessions_lost=0),
    "incidents: one is dated anew": lambda story: story.told[1][0].update(unix_ms=25_000),
    "incidents: there is none": lambda story: [each.clear() for each in story.told],
    "incidents: a reset is called a failover": lambda story: in_all_looks(story, effect="failed_over"),
    "incidents: an outage is invented": lambda story: in_all_looks(story, outage_s=120),
    "patch_report: a node too many": lambda story: story.report.update(patched=3),
    "patch_report: too few moves": lambda story: story.report["sites"][0].update(moves=2),
    "patch_report: too many moves": lambda story: story.report["sites"][0].update(moves=7),
    "patch_report: no reset": lambda story: story.report["sites"][0]["other_resets"].clear(),
}


def test_a_true_account_passes():
    assert not convictions(true_account())


@pytest.mark.parametrize("lie", LIES)
def test_a_false_one_fails(lie):
    story = true_account()
    LIES[lie](story)
    assert convictions(story) == {lie.split(":")[0]}


def test_resets_that_no_router_saw_fail():
    story = true_account()
    story.resets.clear()
    story.sessions["bird"].pop()
    assert convictions(story) == {"incidents", "patch_report"}
