"""Peers connect to a router that already has a full table, as they do after a reset."""
from harness import passage

KEYS = dict.fromkeys(["perch_first_feed_1_s", "perch_first_feed_28_s"])


def first_feed(run, kind, late_sinks):
    with passage.trial(run, kind, sinks=1, late_sinks=late_sinks) as trial:
        trial.next_stage()
        return passage.named(f"{kind.__name__.lower()}_first_feed_{late_sinks}", trial.next_stage())


def measure(run):
    return first_feed(run, passage.Perch, 1) | first_feed(run, passage.Perch, 28)
