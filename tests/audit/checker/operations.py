"""What the operator was told, and whether the site kept working."""

from . import faults
from .record import Violation

RECOVERY_S = 120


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
        until = min(fault["well"], fault["healed"] + RECOVERY_S)
        others = [other for other in excuses.injected if other["start"] < until and (other["down"] or other["cut"])]
        healed = max(each["healed"] for each in [fault, *others])
        if fault["well"] > healed + RECOVERY_S:
            state = next((entry["status"] for entry in record.diary["unwell"] if entry["at"] > healed + 60), None)
            yield Violation("crashes", "recovery", healed, f"not well long after {faults.describe(record, fault)}: {state}")


def check_deaths(record, excuses):
    for death in record.diary["died"]:
        if not any(fault["what"] == "full_disk" and death["machine"] in fault["down"] for fault in excuses.faults_at(death["at"])):
            yield Violation("crashes", "died", death["at"], f"{death['machine']} ended by itself, with {death['status']}")
