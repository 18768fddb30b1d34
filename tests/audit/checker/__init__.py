"""Holds a record against the promises. It looks at nothing else."""

import collections
import statistics

from . import config, faults, operations, packets, policies, routing, security
from .excuses import Excuses
from .story import Story

SHOWN_OF_EACH_CHECK = 8

NEVER_EXCUSED = [config.check_linearizable, config.check_revisions, config.check_refusals, config.check_all_or_nothing,
                 packets.check_deliveries, packets.check_floods, security.check_attempts, security.check_discretion]
OF_THE_SITE = [operations.check_substance, operations.check_drains, operations.check_recovery, operations.check_deaths]
OF_A_CUSTOMER = [operations.check_capture, config.check_in_effect, packets.check_losses, policies.check_policies,
                 policies.check_identity, routing.check_bytes, routing.check_one_voice, routing.check_resets,
                 routing.check_updates, routing.check_withdrawals, routing.check_dead_routes, routing.check_final_tables]


class Verdict:
    """The violations, and what the summary needs of each customer's story."""

    def __init__(self, record, customers=None):
        self.excuses = Excuses(record)
        self.gaps, self.resets, self.brief_losses, self.lost, self.oldest_dead_route_s = [], [], [], 0, 0
        self.violations = [each for check in NEVER_EXCUSED for each in check(record)]
        self.violations += [each for check in OF_THE_SITE for each in check(record, self.excuses)]
        for customer in customers or record.layout.customers:
            self._judge(Story(record, customer))
        self.violations.sort(key=lambda each: each.at)

    def _judge(self, story):
        self.violations += [each for check in OF_A_CUSTOMER for each in check(story, self.excuses)]
        self.gaps += [(window[0].at, window[-1].at) for window in packets.windows(story.lost)]
        self.brief_losses += [(window[0].at, packets.describe(story, window))
                              for window in packets.unexcused_windows(story, self.excuses)]
        self.resets += [at for _, at, _ in story.resets]
        self.lost += len(story.lost)
        self.oldest_dead_route_s = max(self.oldest_dead_route_s, max(routing.dead_route_ages(story))[0])


def print_faults(record, verdict):
    for fault in verdict.excuses.injected:
        start, end = fault["start"] - 0.2, fault["well"] + 1
        gap = max((last - first for first, last in verdict.gaps if start < first < end), default=0)
        print(f"  {faults.describe(record, fault)} for {fault['healed'] - fault['start']:.1f} s: loss window "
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
    if diary["load"]:
        print("the lab's load, at the median:", ", ".join(
            f"{statistics.median_low(each[figure] for each in diary['load']):.0f} {figure}"
            for figure in ("customers", "established", "routes", "packets_per_s")))
    stalled = {second for each in verdict.excuses.starvations for second in range(int(each["start"]), int(each["end"]))}
    print(f"in {len(stalled)} s some machine had stalled for long enough to count as a fault, losses of power included")


def report(record):
    """Prints the verdict, and returns whether it is clean."""
    if missing := operations.missing_machines(record):
        print(f"VIOLATION of audit (substance): the record lacks {', '.join(missing)}")
        return False
    verdict, shown = Verdict(record), collections.Counter()
    print_faults(record, verdict)
    print_totals(record, verdict)
    for each in verdict.violations:
        shown[each.check] += 1
        if shown[each.check] <= SHOWN_OF_EACH_CHECK:
            during = "; ".join(faults.describe(record, fault) for fault in verdict.excuses.faults_at(each.at)[-3:]) or "none"
            print(f"VIOLATION of {each.promise} ({each.check}) at {record.clock(each.at)}: {each.evidence}. Faults: {during}")
    print(f"{len(verdict.violations)} violations: {dict(shown)}" if shown else "no violation")
    return not shown
