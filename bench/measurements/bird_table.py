"""BIRD passes a full table from one peer to another."""
from harness import passage

KEYS = {"bird_table_s": None}


def measure(run):
    with passage.trial(run, passage.Bird, sinks=1) as trial:
        return passage.named("bird_table", trial.next_stage())
