"""When each drain and fault is due. Every machine works this out for itself from the seed, and so all agree."""

import collections
import itertools
import math
import random

from .. import plan

SLOT_S = 2.5  # a drain begins in each; so do faults, so that they meet its moves
CALM_S = 3, 6
SHORT_RUN_S = 60  # those of scripts/test, which share their cores with other tests, are shorter
MINUTES_FOR_LONG_EPISODES = 10
BETWEEN_LONG_EPISODES_S = 300
FAULTS_LAST_S = [0.1, 0.3, 0.5, 0.8, 1, 2, 4, 6, 12, 20]
LOST_WRITES_S = 4  # the age of a sole survivor's disk
RESTORING_S = 90  # a site may put off a restore while nodes are cut off
PATCHING_S, PATCHING_RACKS_S = 90, 130
SHARE_AT_BORDERS = 0.25  # of the random episodes
PREPARING_S = {"clock_set_back": 2, "power_off_and_fence": 3, "lose_most_disks": LOST_WRITES_S + 1,
               "lose_all_disks": LOST_WRITES_S + 1, "outlive_the_others": 3, "storm": 5}
LOSES_WRITES = {"lose_most_disks", "outlive_the_others", "lose_all_disks"}

COMMON = ["kill", "kill", "power_off", "pause", "pause", "isolate", "partition", "partition", "cut_link", "loss",
          "clock_jump", "replay", "flood", "cut_uplink", "cut_between_gates", "reject"]
# Never two of these at once: a majority of lost disks needs an operator.
RARE = ["empty_disk", "old_disk", "full_disk", "kill_customers_hosts", "kill_controllers", "kill_everything",
        "power_off_and_fence", "clock_set_back", "kill_forwarders"]
FAULTS = sorted({*COMMON, *RARE, "kill_all_hosts", "lose_most_disks"})

# Times are seconds from the start, and a step's from its episode's. A step without an aim draws one.
Step = collections.namedtuple("Step", "what for_s aim after_s", defaults=[None, 0])
Episode = collections.namedtuple("Episode", "number name at steps border", defaults=[None])  # aimed at that, or at a customer
Span = collections.namedtuple("Span", "first last")
Drain = collections.namedtuple("Drain", "at node off_s")


def without_controllers(what, aim, for_s=8):
    return [Step("kill_controllers", for_s), Step(what, 5, aim, after_s=for_s - 6)]


BRIEF = {
    **{f"{what}_{aim}": [Step(what, 4, aim)] for what in ("power_off", "pause", "isolate") for aim in ("gate", "owner")},
    "kill_gate": [Step("kill", 4, "gate")],
    "kill_standby": [Step("kill", 2, "standby")],
    "kill_in_a_move": [Step("kill", 2, "to"), Step("kill", 2, "leader")],
    "stall_gate": [Step("pause", 0.1, "gate")],
    "wake_replaced_gate": [Step("pause", 0.5, "gate")],
    **{f"cut_gate_from_{aim}": [Step("cut_link", 4, aim)] for aim in ("owner", "shadow")},
    "cut_uplink": [Step("cut_uplink", 10)],
    "cut_between_gates": [Step("cut_between_gates", 14), Step("kill_controllers", 10, after_s=1)],
    "reject": [Step("reject", 12)],
    **{f"{what}_{aim}_without_controllers": without_controllers(what, aim) for what, aim in [
        ("power_off", "gate"), ("power_off", "owner"), ("cut_link", "owner"), ("cut_uplink", "gate")]},
    **{what: [Step(what, 4)] for what in ["partition", "loss", *(each for each in RARE if each != "kill_forwarders")]},
    "nuisances": [Step(what, 4) for what in ("clock_jump", "replay", "flood")],
    # The two controllers that are left can talk again, and must go on.
    "cut_between_controllers": [Step("cut_between_controllers", 33), Step("kill_last_controller", 30, after_s=32)],
    "lose_most_disks": [Step("lose_most_disks", 1)]}
# The first and the last show whether routes outlive the 120 s: of sessions that have had no crash, and so offer the longest
# times, and of a replacement's. The leader is minutes old by the time that the forwarders restart.
LONG = {
    "routers_never_return": [Step("kill_everything", 60), Step("routers_away", 135)],
    "pause_gate_for_minutes": [Step("pause", 120, "gate")],
    "kill_forwarders": [Step("kill_forwarders", 2)],
    "no_controllers_for_a_minute": without_controllers("power_off", "gate", 60),
    # etcd's leader loses its links one by one. Then it and one more, of five, lose their disks.
    "lose_a_minority_of_disks": [Step("cut_leader_from_a_minority", 57), Step("cut_leader_from_a_majority", 15, after_s=42),
                                 Step("empty_a_minority_of_disks", 3, after_s=56)],
    "kill_all_hosts": [Step("kill_all_hosts", 130)]}


def restoring(*meanwhile):
    return [Step("lose_all_disks", 1), *meanwhile, Step("restore", 0, after_s=19)]


# The three tours below have the faults behind bugs that the ones above had missed.
STORE = {
    "crash_a_sole_survivor": [Step("outlive_the_others", 1), Step("kill", 26, "survivor", after_s=20)],
    "hang_etcd": [Step("hang_etcd", 16)],
    "restore": restoring(),
    "restore_with_nodes_cut_off": restoring(Step("cut_off_the_customer", 38)),
    "restore_after_an_election": restoring(Step("cut_off_the_customer", 28, after_s=12), Step("depose_the_leader", 1, after_s=14)),
    "sole_survivor_with_nodes_cut_off": [Step("lose_most_disks", 1), Step("cut_off_the_customer", 25)],
    # Twice it begins to join on an empty disk. Then it is left with one controller, and at last with the other.
    "abandon_a_join": [Step("keep_from_joining", 40), *(Step("empty_the_joiners_disk", 1, after_s=at) for at in (1, 13)),
                       Step("leave_a_minority", 14, after_s=25), Step("kill", 10, "survivor", after_s=37)]}
LASTING = {
    "refill_a_cut_off_host": [Step("refill_a_cut_off_host", 30)],
    "drain_beside_a_dead_gate": [Step("power_off", 25, "gate")],
    "lossy_uplink": [Step("lossy_uplink", 25)],
    "lossy_link": [Step("lossy_link", 25)],
    "cut_owner_from_leader": [Step("cut_owner_from_leader", 25)],
    "deafen_the_leader": [Step("deafen_the_leader", 25)],
    "crash_beside_a_cut_shadow": [Step("cut_owner_from_shadow", 30), Step("power_off", 4, "present_owner", after_s=25)],
    "stall_customers_hosts": [Step("stall_customers_hosts", 2)],
    "kill_the_replacement": [Step("kill_customers_hosts", 8), Step("kill", 4, "present_owner", after_s=2)],
    "kill_gate_and_shadow": [Step("kill_gate_and_shadow", 20)],
    "kill_gate_and_owner": [Step("kill_gate_and_owner", 20)]}
# Members that take no orders, and two members that are lost at once or in turn. checker/repairs.py has each one's longest gap.
TWICE = {
    **{f"{aim}_without_orders": [Step("cut_from_controllers", 22, aim)] for aim in ("owner", "gate")},
    "promote_a_shadow_without_orders": [Step("cut_from_controllers", 16, "shadow"), Step("power_off", 12, "owner", after_s=2)],
    "fail_over_to_a_standby_without_orders": [Step("cut_from_controllers", 16, "standby"), Step("power_off", 12, "gate", after_s=2)],
    "gate_after_a_promotion": [Step("kill_controllers", 16), Step("power_off", 14, "owner", after_s=1),
                               Step("power_off", 11, "gate", after_s=4)],
    "stall_beside_a_cut_off_standby": [Step("cut_standbys_uplink", 12), Step("pause", 0.1, "gate", after_s=1)],
    "restart_hosts_of_a_gate_without_orders": [Step("cut_from_controllers", 30, "gate"), Step("kill_customers_hosts", 1, after_s=1)],
    **{f"lose_{one}_and_{other}": [Step("power_off_together", 12, (one, other))]
       for one, other in [("gate", "standby"), ("gate", "shadow"), ("owner", "standby")]},
    "deafen_gate_and_shadow": [Step("deafen_gate_and_shadow", 12)],
    "move_to_a_lost_standby": [Step("power_off_together", 12, ("owner", "standby")), Step("move_to_the_standby", 0, after_s=0.1)],
    "lose_owner_and_standby_without_controllers": [Step("kill_controllers", 14),
                                                   Step("power_off_together", 12, ("owner", "standby"), after_s=1)]}
OVERLOAD = {"overload": [Step("overload", 20)], "storm": [Step("storm", 125)]}
AROUND = {
    "strangers": [Step("costly_hellos", 12), Step("scrapes", 12)],
    "narrow_uplink": [Step("narrow_uplink", 35)],
    "crash_beside_a_deaf_shadow": [Step("cut_shadows_streams", 25), Step("power_off", 4, "present_owner", after_s=20)],
    "cut_gate_from_standby": [Step("cut_gate_from_standby", 20), Step("cut_present_uplink", 5, after_s=14)],
    "patch": [Step("patch_the_site", PATCHING_S)],
    # These come last, as a reflector may then keep the routes of the deleted guest for two minutes.
    "lose_a_reflector": [Step("lose_a_reflector", 15)],
    "lose_both_reflectors": [Step("lose_both_reflectors", 18)]}
# The gate's table and its lease. checker/tables.py judges them.
LEASES = {
    **{f"{what}_a_forwarding_gate": [Step("address_every_gate", 5), Step(what, 3, "gate", after_s=0.5)] for what in ("pause", "isolate")},
    "pause_a_gate_that_the_leader_leases": [Step("address_every_gate", 7), Step("stall_customers_hosts", 1),
                                            Step("pause", 5, "gate", after_s=0.8)]}
TABLES = LEASES | {
    **{f"break_the_{lossy}s_stream_and_lose_the_{lost}": [Step("lose_table_changes", 6, lossy), Step("power_off", 4, lost, after_s=1)]
       for lossy, lost in [("gate", "owner"), ("gate", "gate"), ("standby", "gate")]},
    "promote_a_shadow_behind_the_table": [Step("cut_owner_from_shadow", 4), Step("kill", 4, "owner", after_s=1.1)],
    "capture": [Step("capture", 6), Step("power_off", 4, "present_gate", after_s=2)],
    "forward_on_hosts": [Step("forward_on_hosts", 4, after_s=at) for at in (0, 8)]}
AIMED_AT_A_BORDER = {
    f"{name}_of_border_{border.name[-1]}": (border, steps) for border in plan.BORDERS for name, steps in {
        **{name: BRIEF[name] for name in ("power_off_gate", "power_off_owner")}, "kill_hosts": BRIEF["kill_customers_hosts"],
        "lose_gate_and_owner": [Step("power_off_together", 30, ("gate", "owner"))]}.items()}
BORDERS = {name: steps for name, (_, steps) in AIMED_AT_A_BORDER.items()} | {
    "lose_both_borders": [Step("lose_both_borders", 12)],
    **{f"lose_a_customer_with_border_{border.name[-1]}": [Step("lose_a_border_and_a_customer", 12, border)] for border in plan.BORDERS}}
RACKS = {"lose_a_rack": [Step("lose_a_rack", 8)],
         "lose_a_rack_in_a_patch": [Step("patch_the_site", PATCHING_RACKS_S, "rack"), Step("lose_a_rack", 10, after_s=6)]}
EPISODES = BRIEF | LONG | STORE | LASTING | TWICE | OVERLOAD | AROUND | TABLES | BORDERS | RACKS
TOURS = {name: [name] for name in EPISODES} | {
    "brief": list(BRIEF), "long": list(LONG), "store": list(STORE), "lasting": list(LASTING), "heavy": list(OVERLOAD),
    "around": list(AROUND), "twice": list(TWICE), "tables": list(TABLES), "borders": list(BORDERS), "racks": list(RACKS)}
TOUR_CALM_S, TOUR_CALM_AFTER_RESTARTS_S = 6, 14
RESTARTS = {*RARE, *LOSES_WRITES, "kill_all_hosts", "kill_last_controller", "empty_a_minority_of_disks", "kill_gate_and_shadow",
            "kill_gate_and_owner", "stall_customers_hosts", "lossy_uplink", "lossy_link", "overload", "lose_a_reflector",
            "lose_both_reflectors", "narrow_uplink", "power_off_together", "keep_from_joining", "lose_table_changes",
            "lose_both_borders", "lose_a_border_and_a_customer", "lose_a_rack"}


def next_slot(at):
    return math.ceil(at / SLOT_S) * SLOT_S


def latest_end(episode):
    return episode.at + max(step.after_s + PREPARING_S.get(step.what, 0.5) + step.for_s for step in episode.steps)


def has(episode, what):
    return any(step.what == what for step in episode.steps)


class Schedule:
    def __init__(self, layout, options, with_borders):
        self.seed, self._end, self._with_borders = options.seed, 60 * options.minutes, with_borders
        self.tour = [name for each in options.tour for name in TOURS[each]]
        self.episodes = list(self._toured() if self.tour else self._drawn(options))
        self.length_s = max(self._end, latest_end(self.episodes[-1]))
        self.is_short = self.length_s < SHORT_RUN_S
        chance = self.random("drains")
        self.drains = [Drain(slot * SLOT_S, chance.choice(layout.forwarders), chance.uniform(0.2, 1.5))
                       for slot in range(int(self.length_s / SLOT_S))]
        for episode in (each for each in self.episodes if each.name in ("drain_beside_a_dead_gate", "narrow_uplink")):
            io_nodes = itertools.cycle(layout.io_nodes)
            self.drains = [drain._replace(node=next(io_nodes)) if episode.at + 4 < drain.at < latest_end(episode) - 6 else drain
                           for drain in self.drains]
        # Faults that must hit several of one customer's seats miss if the machines see it at different points of a move.
        aimed = [episode.at for episode in self.episodes if episode.name in STORE | LASTING | TWICE | AROUND | TABLES | BORDERS | RACKS]
        aimed += [episode.at + SLOT_S for episode in self.episodes if episode.name in TABLES | RACKS]  # these aim or strike a little later
        self.drains = [drain for drain in self.drains
                       if not any(at - 2 * SLOT_S <= drain.at < at for at in aimed) and not self.is_patching(drain.at)]

    def is_patching(self, at):
        return any(episode.at - SLOT_S < at < latest_end(episode) for episode in self.episodes if has(episode, "patch_the_site"))

    def random(self, *purpose):
        return random.Random(f"{self.seed} {purpose}")

    def _toured(self):
        """Each in turn, and round again while there is time."""
        at = SLOT_S
        for number, name in enumerate(itertools.cycle(self.tour)):
            episode = Episode(number, name, at, EPISODES[name], AIMED_AT_A_BORDER.get(name, [None])[0])
            if number >= len(self.tour) and latest_end(episode) > self._end:
                return
            yield episode
            restarts = any(step.what in RESTARTS for step in episode.steps)
            at = next_slot(latest_end(episode) + (TOUR_CALM_AFTER_RESTARTS_S if restarts else TOUR_CALM_S))

    def _drawn(self, options):
        chance, at = self.random("episodes"), SLOT_S
        long_ones = itertools.cycle(reversed(LONG))
        is_long = options.minutes >= MINUTES_FOR_LONG_EPISODES and not options.only
        long_at = BETWEEN_LONG_EPISODES_S if is_long else math.inf
        for number in itertools.count():
            faults = options.only or [chance.choice(COMMON + RARE), *chance.choices(COMMON, k=chance.choice([0, 0, 1]))]
            apart_s, for_s = chance.choice([0, 0.05, 0.3, 1]), chance.choice(FAULTS_LAST_S)
            episode = Episode(number, None, at, LONG["kill_all_hosts"] if faults == ["kill_all_hosts"] else [
                Step(what, for_s + (len(faults) - n) * apart_s, after_s=n * apart_s) for n, what in enumerate(faults)])
            if at > long_at:
                episode = Episode(number, None, at + 4 * SLOT_S, LONG[next(long_ones)])
                long_at = latest_end(episode) + BETWEEN_LONG_EPISODES_S
            aim = self.random("border", number)
            if self._with_borders and aim.random() < SHARE_AT_BORDERS and not has(episode, "flood"):
                episode = episode._replace(border=aim.choice(plan.BORDERS))
            yield episode
            if (at := next_slot(latest_end(episode) + chance.uniform(*CALM_S))) >= self._end:
                return

    def writes_may_be_lost(self):
        """The spans in which a write may not be on the sole survivor's disk or in the backup, with a margin for those under way."""
        return [Span(episode.at - 5, episode.at + PREPARING_S[step.what] + step.for_s)
                for episode in self.episodes for step in episode.steps if step.what in LOSES_WRITES]
