"""A host dies with 80 customers and 10 million routes."""
from harness import at_most, lab

KEYS = {"crash_gap_ms": at_most(50)}


def measure(run):
    report = lab.play(run, lab.scenario(run, "crash-80"))
    # Packets that a dead host had not answered arrive late, so the interruption shows as a stall.
    return {"crash_gap_ms": max(report["worst_gap_ms"], report["worst_stall_ms"]),
            "crash_packets_lost": report["packets_lost"], "crash_recovery_s": report["recovery_s"]}
