"""Runs every check on a record."""

from . import answers, config, guest, operations, packets, policies, repairs, routing, security, substance, tables, trials
from . import history
from .excuses import Excuses
from .story import Story

NEVER_EXCUSED = [config.check_linearizable, config.check_revisions, config.check_refusals, config.check_all_or_nothing,
                 packets.check_deliveries, packets.check_floods, security.check_attempts, security.check_discretion,
                 security.check_revivals, routing.check_storms]
OF_THE_SITE = [config.check_available, operations.check_drains, operations.check_recovery, operations.check_health,
               operations.check_deaths, operations.check_hung_members, trials.check_trials, config.check_late_requests,
               config.check_members, answers.check_health_in_faults, answers.check_patches, answers.check_totals,
               answers.check_placements, config.check_minority, tables.check_leases]
OF_A_CUSTOMER = [substance.check_capture, config.check_in_effect, packets.check_losses, policies.check_policies,
                 policies.check_identity, routing.check_bytes, routing.check_epochs, routing.check_one_voice,
                 routing.check_resets, routing.check_updates, routing.check_withdrawals, routing.check_dead_routes,
                 routing.check_final_tables, repairs.check_ownerless, repairs.check_rebuilding, repairs.check_protection,
                 repairs.check_drained_protection, answers.check_health_in_gaps, answers.check_protected,
                 answers.check_waiting, answers.check_narrow_gates, answers.check_shown, answers.check_health_in_delays,
                 repairs.check_second_faults, packets.check_order, repairs.check_racks, tables.check_route_probes,
                 tables.check_hostless]
OF_THE_SITE += history.OF_THE_SITE
OF_A_CUSTOMER += history.OF_A_CUSTOMER


class Verdict:
    """The violations, and what the summary needs of each customer's story."""

    def __init__(self, record, customers=None):
        self.excuses = Excuses(record)
        self.gaps, self.resets, self.brief_losses, self.lost, self.oldest_dead_route_s = [], [], [], 0, 0
        self.courses = []
        lives = guest.Lives(record, self.excuses)
        self.guest_steps = lives.judged
        self.violations = [*lives.violations, *substance.check_record(record, lives.judged)]
        self.violations += [each for check in NEVER_EXCUSED for each in check(record)]
        self.violations += [each for check in OF_THE_SITE for each in check(record, self.excuses)]
        for customer in customers or record.layout.customers:
            self._judge(Story(record, customer, self.excuses))
        self.violations.sort(key=lambda each: each.at)

    def _judge(self, story):
        self.violations += [each for check in OF_A_CUSTOMER for each in check(story, self.excuses)]
        self.gaps += [(window[0].at, window[-1].at) for window in packets.windows(story.lost)]
        self.brief_losses += [(window[0].at, packets.describe(story, window))
                              for window in packets.unexcused_windows(story, self.excuses)]
        self.resets += [at for _, at, _ in story.resets]
        self.courses.append(story.course)
        self.lost += len(story.lost)
        self.oldest_dead_route_s = max(self.oldest_dead_route_s, max(routing.dead_route_ages(story))[0])
