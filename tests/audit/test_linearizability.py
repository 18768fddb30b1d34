"""The checker's quick test for linearizability, against the slow and obvious one."""

import random

from .checker.config import non_linearizable


def has_an_order(operations, held=None):
    return not operations or any(
        has_an_order(operations - {each}, each[1]) for each in operations
        if all(each[2] < other[3] for other in operations) and (each[0] == "write" or each[1] == held))


def test_the_test_for_linearizability_agrees_with_trying_every_order():
    chance, verdicts = random.Random(1), []
    for _ in range(5000):
        spans = [(start := chance.random(), start + chance.random() * 0.6) for _ in range(7)]
        writes = dict(enumerate(spans[:3]))
        reads = [(chance.randrange(3), start + 0.2, end + 0.2) for start, end in spans[3:]]
        operations = {("write", value, *span) for value, span in writes.items()} | {("read", *read) for read in reads}
        verdicts.append(has_an_order(operations))
        assert verdicts[-1] == (not list(non_linearizable(writes, reads))), (writes, reads)
    assert 500 < sum(verdicts) < 4500
