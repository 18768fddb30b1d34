"""What became of the numbered packets."""

import collections
import functools

from .. import plan
from .record import Violation
from .routing import resets

MOVE_LOSS_S = 0.05
RECONNECTING_S = 5  # the routers wait up to 4 s after an error
ONE_GAP_S = 1  # losses closer than this count as one window


def check_deliveries(record):
    arrived = set()
    for packet in record.packets:
        if packet.event == plan.DAMAGED:
            yield Violation("one_owner", "damaged", packet.at, str(packet))
        elif packet.event == plan.RECEIVED:
            if (packet.where, plan.PLACES[packet.place]) != (packet.customer, plan.FLOWS[packet.flow][1]):
                yield Violation("one_owner", "misdelivered", packet.at, str(packet))
            elif packet[-3:] in arrived:
                yield Violation("one_owner", "duplicated", packet.at, str(packet))
            arrived.add(packet[-3:])


def lost(record):
    arrived = {packet[-3:] for packet in record.packets if packet.event == plan.RECEIVED}
    return [packet for packet in record.packets if packet.event == plan.SENT and packet[-3:] not in arrived]


def windows(packets):
    by_customer = collections.defaultdict(list)
    for packet in packets:
        runs = by_customer[packet.customer]
        if not runs or packet.at - runs[-1][-1].at > ONE_GAP_S:
            runs.append([])
        runs[-1].append(packet)
    return [run for runs in by_customer.values() for run in runs]


def unexcused_windows(record, excuses):
    # A session may time out well after the fault that excuses it, and then takes its routes with it.
    reset_at = [(customer, at) for customer, _, at, _ in resets(record) if excuses.allow_reset(customer, at)]

    @functools.cache
    def allowed(customer, at):
        return excuses.allow_loss(customer, at) or any(
            whose == customer and -0.05 < at - reset < RECONNECTING_S for whose, reset in reset_at)

    return windows(packet for packet in lost(record) if not allowed(plan.CUSTOMERS[packet.customer], round(packet.at, 2)))


def describe(window):
    flows = collections.Counter(" to ".join(plan.FLOWS[packet.flow][:2]) for packet in window)
    return (f"{plan.CUSTOMERS[window[0].customer].name} lost {len(window)} packets in "
            f"{1000 * (window[-1].at - window[0].at):.0f} ms: {dict(flows)}")


def check_losses(record, excuses):
    for window in unexcused_windows(record, excuses):
        if window[-1].at - window[0].at > MOVE_LOSS_S:
            cut = any("cut" in fault or fault["what"] == "isolate" for fault in excuses.faults_at(window[0].at))
            yield Violation("partitions" if cut else "moves", "loss", window[0].at, describe(window))
