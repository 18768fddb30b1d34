"""Perch passes a full table from one peer to 28. Its hosts' growth is what a copy of that table takes."""
import time

from harness import at_most, passage

KEYS = {"perch_fanout_s": None, "bytes_per_route_copy": at_most(48)}
SETTLE_S = 4  # the allocator gives pages back over two seconds


def measure(run):
    with passage.trial(run, passage.Perch, sinks=28) as trial:
        before = trial.resident_bytes()
        figures = passage.named("perch_fanout", trial.next_stage())
        time.sleep(SETTLE_S)
        after = trial.resident_bytes()
    owner, shadow = ((after[part] - before[part]) / passage.ROUTES for part in ("owner", "shadow"))
    return figures | {"bytes_per_route_copy": max(owner, shadow), "bytes_per_route_owner": owner, "bytes_per_route_shadow": shadow}
