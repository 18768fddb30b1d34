"""Holds a record against the promises. It looks at nothing else."""

import collections

from .. import plan
from . import config, operations, packets, routing
from .excuses import Excuses

SHOWN_OF_EACH_CHECK = 8

ALWAYS = [config.check_linearizable, config.check_refusals, config.check_all_or_nothing, packets.check_deliveries,
          routing.check_bytes, routing.check_one_voice, routing.check_updates, routing.check_dead_routes,
          routing.check_final_tables, operations.check_recovery]
UNLESS_EXCUSED = [config.check_in_effect, packets.check_losses, routing.check_resets, routing.check_withdrawals,
                  operations.check_drains, operations.check_deaths]


def violations(record):
    if lacking := list(operations.check_substance(record)):
        return lacking
    excuses = Excuses(record)
    found = [each for check in ALWAYS for each in check(record)]
    found += [each for check in UNLESS_EXCUSED for each in check(record, excuses)]
    return sorted(found, key=lambda each: each.at)


def describe(record, fault):
    where = fault.get("down") or fault.get("side") or fault.get("cut") or fault.get("node")
    return f"{fault['what']} {where} at {record.clock(fault['start'])}"


def print_episodes(record):
    windows, resets = packets.windows(packets.lost(record)), list(routing.resets(record))
    for episode in record.diary["episode"]:
        start, end = episode["start"] - 0.2, episode["at"] + 1
        gap = max((each[-1].at - each[0].at for each in windows if start < each[0].at < end), default=0)
        print(f"  {' and '.join(describe(record, fault) for fault in episode['faults'])} for {episode['healed'] - episode['start']:.1f} s: "
              f"loss window {1000 * gap:.0f} ms, {sum(start < each[2] < end for each in resets)} resets, "
              f"well {episode['at'] - episode['healed']:.1f} s later")


def print_summary(record, excuses):
    diary = record.diary
    print_episodes(record)
    for window in packets.unexcused_windows(record, excuses):
        print(f"  at {record.clock(window[0].at)}, with no excuse: {packets.describe(window)}")
    print(f"{record.clock(record.end['at'])}: {sum(len(each['faults']) for each in diary['episode'])} faults, "
          f"{sum(not each['status'] for each in diary['drain'])} of {len(diary['drain'])} drains done, "
          f"{record.end['moves']['moves']} moves, {len(diary['read'])} reads, "
          f"writes {dict(collections.Counter(each['outcome'] for each in diary['write']))}")
    print(f"{sum(each.event == plan.SENT for each in record.packets)} packets, {len(packets.lost(record))} lost; "
          f"{len(record.segments)} TCP segments, {len(list(routing.resets(record)))} resets; "
          f"the oldest dead route {max(routing.dead_route_ages(record))[0]:.0f} s")
    starved = {int(at) for each in excuses.starvations for at in (each["start"], each["end"])}
    print(f"this machine: a node waited {1000 * max((each['for_s'] for each in diary['stall']), default=0):.0f} ms for a "
          f"core at worst; about {len(starved)} s were touched by waits that count as faults")


def report(record):
    """Prints the verdict, and returns whether it is clean."""
    excuses, found, shown = Excuses(record), violations(record), collections.Counter()
    if not found or found[0].check != "substance":
        print_summary(record, excuses)
    for each in found:
        shown[each.check] += 1
        if shown[each.check] <= SHOWN_OF_EACH_CHECK:
            faults = "; ".join(describe(record, fault) for fault in excuses.faults_at(each.at)[-3:]) or "none"
            print(f"VIOLATION of {each.promise} ({each.check}) at {record.clock(each.at)}: {each.evidence}. Faults: {faults}")
    print(f"{len(found)} violations: {dict(shown)}" if found else "no violation")
    return not found
