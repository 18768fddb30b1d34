"""A full table goes in from one peer, into the forwarding table and the shadow, and out to another."""
from harness import at_most, passage

KEYS = {"table_vs_bird": at_most(0.3)}


def measure(run):
    with passage.trial(run, passage.Perch, sinks=1) as trial:
        figures = passage.named("perch_table", trial.next_stage())
    return figures | {"table_peers_alone_s": passage.peers_alone_s(run, 1),
                      "table_vs_bird": figures["perch_table_s"] / run.figure("bird_table_s")}
