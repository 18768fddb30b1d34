"""Whether a record shows enough to judge. An audit in which nothing happened proves nothing."""

import itertools

from .. import plan
from . import faults, security
from .record import Violation

LONGEST_WITHOUT_A_DRAIN_S = 240
LONG_RUN_S = 180
MOST_STARVED = 1 / 3  # of its time
LONG_ENOUGH_FOR_THE_GUEST_S = 600  # faults get in the way of half its steps


def missing_machines(record):
    diary = record.diary
    if not diary["ready"]:
        return ["every machine"]
    punctual = {entry["machine"] for entry in diary["ready"] if entry["at"] < record.start + 1}
    finished = {entry["machine"] for entry in diary["end"] + diary["totals"]} | set(record.layout.nodes + record.layout.labs)
    return [f"{name} from start to end" for name in record.layout.machines if name not in punctual & finished]


def of_any_run(record):
    diary = record.diary
    drained = [record.start, *(drain["at"] for drain in diary["drain"] if not drain["status"]), record.end]
    pauses = [later - earlier for earlier, later in itertools.pairwise(drained)]
    return {"drains throughout": len(pauses) > 1 and max(pauses) < LONGEST_WITHOUT_A_DRAIN_S,
            "an acknowledged change": any(write["outcome"] == "ok" for write in diary["write"][1:]),
            "a read": diary["read"], "a fault": diary["fault"],
            "a packet": any(entry["arrived"] for entry in diary["traffic"]),
            "a customer with a standby gate": any(seen["protected"] and seen["standby"] for seen in diary["seats"])}


def of_a_tour(record):
    struck = {fault.get("name") for fault in record.diary["fault"]}
    return {f"the episode {name}": name in struck and (name != "patch" or record.diary["patch"])
            for name in record.diary["ready"][0]["tour"]}


def of_a_long_run(record):
    diary = record.diary
    endings = {trial["ending"] for trial in diary["trial"] if trial["reads"]}
    loaded = sum(entry["packets_per_s"] > 0 for entry in diary["load"])
    return ({f"an answer to '{what}'": False for what in security.never_judged(record)} |
            {f"a trial that ends in a {ending}": ending in endings for ending in plan.ENDINGS} |
            {"enough CPU: starved nodes excused too much": faults.starved_seconds(record) < MOST_STARVED * (record.end - record.start)} |
            {"the lab's load, most of the time": not diary["ready"][0]["with_lab"] or 2 * loaded > len(diary["load"])})


def check_record(record, guest_steps):
    wanted, length_s = of_any_run(record) | of_a_tour(record), record.end - record.start
    if length_s > LONG_RUN_S:
        wanted |= of_a_long_run(record)
    if length_s > LONG_ENOUGH_FOR_THE_GUEST_S:
        wanted |= {f"the guest's {step}, undisturbed": guest_steps[step] for step in [*plan.MISDEEDS, "deletion"]}
    for what in (what for what, there in wanted.items() if not there):
        yield Violation("audit", "substance", record.end, f"the record lacks {what}")


def check_capture(story, _):
    for peer, connections in story.connections.items():
        if not story.sessions[peer] or any(each.missed_bytes for each in connections):
            yield Violation("audit", "substance", story.record.end, f"the record lacks bytes that {story.name} sent to {peer}")
