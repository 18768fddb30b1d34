"""Which of a customer's resets, and which absence of the far route, the faults can really have caused.

excuses.py says when a fault allows them at all. Here that is narrowed by what the sessions and the packets show.
"""

import collections
import itertools
import math

from .. import plan
from . import borders, packets, wire
from .excuses import FAR_ROUTES_FROM, HOLD_S

LEARNING_S = 1  # for a new session's first routes
RELEARNING_S = 40  # and for all of them
TIMER_SLACK_S = 2
ABSENT_ROUTER_S = 75  # after which a replacement withdraws its routes (docs/bgp.md)

Span = collections.namedtuple("Span", "start end")


def spans(sessions):
    """A session that nobody closed ends with its successor's start."""
    starts = [each.established for each in sessions] + [math.inf]
    return [Span(each.established, min(each.ended[0] if each.ended else math.inf, replaced))
            for each, replaced in zip(sessions, starts[1:])]


class Sessions:
    def __init__(self, story, excuses):
        self._customer, self._excuses, self._sessions = story.customer, excuses, story.sessions
        self._has_borders = plan.BORDER_A.name in story.sessions
        self._spans = {peer: spans(sessions) for peer, sessions in story.sessions.items()}
        self._gaps = [Span(window[0].at, window[-1].at) for window in packets.windows(story.lost)
                      if window[-1].at - window[0].at > packets.MOVE_LOSS_S]
        self._without_a_session = [Span(lost - HOLD_S, back) for _, lost, back in self.own_absences()] + [
            Span(expiry, span.end) for peer, sessions in story.sessions.items() for each, span in zip(sessions, self._spans[peer])
            if (expiry := self._expiry(peer, each.streams[True])) < span.end and (
                excuses.has_lost_every_host(expiry) or
                excuses.has_no_host_and_no_leader(self._customer, each.streams[True].messages[-1].at + self._hold_s(peer), expiry))]
        self._without_a_session += [
            Span(given_up, span.end) for peer, sessions in story.sessions.items() if peer in plan.ROUTER_ADDRESS
            for each, span in zip(sessions, self._spans[peer])
            if (given_up := each.streams[True].messages[-1].at + ABSENT_ROUTER_S - TIMER_SLACK_S) < span.end and excuses.are_routers_away(given_up)]
        self._without_far_route = list(self._find_far_route_gaps())

    def _hold_s(self, peer):
        return self._customer.hold_s if peer in plan.ROUTER_ADDRESS else HOLD_S

    def _expiry(self, peer, ours):
        """When the peer's timers remove the routes. A session that was offered no graceful restart has no such excuse."""
        restart_s = (opening := ours.first(wire.OPEN)) and wire.restart_time_s(opening.body)
        return ours.messages[-1].at + self._hold_s(peer) + restart_s - TIMER_SLACK_S if restart_s else math.inf

    def _session(self, peer, at):
        return next((span for span in self._spans[peer] if span.start < at <= span.end), None)

    def carries(self, peer, second):
        """Throughout that second the session was up, and no packet was lost."""
        session = self._session(peer, second)
        if self.is_border_out(peer, second) or self._is_a_borders(peer) and not self.carries(plan.BORDER_OF[peer].name, second):
            return False
        return bool(session) and session.end > second + 1 and not any(
            gap.start < second + 1 and second < gap.end for gap in self._gaps)

    def absences(self):
        for peer, sessions in self._spans.items():
            for lost, back in itertools.pairwise([*sessions, Span(math.inf, math.inf)]):
                if lost.end < math.inf:
                    yield peer, lost.end, back.start

    def _is_a_borders(self, peer):
        return self._has_borders and peer in plan.REFLECTORS

    def own_absences(self):
        return (absence for absence in self.absences() if not self._is_a_borders(absence[0]))

    def is_border_out(self, peer, at):
        """A fault may have stopped the border on the way to that peer."""
        return self._has_borders and peer in plan.BORDER_OF and self._excuses.allow_loss(plan.BORDER_OF[peer], at)

    def may_border_withdraw(self, peer, at):
        """Faults kept that border from its peers for long enough to cost it a session."""
        border = self._has_borders and plan.BORDER_OF.get(peer)
        return bool(border) and any(plan.BORDER_OF.get(other) == border and lost - HOLD_S < at < back + RELEARNING_S
                                    for other, lost, back in self.absences()) and self._excuses.allow_withdrawal(border, at)

    def lacks_both_borders(self, at):
        return any(self.may_border_withdraw(one, at) and (self.may_border_withdraw(other, at) or self.is_border_out(other, at))
                   for one, other in itertools.permutations(plan.BORDER_NAMES))

    def may_withdraw(self, at):
        """A steady route goes only with a session. The peer may be the last to find that it is over.

        With every host dead no capture shows its end, and its routes go a hold time and a restart time after Perch's last message.
        """
        return any(span.start < at < span.end + RELEARNING_S for span in self._without_a_session) and self._excuses.allow_withdrawal(
            self._customer, at)

    def is_relearning(self, at):
        """A session to one of its routers has just come back."""
        return any(0 < at - back < RELEARNING_S for peer, _, back in self.absences() if peer in plan.ROUTER_ADDRESS)

    def lacks_only_its_routers(self, at):
        """They are away, and the sandbox keeps up its sessions to both reflectors."""
        def speaks_to(peer):
            return self._session(peer, at) and any(at - HOLD_S < message.at <= at for each in self._sessions[peer]
                                                   for message in each.streams[True].messages)

        return self._excuses.are_routers_away(at) and all(map(speaks_to, plan.BORDER_NAMES if self._has_borders else plan.REFLECTORS))

    def has_hung_up_on_a_new_session(self, peer, at):
        """Within a second of its start, and with no NOTIFICATION."""
        return any(each.ended and each.ended[0] < each.established + 1 and 0 < at - each.ended[0] < HOLD_S + RELEARNING_S
                   and "NOTIFICATION" not in each.ended[1] and each.ended[1].endswith("the peer") for each in self._sessions[peer])

    def may_reset(self, peer, at):
        """A fault may end a session that it found, by taking its state or by starving it. It may end no later one."""
        if not (session := self._session(peer, at)):
            return False
        if self._has_borders and borders.may_reset(self._excuses, peer, self._sessions[peer], at):
            return True
        if self._is_a_borders(peer):
            return False
        hold_s = self._hold_s(peer)
        is_starved = sum(max(0, min(gap.end, at) - max(gap.start, at - hold_s)) for gap in self._gaps) > hold_s / 2
        return self._excuses.allow_reset(self._customer, at, peer, session.start, is_starved)

    def _find_far_route_gaps(self):
        """Only one reflector has the far route. It is kept as stale until either has a session (docs/bgp.md, RFC 4724)."""
        for peer, lost, back in self.absences():
            if peer == FAR_ROUTES_FROM and self._excuses.has_lost(peer, lost):
                first = min((max(span.start, lost) for name in plan.REFLECTORS for span in self._spans[name] if span.end > lost),
                            default=math.inf)
                yield Span(first - packets.MOVE_LOSS_S, back + LEARNING_S)

    def may_lack_the_far_route(self, at):
        return any(span.start < at < span.end for span in self._without_far_route) or self.lacks_both_borders(at)
