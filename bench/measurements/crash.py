"""A host dies with 80 customers and 10 million routes."""
from harness import at_most, lab

KEYS = {"crash_gap_ms": at_most(50)}


def measure(run):
    report = lab.play(run, lab.scenario(run, "crash-80"))
    return {"crash_gap_ms": report["worst_gap_ms"], "crash_recovery_s": report["recovery_s"]}
