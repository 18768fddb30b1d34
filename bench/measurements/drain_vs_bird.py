"""The time to drain ten full tables and 140 more, over BIRD's to pass one through."""
from harness import at_most

KEYS = {"drain_vs_bird_table": at_most(0.5)}


def measure(run):
    return {"drain_vs_bird_table": run.figure("drain_s") / run.figure("bird_table_s")}
