"""Prints what happened in a run, and the verdict."""

import collections
import itertools
import math
import statistics

from .. import plan
from . import faults, substance, tables
from .verdict import Verdict

SHOWN_OF_EACH_CHECK = 8


def remark(record, excuses, fault):
    if fault["what"] == "kill_forwarders":
        looks = [look for look in record.diary["status"] if look["at"] < fault["start"]]
        age_s = looks and fault["start"] - next(look["at"] for look in looks if look["generation"] == looks[-1]["generation"])
        return f", under a leader at least {age_s or 0:.0f} s old"
    held = sum(excuses.must_fail_over(customer, fault) for customer in record.layout.customers)
    return f", {held} customers held to a failover" if held else ""


def print_excuses(record, verdict):
    times, peers = [record.start + n + 0.25 for n in range(int(record.end - record.start))], [*plan.ROUTER_ADDRESS, *plan.REFLECTORS]
    shares = {"loss": statistics.fmean(verdict.excuses.allow_loss(customer, at) for customer in record.layout.customers for at in times),
              "reset": statistics.fmean(any(course.may_reset(peer, at) for peer in peers) for course in verdict.courses for at in times),
              "withdrawal": statistics.fmean(course.may_withdraw(at) for course in verdict.courses for at in times)}
    print("of a customer's time, there was an excuse for", ", ".join(f"a {what} in {share:.0%}" for what, share in shares.items()))


def print_faults(record, verdict):
    for fault in verdict.excuses.injected:
        start, end = fault["start"] - 0.2, fault["well"] + 1
        gap = max((last - first for first, last in verdict.gaps if start < first < end), default=0)
        print(f"  {faults.describe(record, fault)} for {fault['healed'] - fault['start']:.1f} s"
              f"{remark(record, verdict.excuses, fault)}: loss window "
              f"{1000 * gap:.0f} ms, {sum(start < at < end for at in verdict.resets)} resets, "
              f"well {fault['well'] - fault['healed']:.1f} s later")
    for at, what in sorted(verdict.brief_losses):
        print(f"  at {record.clock(at)}, with no excuse: {what}")


def print_totals(record, verdict):
    diary, layout = record.diary, record.layout
    episodes = {entry["episode"] for entry in diary["fault"]}
    print(f"seed {diary['ready'][0]['seed']} on {len(layout.machines)} machines, {record.clock(record.end)}: "
          f"{len(verdict.excuses.injected)} faults ({len(record.outside)} from outside; {len(episodes)} of "
          f"{diary['ready'][0]['episodes']} episodes struck), {sum(not each['status'] for each in diary['drain'])} of "
          f"{len(diary['drain'])} drains done, {diary['totals'][0]['moves']} moves")
    print(f"{len(diary['read'])} reads, writes {dict(collections.Counter(each['outcome'] for each in diary['write']))}, "
          f"{len(diary['attempt'])} attempts on the API, {sum(each['datagrams'] for each in diary['replay'])} bundles replayed")
    sent = sum(len(each["steps_ms"]) for each in diary["traffic"]) * len(layout.customers) // len(layout.edges)
    print(f"{sent} packets, {verdict.lost} lost; {len(verdict.resets)} resets; "
          f"the oldest dead route {verdict.oldest_dead_route_s:.0f} s")
    print(f"{len(diary['trial'])} changes on trial; {len(diary['guest'])} lives of the guest, in which were judged "
          f"{dict(verdict.guest_steps)}")
    if diary["load"]:
        print("the load, at the median:", ", ".join(
            f"{statistics.median_low(each[figure] for each in diary['load']):.0f} {figure}"
            for figure in ("customers", "established", "routes", "packets_per_s")))
    builds, hooks = (sorted({each for look in diary["nodes"] for each in look[fact]}) for fact in ("build", "fast_path"))
    print(f"builds {builds}, forwarding in {hooks}; {sum(len(each['sent']) for each in diary['route_probes'])} probes of "
          f"changing routes, {sum(len(each['arrived']) for each in diary['route_probes'])} of which arrived")
    for fault, old, new in tables.takeovers(record, verdict.excuses):
        if old and new:
            print(f"after {faults.describe(record, fault)}, it forwarded until {1000 * (old[-1]['sent'] - fault['complete']):.0f} ms, "
                  f"and its successor from {1000 * (new[0]['arrived'] - fault['complete']):.0f} ms")
    print(f"in {faults.starved_seconds(record)} s some machine had stalled for long enough to count as a fault")


def print_by_episode(record, verdict):
    """In a tour: the checks that failed from each episode's start to the next one's."""
    starts = {fault["episode"]: (fault["start"], fault["name"]) for fault in reversed(verdict.excuses.injected) if fault.get("name")}
    for (start, name), (end, _) in itertools.pairwise([*sorted(starts.values()), (math.inf, None)]):
        if checks := collections.Counter(each.check for each in verdict.violations if start - 1 <= each.at < end - 1):
            print(f"in or after {name}: {dict(checks)}")


def report(record):
    """Prints the verdict, and returns whether it is clean."""
    if missing := substance.missing_machines(record):
        print(f"VIOLATION of audit (substance): the record lacks {', '.join(missing)}")
        return False
    verdict, shown = Verdict(record), collections.Counter()
    print_faults(record, verdict)
    print_totals(record, verdict)
    print_excuses(record, verdict)
    for each in verdict.violations:
        shown[each.check] += 1
        if shown[each.check] <= SHOWN_OF_EACH_CHECK:
            during = "; ".join(faults.describe(record, fault) for fault in verdict.excuses.faults_at(each.at)[-3:]) or "none"
            print(f"VIOLATION of {each.promise} ({each.check}) at {record.clock(each.at)}: {each.evidence}. Faults: {during}")
    print_by_episode(record, verdict)
    print(f"{len(verdict.violations)} violations: {dict(shown)}" if shown else "no violation")
    return not shown
