"""FRR passes a full table from one peer to 28, beside Perch."""
from harness import at_most, passage

KEYS = {"fanout_vs_frr": at_most(0.25)}


def measure(run):
    with passage.trial(run, passage.Frr, sinks=28) as trial:
        figures = passage.named("frr_fanout", trial.next_stage())
    return figures | {"fanout_peers_alone_s": passage.peers_alone_s(run, 28),
                      "fanout_vs_frr": run.figure("perch_fanout_s") / figures["frr_fanout_s"]}
