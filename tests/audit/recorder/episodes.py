"""One machine's way through the schedule of faults."""

import time

from .border_faults import BorderFaults
from .chores import Chores, sleep_until, wait_for
from .lasting_faults import LastingFaults
from .overloads import Overloads
from .patching import Patching
from .schedule import LOSES_WRITES, has, latest_end
from .store_faults import StoreFaults
from .strangers import Strangers
from .table_faults import TableFaults

AIMING_S = 0.3
LATEST_S = 1.5  # for a machine to begin its share, if the API is slow


class AllFaults(StoreFaults, LastingFaults, Overloads, Patching, Strangers, TableFaults, BorderFaults):
    pass


class Episodes:
    """Plays the schedule. It leaves out an episode unless the site is well, so that no fault hides another's harm."""

    def __init__(self, part, node=None, world=None, only=None):
        self._part, self._api, self._node, self._world = part, part.api, node, world
        self._episodes = [each for each in part.schedule.episodes if not only or each.name in only]

    def play(self):
        for episode in self._episodes:
            at = self._part.start + episode.at
            if time.time() < at and (seats := self._aim(episode, at)):
                with Chores() as steps:
                    for number in range(len(episode.steps)):
                        steps.once(self._play_step, episode, number, seats)
                sleep_until(self._part.start + latest_end(episode) + 1)  # the leader's view is a little behind
            else:
                self._part.diary.write("left_out", name=episode.name, customers=self._api.customers(), all_vote=self._api.all_vote())

    def _aim(self, episode, at):
        seats = {"customer": episode.border or self._part.schedule.random("customer", episode.number).choice(self._part.layout.customers)}
        seats["survivor"] = self._part.schedule.random("survivor", episode.number).choice(self._part.layout.controllers)
        if any(has(episode, what) for what in ("kill_all_hosts", "patch_the_site", "routers_away", "overload")):
            return seats  # one machine that thought otherwise would spoil it
        loses_disks = any(has(episode, what) for what in LOSES_WRITES)  # one controller that stayed out would spoil that
        if not loses_disks and not wait_for(self._api.is_well, at - AIMING_S - time.time()):
            return None
        if self._part.name in self._part.layout.controllers and not loses_disks:
            seats["etcd_leader"] = self._api.etcd_leader()
        sleep_until(at - AIMING_S)
        seats |= self._api.get(f"customers/{seats['customer'].name}?config=false")
        if has(episode, "lose_both_borders") or has(episode, "lose_a_border_and_a_customer"):
            seats["borders"] = self._api.customers()
        seats["leader"] = self._api.get("status").get("leader")
        return (loses_disks or seats["leader"] and seats.get("owner") and time.time() < at + LATEST_S) and seats

    def _play_step(self, episode, number, seats):
        step, which = episode.steps[number], {"episode": episode.number, "number": number}
        sleep_until(self._part.start + episode.at + step.after_s)
        chance = self._part.schedule.random("fault", episode.number, number)
        fault = getattr(AllFaults(self._part, self._node, self._world, chance, seats, step.aim), step.what)()
        began = time.time()
        with fault as facts:
            if facts:
                self._part.diary.write("fault", **which, what=step.what, name=episode.name, start=began,
                                       aimed_at=seats["customer"].name, **facts)
            time.sleep(step.for_s)
        if facts:
            self._part.diary.write("healed", **which)
