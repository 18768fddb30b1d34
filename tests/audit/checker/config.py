"""Promise 1, and what docs/api.md says of reads, writes and errors."""

import bisect
import collections
import itertools
import math

from .. import plan
from . import policies
from .excuses import LOSES_WRITES
from .record import Violation

IN_EFFECT_S = 10
AVAILABLE_WITHIN_S = 20  # controllers may have to restart, find each other and elect twice: in etcd, and in Perch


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


def spans_of(record, key):
    """When each write may have taken effect. One that was given up may still do so, but not after one whose ticket is later."""
    writes = [write for write in record.diary["write"] if key in write["keys"]]
    acknowledged = sorted((write.get("asked", write["start"]), write["at"]) for write in writes if write["outcome"] == "ok")
    first_end = [*itertools.accumulate((at for _, at in reversed(acknowledged)), min, initial=math.inf)][::-1]
    return {write["value"]: (write["start"], write["at"] if write["outcome"] == "ok" else
                             first_end[bisect.bisect(acknowledged, (write["at"], math.inf))]) for write in writes}


def check_linearizable(record):
    reads = collections.defaultdict(list)
    for read in record.diary["read"]:
        for key, value in read["values"].items():
            reads[key].append((value, read["start"], read["at"]))
    given_up = {write["value"] for write in record.diary["write"] if write["outcome"] == "unknown"}
    for key in reads:
        spans = spans_of(record, key)
        for at, reason in non_linearizable(spans, reads[key]):
            yield Violation("config", "linearizable", at, f"{key}: {reason}")
        for value, start, at in reads[key]:
            if value in given_up and value in spans and spans[value][1] < start:
                yield Violation("config", "undone", at, f"{key}: {value}, which was given up, replaced a later change")


def check_revisions(record):
    """Each change has a revision of its own, and of two that one machine made in turn, the later has the higher."""
    numbered = sorted((write for write in record.diary["write"] if write.get("revision")), key=lambda each: each["revision"])
    last_to_begin = {}
    for write, following in itertools.pairwise(numbered):
        if write["revision"] == following["revision"]:
            yield Violation("config", "revisions", write["at"], f"two changes share a revision: {write} and {following}")
    for write in numbered:
        lower = last_to_begin.setdefault(write["machine"], write)
        if write["at"] < lower["start"]:
            yield Violation("config", "revisions", lower["at"], f"{lower} has a lower revision than the earlier {write}")
        last_to_begin[write["machine"]] = max(lower, write, key=lambda each: each["start"])


def check_available(record, excuses):
    """A majority of controllers that can all talk to each other acknowledges changes."""
    # The operator's last write follows its last change on trial, and the record can be far longer. That time counts if it failed.
    last = max(record.diary["write"], key=lambda write: write["at"], default=None)
    end = last["at"] if last and last["outcome"] == "ok" else record.end
    acknowledged = [record.start, *(write["at"] for write in record.diary["write"]
                                    if write["outcome"] == "ok" and write["at"] > record.start), end]
    for earlier, later in itertools.pairwise(acknowledged):
        if later - earlier > AVAILABLE_WITHIN_S:
            for could, seconds in itertools.groupby(range(int(earlier) + 1, int(later)), excuses.has_a_majority):
                if could and len(seconds := list(seconds)) > AVAILABLE_WITHIN_S:
                    yield Violation("config", "available", seconds[0], f"a majority took no change for {len(seconds)} s")


def check_minority(record, excuses):
    """A controller that never finished joining is no disk of a majority."""
    for fault in (each for each in excuses.injected if each["what"] == "leave_a_minority"):
        for write in record.diary["write"]:
            if write["outcome"] == "ok" and fault["complete"] < write["start"] and write["at"] < fault["healed"] - 1:
                yield Violation("config", "minority", write["at"], f"a minority of the disks acknowledged {write}")


def refusals_among(record, sightings):
    refused = {write["value"]: write for write in record.diary["write"] if write["outcome"] == "refused"}
    forbidden = {write["value"]: write for write in record.diary["forbidden_write"]}
    for at, value in sightings:
        if write := refused.pop(value, None) or forbidden.pop(value, None):
            yield Violation("config", "refused", at, f"took effect, though it was refused: {write}")


def check_refusals(record):
    return refusals_among(record, ((read["at"], value) for read in record.diary["read"] for value in read["values"].values()))


def check_late_requests(record, excuses):
    """A loss of disks takes the memory of tickets with it."""
    for late in record.diary["late"]:
        if late["status"] == 200 and not (late["has_ticket"] and excuses.has_lost_writes(late["at"])):
            yield Violation("config", "late_request", late["at"],
                            f"a late {late['what']}, {'with' if late['has_ticket'] else 'without'} a ticket, was taken")


def check_members(record, excuses):
    """Members that answer from before and after a loss of disks are not of one history."""
    for look in record.diary["members"]:
        straddles = any(fault["what"] in LOSES_WRITES and fault["start"] < look["at"] and look["start"] < fault["healed"]
                        for fault in excuses.injected)
        if len(set(look["digests"].values())) > 1 and not straddles:
            yield Violation("config", "members", look["at"], f"etcd's members differ at revision {look['revision']}: {look['digests']}")


def check_all_or_nothing(record):
    for read in record.diary["read"]:
        if set(plan.PAIR) <= set(read["values"]) and len({read["values"][key] for key in plan.PAIR}) > 1:
            yield Violation("config", "all_or_nothing", read["at"], f"half of a write: {read['values']}")


def changes_heard(story):
    """For each peer and each way in which it can see a change: when it heard of which."""
    for peer in story.updates:
        yield peer, sorted((update.at, value) for update in story.heard(peer) for prefix in update.announced
                           if (value := plan.marker_value(prefix)) is not None)
        if peer != "bird":
            yield f"{peer}, by policy,", sorted(policies.tags(story, peer))


def check_in_effect(story, excuses):
    """Peers hear of each acknowledged change, or of a later one, and never again of one that it replaced."""
    writes = {write["value"]: write for write in story.record.diary["write"] if story.name in write["keys"]}
    spans = spans_of(story.record, story.name)
    for peer, heard in changes_heard(story):
        newest = None
        for at, value in heard:
            if value not in writes:
                yield Violation("one_owner", "stray_route", at, f"{story.name} told {peer} of change {value}")
            elif newest and spans[value][1] < newest["start"]:
                yield Violation("config", "undone", at, f"{story.name} told {peer} of {value} after {newest['value']}")
            elif not newest or writes[value]["start"] > newest["start"]:
                newest = writes[value]
        yield from refusals_among(story.record, heard)
        yield from check_delay(story, excuses, peer, heard, writes)


def check_delay(story, excuses, peer, heard, writes):
    def lets_through(second):
        return story.course.carries(peer.split(",")[0], second) and excuses.lets_config_through(story.customer, second)

    later = collections.deque(heard)
    for write in writes.values():
        if write["outcome"] == "ok" and write["value"]:
            while later and later[0][1] < write["value"]:
                later.popleft()
            seconds = range(int(write["at"]), int(later[0][0] if later else story.record.end))
            if len(seconds) > IN_EFFECT_S and (calm := sum(map(lets_through, seconds))) > IN_EFFECT_S:
                yield Violation("config", "in_effect", write["at"],
                                f"{peer} had not heard of {story.name}'s change {write['value']} after {calm} seconds with no excuse")
                return
