"""A session's two directions may cross different gateways, whose captures end at different times."""

import pytest

from . import plan
from .checker import wire
from .checker.record import Record
from .test_excuses import LAYOUT

SANDBOX, BORDER = ("100.64.128.1", 50000), (plan.BORDER_A.address, 179)
EDGE = LAYOUT.edges[0]


@pytest.mark.parametrize("end, misses_bytes", [(10, False), (12, True)])
def test_a_capture_must_be_whole_until_the_run_ends_and_no_longer(end, misses_bytes):
    there = [wire.Segment(0, SANDBOX, BORDER, 0, 0, wire.SYN, b""),
             wire.Segment(10.5, SANDBOX, BORDER, 1, 1, wire.ACK, b"abc")]
    back = [wire.Segment(0.1, BORDER, SANDBOX, 0, 1, wire.SYN | wire.ACK, b""),
            wire.Segment(11, BORDER, SANDBOX, 1, 23, wire.ACK, b"")]
    captures = {(edge, name): segments.copy for edge in LAYOUT.edges
                for name, segments in zip(plan.REFLECTORS, [there, back])}
    record = Record({"end": [{"at": end}]}, captures, dict.fromkeys(LAYOUT.edges, []), [])
    record.layout = LAYOUT
    [connection] = wire.connections(record.on_the_core[EDGE, frozenset([SANDBOX[0], BORDER[0]])], SANDBOX[0])
    assert connection.missed_bytes == misses_bytes
