"""What became of the numbered packets."""

import array
import collections
import functools
import itertools

from .. import plan
from .record import Violation

MOVE_LOSS_S = 0.05
RECONNECTING_S = 5  # the routers wait up to 4 s after an error
ONE_GAP_S = 1  # losses closer than this count as one window

Run = collections.namedtuple("Run", "where place customer flow first count")
Packet = collections.namedtuple("Packet", "at flow turn")


def arrivals(entries):
    return ((entry["at"], Run(*run)) for entry in entries for run in entry["arrived"])


def check_deliveries(record):
    for entry in record.diary["damaged"]:
        yield Violation("one_owner", "damaged", entry["at"], str(entry))
    arrived = collections.defaultdict(bytearray)
    for at, run in arrivals(record.diary["traffic"]):
        if run.flow >= len(plan.FLOWS):
            yield Violation("isolation", "forbidden", at, f"a packet {plan.FORBIDDEN[run.flow - len(plan.FLOWS)]}: {run}")
        elif (run.where, run.place) != (run.customer, plan.FLOWS[run.flow][1]):
            yield Violation("one_owner", "misdelivered", at, str(run))
        elif twice := mark(arrived[run.customer, run.flow], run):
            yield Violation("one_owner", "duplicated", at, f"{twice} of {run}, in the second before")


def mark(arrived, run):
    """Says how many of them had arrived before."""
    end = run.first + run.count
    arrived.extend(bytes(max(0, end - len(arrived))))
    before = arrived.count(1, run.first, end)
    arrived[run.first:end] = b"\1" * run.count
    return before


def lost(record, customer):
    entries = record.of_edge("traffic", customer)
    sent = array.array("d", (entry["start"] + ms / 1000 for entry in entries for ms in itertools.accumulate(entry["steps_ms"])))
    arrived = [bytearray(len(sent) // len(plan.FLOWS) + 1) for _ in plan.FLOWS]
    for _, run in arrivals(entries):
        if run.customer == customer.index and run.flow < len(plan.FLOWS):
            mark(arrived[run.flow], run)
    return [Packet(sent[turn], flow, turn) for turn in range(len(sent)) for number, flow in [divmod(turn, len(plan.FLOWS))]
            if not arrived[flow][number]]


def windows(packets):
    found = []
    for packet in packets:
        if not found or packet.at - found[-1][-1].at > ONE_GAP_S:
            found.append([])
        found[-1].append(packet)
    return found


def outages(story):
    """The first and last times of each run of packets of which none arrived."""
    runs = ([packet for _, packet in run] for _, run in itertools.groupby(enumerate(story.lost), lambda each: each[1].turn - each[0]))
    return [(run[0].at, run[-1].at) for run in runs if len(run) >= len(plan.FLOWS)]


def check_order(story, excuses):
    """The record has each second's arrivals, so any fault or stall of a forwarder within that second excuses it."""
    ends = collections.Counter()
    for entry in story.record.of_edge("traffic", story.customer):
        for at, run in arrivals([entry]):
            if run.customer == story.customer.index and run.flow < len(plan.FLOWS):
                if run.first < ends[run.flow] and not excuses.may_reorder(story.customer, entry["start"] - 1, at):
                    yield Violation("moves", "order", at, f"{run} arrived after number {ends[run.flow] - 1}, in the second before")
                ends[run.flow] = max(ends[run.flow], run.first + run.count)


def unexcused_windows(story, excuses):
    # A session may time out well after the fault that excuses it, and then takes its routes with it.
    resets = [at for peer, at, _ in story.resets if story.course.may_reset(peer, at) and not excuses.has_lost(peer, at)
              and not (story.has_borders and peer in plan.BORDER_OF and not excuses.allow_reset(story.customer, at))]  # a border's costs no packet

    @functools.cache
    def allowed(at):
        return any(-0.05 < at - reset < RECONNECTING_S for reset in resets) or excuses.allow_loss(story.customer, at)

    return windows(packet for packet in story.lost if not allowed(round(packet.at, 2)) and
                   not (plan.FLOWS[packet.flow][1] == "far" and story.course.may_lack_the_far_route(packet.at)))


def describe(story, window):
    flows = collections.Counter(" to ".join(plan.FLOWS[packet.flow][:2]) for packet in window)
    return f"{story.name} lost {len(window)} packets in {1000 * (window[-1].at - window[0].at):.0f} ms: {dict(flows)}"


def check_losses(story, excuses):
    for window in unexcused_windows(story, excuses):
        if window[-1].at - window[0].at > MOVE_LOSS_S:
            cut = any(fault["cut"] or fault["what"] == "isolate" for fault in excuses.faults_at(window[0].at))
            yield Violation("partitions" if cut else "moves", "loss", window[0].at, describe(story, window))


def check_floods(record):
    """No burst is documented, so a second's worth is allowed; and half as much again, as each move may start afresh."""
    for flood in record.diary["flood"]:
        if flood["arrived"] > plan.DATA_PPS * (1 + 1.5 * (flood["at"] - flood["start"])):
            yield Violation("isolation", "data_limit", flood["start"], str(flood))
