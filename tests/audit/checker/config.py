"""Promise 1, and what docs/api.md says of reads, writes and errors."""

import collections
import math

from .. import plan
from .record import Violation

IN_EFFECT_S = 10


def non_linearizable(writes, reads):
    """Finds why no order of a register's operations explains them; yields (time, reason).

    Writes are {value: (start, end)} and reads (value, start, end). No value is written twice, so a write and its reads
    stand together in any order, and Gibbons and Korach's test applies ("Testing shared memories", 1997). If one of such a
    group ended before another began, the register must have held the value all the time between. Otherwise it must have
    held it at some instant when all of them were under way.
    """
    first_end = {value: end for value, (_, end) in writes.items()}
    last_start = {value: start for value, (start, _) in writes.items()}
    for value, start, end in reads:
        if value not in writes or end < writes[value][0]:
            yield end, f"{value} was read, but had not been written"
        else:
            first_end[value], last_start[value] = min(first_end[value], end), max(last_start[value], start)
    spans = sorted((first_end[value], last_start[value], value) for value in writes if first_end[value] < last_start[value])
    instants = sorted((last_start[value], first_end[value], value) for value in writes
                      if first_end[value] >= last_start[value])
    held_until, held = -math.inf, None
    for start, end, value in sorted(spans + instants):
        must_hold_throughout = first_end[value] < last_start[value]
        if (start if must_hold_throughout else end) < held_until:
            yield held_until, f"{held} was there both before and after {value}"
        if must_hold_throughout and end > held_until:
            held_until, held = end, value


def writes_by_value(record):
    return {write["value"]: write for write in record.diary["write"]}


def latest_effect(write):
    return write["at"] if write["outcome"] == "ok" else math.inf


def check_linearizable(record):
    writes, reads = collections.defaultdict(dict), collections.defaultdict(list)
    for write in record.diary["write"]:
        for key in write["keys"]:
            writes[key][write["value"]] = write["start"], latest_effect(write)
    for read in record.diary["read"]:
        for key, value in read["values"].items():
            reads[key].append((value, read["start"], read["at"]))
    for key in reads:
        for at, reason in non_linearizable(writes[key], reads[key]):
            yield Violation("config", "linearizable", at, f"{key}: {reason}")


def announced_markers(record):
    for (customer, peer), connections in record.sessions.items():
        yield customer, peer, sorted((at, value) for connection in connections
                                     for at, announced, _ in record.updates[id(connection)] for prefix in announced
                                     if (value := plan.marker_value(prefix)) is not None)


def check_refusals(record):
    refused = {value: write for value, write in writes_by_value(record).items() if write["outcome"] == "refused"}
    seen = [(read["at"], value) for read in record.diary["read"] for value in read["values"].values()]
    seen += [sighting for _, _, markers in announced_markers(record) for sighting in markers]
    for at, value in sorted(seen):
        if write := refused.pop(value, None):
            yield Violation("config", "refused", at, f"took effect, though it was refused: {write}")


def check_all_or_nothing(record):
    writes = writes_by_value(record)
    together = {tuple(write["keys"]) for write in writes.values() if len(write["keys"]) == 2}
    for read in record.diary["read"]:
        for keys in together:
            if set(keys) <= set(read["values"]) and len({read["values"][key] for key in keys}) > 1:
                yield Violation("config", "all_or_nothing", read["at"], f"half of a write to {keys}: {read['values']}")


def check_in_effect(record, excuses):
    """Peers hear of each acknowledged change, or of a later one, and never again of one that it replaced."""
    writes = writes_by_value(record)
    for customer, peer, markers in announced_markers(record):
        newest = None
        for at, value in markers:
            if customer.name not in writes.get(value, {"keys": []})["keys"]:
                yield Violation("one_owner", "stray_route", at, f"{customer.name} told {peer} of change {value}")
            elif newest and latest_effect(writes[value]) < newest["start"]:
                yield Violation("config", "undone", at, f"{customer.name} told {peer} of {value} after {newest['value']}")
            elif not newest or writes[value]["start"] > newest["start"]:
                newest = writes[value]
        yield from check_delay(record, excuses, customer, peer, markers)


def check_delay(record, excuses, customer, peer, markers):
    later = collections.deque(markers)
    for write in record.diary["write"]:
        if write["outcome"] == "ok" and write["keys"] == [customer.name]:
            while later and later[0][1] < write["value"]:
                later.popleft()
            heard = later[0][0] if later else record.end["at"]
            calm = sum(not excuses.faults_at(at) for at in range(int(write["at"]), int(heard)))
            if calm > IN_EFFECT_S:
                yield Violation("config", "in_effect", write["at"],
                                f"{peer} had not heard of {customer.name}'s change {write['value']} after {calm} calm seconds")
                return
