"""Whether the site got round a fault while it lasted, and did not merely wait for its end."""

import itertools

from . import faults, packets
from .excuses import API_LAG_S, HOST_CRASH_S
from .record import Violation

REPLACING_S = 15  # an election, a replacement from config, and its routers' tables
LOST_RACK_S = 0.5
PROTECTING_S = 20  # docs/controller.md gives up on a copy after 15 s without progress
# Of the customer at which an episode is aimed, as two of its members are left that can go on.
LONGEST_GAP_S = dict.fromkeys([
    "promote_a_shadow_without_orders", "fail_over_to_a_standby_without_orders", "gate_after_a_promotion",
    "stall_beside_a_cut_off_standby", "lose_gate_and_standby", "lose_gate_and_shadow", "lose_owner_and_standby",
    "deafen_gate_and_shadow", "move_to_a_lost_standby", "lose_owner_and_standby_without_controllers",
    "break_the_gates_stream_and_lose_the_owner", "break_the_gates_stream_and_lose_the_gate",
    "break_the_standbys_stream_and_lose_the_gate", "promote_a_shadow_behind_the_table"], 3) | {
    "restart_hosts_of_a_gate_without_orders": REPLACING_S}


def longest_within(spans, start, end):
    return max((min(last, end) - max(first, start) for first, last in spans), default=0)


def gaps(story):
    return [(window[0].at, window[-1].at) for window in packets.windows(story.lost)]


def check_ownerless(story, excuses):
    """Processes were killed, and their machines say so. A host, an I/O node and a majority of the controllers are left."""
    for first, last in gaps(story):
        if (seconds := sum(map(excuses.could_replace_the_killed, range(int(first) + 1, int(last))))) > REPLACING_S:
            yield Violation("one_owner", "ownerless", first, f"{story.name} was down for {seconds} s in which the site could have served it")


def check_second_faults(story, excuses):
    for _, steps in itertools.groupby(excuses.injected, key=lambda fault: fault.get("episode")):
        first, *_ = steps = list(steps)
        if first.get("name") in LONGEST_GAP_S and first["aimed_at"] == story.name and excuses.was_settled(story.customer, first["start"]):
            if (gap_s := longest_within(gaps(story), first["start"], max(each["healed"] for each in steps))) > LONGEST_GAP_S[first["name"]]:
                yield Violation("crashes", "second_fault", first["start"], f"{story.name} lost packets for {gap_s:.1f} s in {first['name']}")


def check_rebuilding(story, excuses):
    """The last routes keep forwarding while a replacement rebuilds, even if no copy is left."""
    for fault in (each for each in excuses.injected if each["what"] == "kill_customers_hosts"):
        for gap in gaps(story) if excuses.is_alone(fault, fault["well"]) else []:
            if (gap_s := longest_within([gap], fault["complete"], fault["well"])) > HOST_CRASH_S:
                yield Violation("crashes", "rebuilding", gap[0], f"{story.name} lost packets for {gap_s:.1f} s while it was rebuilt")


def check_racks(story, excuses):
    """A lost rack resets no session, even while another is being patched."""
    for fault in (each for each in excuses.injected if each["what"] == "lose_a_rack" and excuses.is_alone(each, each["healed"])):
        start, end = fault["start"], fault["healed"]
        for peer, at, how in story.resets:
            if start < at < fault["end"]:
                yield Violation("crashes", "lost_rack", at, f"{story.name} with {peer}: {how}")
        if (gap_s := longest_within(gaps(story), fault["complete"], end)) > LOST_RACK_S + excuses.stalled_s(start, start + 1):
            yield Violation("crashes", "lost_rack", start, f"{story.name} lost packets for {gap_s:.1f} s")


def unprotected_spans(story):
    """From the first look that showed it to the last."""
    looks = [seen for seen in story.record.diary["seats"] if seen["customer"] == story.name]
    shown = zip(looks, [seen["not_before"] for seen in looks[1:]] + [story.record.end])
    for protected, spell in itertools.groupby(shown, key=lambda each: each[0]["protected"]):
        if not protected:
            spell = list(spell)
            yield spell[0][0]["at"], spell[-1][1]


def check_protection(story, excuses):
    """A shadow that its owner cannot reach is replaced, as there are other hosts."""
    for fault in (each for each in excuses.injected if each["what"] == "cut_owner_from_shadow"):
        if (for_s := longest_within(unprotected_spans(story), fault["start"], fault["healed"])) > PROTECTING_S:
            yield Violation("crashes", "unprotected", fault["start"],
                            f"{story.name} for {for_s:.0f} s after {faults.describe(story.record, fault)}")


def check_drained_protection(story, excuses):
    """A drain that exits 0 beside a fault leaves its customers as protected as before, unless a fault came or went meanwhile."""
    for drain in (each for each in story.record.diary["drain"] if not each["status"]):
        if (any(drain["start"] < first < drain["at"] + API_LAG_S < last for first, last in unprotected_spans(story))
                and any(fault["start"] < drain["at"] < fault["healed"] for fault in excuses.injected)
                and not excuses.has_news(drain["start"], drain["at"] + API_LAG_S)
                and excuses.had_a_seat(story.customer, drain["machine"], drain["start"])):
            yield Violation("drains", "unsafe_drain", drain["at"], f"{drain['machine']} was called safe, and took {story.name}'s protection")
