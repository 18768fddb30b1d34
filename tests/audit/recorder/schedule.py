"""When each drain and fault is due. Every machine works this out for itself from the seed, and so all agree."""

import collections
import math
import random

SLOT_S = 2.5  # a drain begins in each; so do faults, so that they meet its moves
CALM_S = 3, 6
BLACKOUT_S = 130  # long enough to see whether routes outlive the 120 s
MINUTES_FOR_A_BLACKOUT = 10
FAULTS_LAST_S = [0.1, 0.3, 0.5, 0.8, 1, 2, 4, 6, 12, 20]
PREPARING_S = {"clock_set_back": 2, "power_off_and_fence": 3}

COMMON = ["kill", "kill", "power_off", "pause", "pause", "isolate", "partition", "partition", "cut_link", "loss",
          "clock_jump", "replay", "flood"]
# Never two of these at once: a majority of lost disks needs an operator.
RARE = ["empty_disk", "old_disk", "full_disk", "kill_customers_hosts", "kill_controllers", "kill_everything",
        "power_off_and_fence", "clock_set_back"]
FAULTS = sorted({*COMMON, *RARE, "kill_all_hosts", "lose_most_disks"})

# Times are seconds from the start.
Episode = collections.namedtuple("Episode", "number at faults apart_s for_s")
Drain = collections.namedtuple("Drain", "at node off_s")


class Schedule:
    def __init__(self, layout, seed, minutes, only):
        self.seed, self.episodes, self.length_s = seed, [], 60 * minutes
        self._draw_episodes(minutes, only)
        chance = self.random("drains")
        self.drains = [Drain(slot * SLOT_S, chance.choice(layout.forwarders), chance.uniform(0.2, 1.5))
                       for slot in range(int(self.length_s / SLOT_S))]

    def random(self, *purpose):
        return random.Random(f"{self.seed} {purpose}")

    def _draw_episodes(self, minutes, only):
        chance, at = self.random("episodes"), SLOT_S
        blackout_at = 30 * minutes if minutes >= MINUTES_FOR_A_BLACKOUT and not only else math.inf
        while at < 60 * minutes or not self.episodes:
            faults = only or [chance.choice(COMMON + RARE), *chance.choices(COMMON, k=chance.choice([0, 0, 1]))]
            if at > blackout_at:
                at, faults, blackout_at = at + 4 * SLOT_S, ["kill_all_hosts"], math.inf
            episode = Episode(len(self.episodes), at, faults, chance.choice([0, 0.05, 0.3, 1]),
                              BLACKOUT_S if "kill_all_hosts" in faults else chance.choice(FAULTS_LAST_S))
            self.episodes.append(episode)
            self.length_s = max(self.length_s, latest_end(episode))
            at = math.ceil((latest_end(episode) + chance.uniform(*CALM_S)) / SLOT_S) * SLOT_S


def latest_end(episode):
    return episode.at + episode.for_s + sum(episode.apart_s + PREPARING_S.get(fault, 0.5) for fault in episode.faults)
