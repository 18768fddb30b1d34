"""The same as first_feed, for the faster rival in each case."""
from harness import passage

from .first_feed import first_feed

KEYS = dict.fromkeys(["bird_first_feed_1_s", "frr_first_feed_28_s"])
OPTIONAL = True


def measure(run):
    return first_feed(run, passage.Bird, 1) | first_feed(run, passage.Frr, 28)
