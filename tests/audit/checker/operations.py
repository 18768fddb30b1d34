"""What the operator was told, and whether the site kept working."""

import re

from . import faults
from .excuses import deafens
from .record import Violation

RECOVERY_S = 120
NOTICING_S = 3
HUNG_MEMBER_S = 10
MENDING_S = 15  # docs/paths.md: without loss, until a path is clean again


def is_mending(record, fault, drain):
    """Another I/O node lost over 2% until just now, and without it there are too few for a gate and a standby."""
    others = set(record.layout.io_nodes) - {drain["machine"]}
    return (fault["what"] == "loss" and fault["percent"] > 2 and fault["side"][0] in others and len(others) == 2 and
            fault["start"] < drain["at"] < fault["healed"] + MENDING_S)


def is_blocked_for_cause(record, excuses, drain):
    """It found no safe place for some customers while a fault lasted, and says so of each."""
    reasons = re.findall(rf"^  {drain['machine']}: [\w-]+: (.*)", drain["said"], re.MULTILINE)
    is_a_gate = drain["machine"] in record.layout.io_nodes
    if excuses.with_evpn and is_a_gate and reasons and all("has moved four times in 180 s" in reason for reason in reasons):
        return True  # docs/evpn.md
    for fault in excuses.injected:
        if (reasons and is_a_gate and all(reason == "no other I/O node can be its standby" for reason in reasons) and
                is_mending(record, fault, drain)):
            return True
        if not reasons or not fault["start"] < drain["at"] < fault["healed"] + NOTICING_S:
            continue
        if fault["what"] == "overload" and is_a_gate and all("is overloaded" in reason for reason in reasons):
            return True
        if fault["what"] in ("narrow_uplink", "cut_gate_from_standby") and is_a_gate and all("no other I/O node" in reason for reason in reasons):
            return True
        if fault["what"] == "cut_shadows_streams" and all(fault["side"][0] in reason for reason in reasons):
            return True
    return False


def check_drains(record, excuses):
    """The kill that follows each drain excuses no loss and no reset, so the other checks judge it too."""
    for drain in record.diary["drain"]:
        seconds = [*range(int(drain["start"]) + 1, int(drain["at"])), drain["start"], drain["at"]]
        is_deaf = any(deafens(fault, {drain["machine"]}) for at in seconds for fault in excuses.faults_at(at))
        if drain["status"] and not (any(map(excuses.may_hold_up_a_drain, seconds)) or is_deaf or is_blocked_for_cause(record, excuses, drain)):
            yield Violation("drains", "drain_failed", drain["at"], f"{drain['machine']}, with no fault: {drain['said'][-300:]}")
        if drain["left"] and not excuses.may_need_a_drained_node(drain["at"]):
            yield Violation("drains", "left_behind", drain["at"], f"{drain['machine']} still had a part in {drain['left']}")


def check_recovery(record, excuses):
    for fault in excuses.injected:
        # A second fault may have kept the site from getting well.
        until = min(fault["well"], fault["healed"] + RECOVERY_S)
        others = [other for other in excuses.injected if other["start"] < until and (other["down"] or other["cut"])]
        healed = max(each["healed"] for each in [fault, *others])
        if fault["well"] > healed + RECOVERY_S:
            state = next((entry["status"] for entry in record.diary["unwell"] if entry["at"] > healed + 60), None)
            yield Violation("crashes", "recovery", healed, f"not well long after {faults.describe(record, fault)}: {state}")


def check_health(record, excuses):
    """A site is not healthy while an I/O node has lost a switch, or loses much of what it sends there.

    A new leader or a patched node needs time to find that."""
    for fault in (each for each in excuses.injected if each["what"] in ("cut_uplink", "lossy_uplink")):
        patches = [drain for drain in record.diary["drain"] if drain["machine"] in fault["cut"][0]]
        healthy = [look["at"] for look in record.diary["status"] if look["verdict"] == "healthy" and
                   fault["complete"] + NOTICING_S < look["start"] and look["at"] < fault["healed"] - 1 and
                   excuses.has_controllers(look["at"]) and
                   not any(drain["start"] < look["at"] < drain["at"] + 2 * NOTICING_S for drain in patches)]
        if healthy and healthy[-1] > healthy[0] + 1:
            yield Violation("partitions", "false_health", healthy[0], f"{len(healthy)} looks called the site healthy")


def check_hung_members(record, _):
    for hung in record.diary["hung_member"]:
        if looks := [look for look in record.diary["status"] if hung["start"] + HUNG_MEMBER_S < look["start"] and
                     look["at"] < hung["until"] and look["controllers"] == len(record.layout.controllers)]:
            yield Violation("config", "false_health", looks[0]["at"], f"{len(looks)} looks called {hung['machine']} ready, whose etcd hung")


def check_deaths(record, excuses):
    for death in record.diary["died"]:
        if not any(fault["what"] == "full_disk" and death["machine"] in fault["down"] for fault in excuses.faults_at(death["at"])):
            yield Violation("crashes", "died", death["at"], f"{death['machine']} ended by itself, with {death['status']}")
