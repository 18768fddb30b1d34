"""What the operator was told, whether the site kept working, and whether the record shows enough to judge."""

import itertools

from . import faults, security
from .record import Violation

RECOVERY_S = 120
LONGEST_WITHOUT_A_DRAIN_S = 240
LONG_ENOUGH_FOR_ALL_ATTEMPTS_S = 180


def check_drains(record, excuses):
    """The kill that follows each drain excuses no loss and no reset, so the other checks judge it too."""
    for drain in record.diary["drain"]:
        seconds = [*range(int(drain["start"]) + 1, int(drain["at"])), drain["start"], drain["at"]]
        if drain["status"] and all(map(excuses.is_calm, seconds)):
            yield Violation("drains", "drain_failed", drain["at"], f"{drain['machine']}, with no fault: {drain['said']}")
        if drain["left"] and excuses.is_calm(drain["at"]):
            yield Violation("drains", "left_behind", drain["at"], f"{drain['machine']} still had a part in {drain['left']}")


def check_recovery(record, excuses):
    for fault in excuses.injected:
        # A second fault may have kept the site from getting well.
        healed = max(other["healed"] for other in excuses.injected if other["start"] < fault["healed"] + RECOVERY_S and
                     other["start"] < fault["well"] and other["down"] + other["cut"] or other is fault)
        if fault["well"] > healed + RECOVERY_S:
            state = next((entry["status"] for entry in record.diary["unwell"] if entry["at"] > healed + 60), None)
            yield Violation("crashes", "recovery", healed, f"not well long after {faults.describe(record, fault)}: {state}")


def check_deaths(record, excuses):
    for death in record.diary["died"]:
        if not any(fault["what"] == "full_disk" and death["machine"] in fault["down"] for fault in excuses.faults_at(death["at"])):
            yield Violation("crashes", "died", death["at"], f"{death['machine']} ended by itself, with {death['status']}")


def missing_machines(record):
    diary = record.diary
    if not diary["ready"]:
        return ["every machine"]
    punctual = {entry["machine"] for entry in diary["ready"] if entry["at"] < record.start + 1}
    finished = {entry["machine"] for entry in diary["end"] + diary["totals"]} | set(record.layout.nodes + record.layout.labs)
    return [f"{name} from start to end" for name in record.layout.machines if name not in punctual & finished]


def check_substance(record, _):
    """An audit in which nothing happened proves nothing."""
    diary = record.diary
    drained = [record.start, *(drain["at"] for drain in diary["drain"] if not drain["status"]), record.end]
    found = {"drains throughout": len(drained) > 2 and all(b - a < LONGEST_WITHOUT_A_DRAIN_S for a, b in itertools.pairwise(drained)),
             "an acknowledged change": any(write["outcome"] == "ok" for write in diary["write"][1:]),
             "a read": diary["read"], "a fault": diary["fault"],
             "a packet": any(entry["arrived"] for entry in diary["traffic"])}
    if record.end - record.start > LONG_ENOUGH_FOR_ALL_ATTEMPTS_S:
        found |= {f"an answer to '{what}'": False for what in security.never_judged(record)}
        found["the lab's load, most of the time"] = (
            not diary["ready"][0]["with_lab"] or 2 * sum(entry["packets_per_s"] > 0 for entry in diary["load"]) > len(diary["load"]))
    for what in (what for what, there in found.items() if not there):
        yield Violation("audit", "substance", record.end, f"the record lacks {what}")


def check_capture(story, _):
    for peer, connections in story.connections.items():
        if not story.sessions[peer] or any(each.missed_bytes for each in connections):
            yield Violation("audit", "substance", story.record.end, f"the record lacks bytes that {story.name} sent to {peer}")
