"""What docs/revisions.md says of changes that await confirmation, and of rolling one back."""

from .. import plan
from .record import Violation

LAPSING_S = 3  # beyond its time, while there is a leader
CLOCK_RATE = 0.9  # no node's clock runs more than a tenth faster than another's


def is_kept(trial):
    return trial["ending"] == "confirm" and trial["status"] == 200


def may_be_kept(trial):
    return trial["ending"] == "confirm" and trial["status"] != 409


def wrong_with(trial, read, excuses):
    if read["value"] not in (trial["before"], trial["value"]):
        return "something else had taken its place"
    if read["value"] == trial["before"]:
        if is_kept(trial):
            return "it was undone, though confirmed"
        if trial["ending"] != "rollback" and read["at"] < trial["start"] + CLOCK_RATE * plan.CONFIRM_WITHIN_S:
            return "it was undone before its time"
    elif trial["ending"] == "rollback" and trial["status"] == 200:
        return "it was still there after its rollback"
    elif not may_be_kept(trial):
        led_s = sum(map(excuses.has_controllers, range(int(trial["applied"]), int(read["start"]))))
        if led_s > plan.CONFIRM_WITHIN_S + LAPSING_S:
            return "it did not lapse"
    return None


def check_trials(record, excuses):
    """Other customers' changes pass a trial. That its undoing leaves them alone is for the checks of their reads."""
    for trial in record.diary["trial"]:
        name = f"revision {trial['revision']} ({trial['ending']}, {trial['status']})"
        for read in trial["reads"]:
            if wrong := wrong_with(trial, read, excuses):
                yield Violation("config", "confirming", read["at"], f"{name}: {wrong}")
                break
        intrusion = trial.get("intrusion", {})
        if intrusion.get("status") == 200 and intrusion["at"] < trial["start"] + CLOCK_RATE * plan.CONFIRM_WITHIN_S:
            yield Violation("config", "confirming", trial["applied"], f"{name}: another change of its customer was let in")
