"""What is promised of the table by which a gate forwards: docs/ownership.md, rules 9 to 12."""

import bisect
import math

from .. import plan
from . import faults, packets
from .excuses import HOLD_S
from .record import Violation
from .sessions import RELEARNING_S

TABLE_LASTS_S = 100  # of the 108 for which a gate forwards with no host
OVERTAKING_S = 1  # a withdrawal may overtake a packet that was sent so long before
TAKES_HOSTS = {"kill", "power_off", "pause", "isolate", "power loss", "kill_customers_hosts", "stall_customers_hosts",
               "kill_all_hosts", "lose_both_borders", "lose_a_border_and_a_customer"}


def route_probes(story):
    """When each was sent, to which route, and whether it arrived."""
    entries = [entry for entry in story.record.diary["route_probes"] if entry["customer"] == story.name]
    arrived = {number for entry in entries for number in entry["arrived"]}
    for number, (at, route) in enumerate(probe for entry in entries for probe in entry["sent"]):
        if at < entries[-1]["at"] - 1:
            yield at, story.customer.churned_route(route), number in arrived


def date_withdrawals(entries: list[dict], heard: dict[str, float]) -> dict[str, float]:
    """The latest time at which BIRD can have withdrawn each prefix.

    An entry is written after the withdrawal, long after if the recorder stalls. FRR's capture gives a closer date,
    unless that was before the machine's previous entry, when BIRD had not yet been told to."""
    dates: dict[str, float] = {}
    previous: dict[str | None, float] = {}
    for entry in entries:
        prefix, at, machine = entry["prefix"], entry["at"], entry.get("machine")
        heard_at = heard.get(prefix, math.inf)
        dates[prefix] = heard_at if previous.get(machine, at) < heard_at < at else at
        previous[machine] = at
    return dates


def check_route_probes(story, excuses):
    """A packet that is sent once FRR has heard of a change is forwarded by that change.

    A shadow that is promoted while behind has older routes, until the sessions have restarted."""
    announced, withdrawn, told = {}, {}, set()
    for update in story.heard("frr"):
        for times, prefixes in (announced, update.announced), (withdrawn, update.withdrawn):
            for prefix in prefixes:
                times.setdefault(prefix, update.at)
    ended = date_withdrawals(story.record.diary["withdrawn"], withdrawn)
    lost_at = [packet.at for packet in story.lost]
    for at, prefix, arrived in route_probes(story):
        is_stale = arrived and at > withdrawn.get(prefix, math.inf)
        is_missing = (not arrived and announced.get(prefix, math.inf) < at < ended.get(prefix, math.inf) - OVERTAKING_S
                      and bisect.bisect(lost_at, at - 1) == bisect.bisect(lost_at, at + 1)
                      and not excuses.allow_loss(story.customer, at))
        if (is_stale or is_missing) and prefix not in told and not any(
                peer in plan.ROUTER_ADDRESS and lost - HOLD_S < at < back + RELEARNING_S
                for peer, lost, back in story.course.absences()):
            told.add(prefix)
            what, since = ("had", withdrawn[prefix]) if is_stale else ("lacked", announced[prefix])
            yield Violation("tables", "table_behind", at,
                            f"{story.name}'s gate {what} {prefix}, {1000 * (at - since):.1f} ms after FRR was told")


def takeovers(record, excuses):
    """For each gate that was paused or cut off under probes: those that it forwarded, and those that others did."""
    for entry in record.diary["gate_probes"]:
        for fault in excuses.injected:
            victims = set(fault["down"] or fault.get("side", [])) & set(record.layout.io_nodes)
            if victims and entry["start"] < fault["start"] < entry["at"]:
                # Before and after the fault, either may relay to the other.
                probes = [each for each in entry["probes"] if each["arrived"] < fault["healed"] - 1]
                yield (fault, [each for each in probes if each["via"] in victims],
                       [each for each in probes if each["via"] not in victims and each["sent"] > fault["complete"]])


def check_leases(record, excuses):
    for fault, old, new in takeovers(record, excuses):
        if not old or not new:
            yield Violation("audit", "substance", fault["start"], "the record lacks packets through both gates")
        elif late := [each for each in old if each["sent"] > new[0]["arrived"]]:
            yield Violation("one_owner", "two_gates", late[0]["sent"],
                            f"{late[0]['via']} forwarded {len(late)} packets that were sent after {new[0]}")


def check_hostless(story, excuses):
    """No failure of hosts alone costs a protected customer packets, as its gate forwards."""
    for fault in excuses.injected if story.record.diary["route_probes"] else []:
        start, end = fault["start"], min(fault["well"], fault["start"] + TABLE_LASTS_S)
        if (fault["what"] in TAKES_HOSTS and not fault["cut"] and set(fault["down"]) <= set(story.record.layout.hosts)
                and excuses.is_alone(fault, end) and excuses.was_settled(story.customer, start)):
            for window in packets.windows(packet for packet in story.lost if start < packet.at < end):
                if window[-1].at - window[0].at > packets.MOVE_LOSS_S:
                    yield Violation("crashes", "hostless", window[0].at,
                                    f"{packets.describe(story, window)}, after {faults.describe(story.record, fault)}")
