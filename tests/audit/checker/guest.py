"""Each life of recorder/guest.py's customer: limits on routes, BFD, and deletion, by what its routers were told."""

import collections

from .. import plan
from . import borders, routing, wire
from .record import Violation
from .story import Story

SERVED_WITHIN_S = 15  # its routers may first wait out an error, and BGP waits up to 5 s for BFD
BFD_DETECTION_S = 0.9
STEADY, ROGUE = plan.ROUTER_ADDRESS
CEASE, DECONFIGURED, HARD_RESET = 6, 3, 9
CEASE_FOR = {"max_prefix": 1, "route_limit": 8, "memory_limit": 8, "silent_bfd": 10}  # RFC 4486 and 9384

Cease = collections.namedtuple("Cease", "at subcode")


def ceases_in(sessions):
    for message in (message for session in sessions for message in session.streams[True].messages):
        if message.type == wire.NOTIFICATION and message.body[0] == CEASE:
            # A hard reset carries the real reason (RFC 8538).
            yield Cease(message.at, message.body[3] if message.body[1] == HARD_RESET else message.body[1])


class Lives:
    def __init__(self, record, excuses):
        self._story, self._excuses = Story(record, plan.GUEST), excuses
        self._ceases = {peer: list(ceases_in(sessions)) for peer, sessions in self._story.sessions.items()}
        self.judged = collections.Counter()  # the steps that no fault got in the way of
        self.violations = [each for check in (routing.check_bytes, routing.check_dead_routes)
                           for each in check(self._story, excuses)]
        for life in record.diary["guest"]:
            self.violations += [*self._check_creation(life), *self._check_absence(life)]
            if life["served"]:
                self.violations += [*self._check_misdeed(life), *self._check_bystanders(life), *self._check_deletion(life)]

    def _told(self, peer, start, end):
        return [cease.subcode for cease in self._ceases[peer] if start < cease.at < end]

    def _check_creation(self, life):
        waited = range(int(life["created"]), int(life["served"] or life["misbehaved"]))
        if (calm := sum(map(self._excuses.is_calm, waited))) > SERVED_WITHIN_S:
            yield Violation("config", "created", life["created"], f"the guest was not served after {calm} calm seconds")

    def _check_misdeed(self, life):
        misdeed, start, end = life["misdeed"], life["misbehaved"], life["misbehaved"] + plan.GUEST_STEP_S
        if self._excuses.may_disturb(plan.GUEST, life["served"], end):
            return
        self.judged[misdeed] += 1
        check = "bfd" if misdeed == "silent_bfd" else "route_limit"
        if CEASE_FOR[misdeed] not in (told := self._told(ROGUE, start, end)):
            yield Violation("isolation", check, start, f"after {misdeed}, the guest's router was sent the Ceases {told}")
        if not life["contained"] or life["contained"] > end:
            yield Violation("isolation", check, start, f"after {misdeed}, the guest's other router kept its routes")

    def _check_bystanders(self, life):
        for peer, at, how in self._story.resets:
            if life["served"] < at < life["misbehaved" if peer == ROGUE else "deleting"] and not self._may_reset(peer, at):
                yield Violation("isolation", "bystander", at, f"the guest with {peer}, in a life with {life['misdeed']}: {how}")

    def _may_reset(self, peer, at):
        """BFD at 3 x 300 ms must survive every move and failover, but is not promised to survive a longer outage."""
        if self._story.has_borders and borders.may_reset(self._excuses, peer, self._story.sessions[peer], at):
            return True
        outage = any(self._excuses.allow_loss(plan.GUEST, at - ago, by_a_failover=False) for ago in (0, BFD_DETECTION_S))
        return self._excuses.allow_reset(plan.GUEST, at, peer) or outage and peer in plan.ROUTER_ADDRESS

    def _check_deletion(self, life):
        start, end = life["deleting"], life["deleted"] + plan.GUEST_STEP_S
        undisturbed = [each for each in (plan.GUEST, *plan.BORDERS) if not self._excuses.may_disturb(each, life["served"], end, by_controllers=True)]
        if plan.GUEST not in undisturbed:
            return
        self.judged["deletion"] += 1
        backbone = [each.name for each in undisturbed if each in plan.BORDERS] if self._story.has_borders else plan.REFLECTORS
        for peer in STEADY, *backbone:
            if DECONFIGURED not in (told := self._told(peer, start, end)):
                yield Violation("config", "deleted", start, f"when the guest was deleted, {peer} was sent the Ceases {told}")
        if len(backbone) == 2 and (not life["forgotten"] or life["forgotten"] > end):
            yield Violation("config", "deleted", start, "a reflector kept the routes of the guest, which was deleted")

    def _check_absence(self, life):
        """Once an owner has acted on the deletion, no successor acts on less."""
        for peer, sessions in self._story.sessions.items():
            for at in (each.established for each in sessions if life["deleting"] < each.established < life["at"]):
                if DECONFIGURED in self._told(peer, life["deleting"], at):
                    yield Violation("config", "deleted", at, f"the guest came back to {peer}")
