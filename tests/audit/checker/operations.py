"""What the operator was told, and whether the site kept working."""

from .. import plan
from .record import Violation


def check_drains(record, excuses):
    """The kill that follows each drain excuses no loss and no reset, so the other checks judge it too."""
    samples = record.diary["placement"]
    for drain in record.diary["drain"]:
        seconds = [*range(int(drain["start"]) + 1, int(drain["at"])), drain["start"], drain["at"]]
        if any(excuses.faults_at(at) for at in seconds if drain["status"] or at == drain["at"]):
            continue
        if drain["status"]:
            yield Violation("drains", "drain_failed", drain["at"], f"{drain['node']}, with no fault: {drain['said']}")
            continue
        after = next((sample for sample in samples if drain["at"] < sample["start"] < sample["at"] < drain["at"] + 0.2), None)
        for name, seats in (after["customers"] if after else {}).items():
            if drain["node"] in (seats["gate"], seats["owner"], seats["shadow"], *seats["holders"]):
                yield Violation("drains", "left_behind", drain["at"], f"{drain['node']} still had a part in {name}: {seats}")


def check_recovery(record):
    for episode in record.diary["episode"]:
        if not episode["recovered"]:
            yield Violation("crashes", "recovery", episode["healed"], f"not well long after the faults: {episode['state'][0]}")


def check_deaths(record, excuses):
    for death in record.diary["died"]:
        if not any(fault["what"] == "full_disk" and death["node"] in fault["down"] for fault in excuses.faults_at(death["at"])):
            yield Violation("crashes", "died", death["at"], f"{death['node']} ended by itself, with {death['status']}")


def check_substance(record):
    """An audit in which nothing happened proves nothing."""
    found = {"a drain that finished": any(not drain["status"] for drain in record.diary["drain"]),
             "an acknowledged change": any(write["outcome"] == "ok" for write in record.diary["write"][1:]),
             "a read": record.diary["read"], "a fault": record.diary["episode"],
             "a packet": any(packet.event == plan.RECEIVED for packet in record.packets),
             "every session": len(record.sessions) == 4 * len(plan.CUSTOMERS),
             "bytes that a peer acknowledged": not any(each.missed_bytes for each in record.connections)}
    for what in (what for what, there in found.items() if not there):
        yield Violation("audit", "substance", record.end["at"], f"the record lacks {what}")
