"""Which resets a border's own faults excuse (docs/bgp.md, "Borders")."""

from .. import plan
from . import wire

REPLACEMENTS_OFFER_S = 30


def is_renewed(session):
    """It had a replacement's short offer, and was ended by Perch without a word, which is graceful."""
    restart_s = wire.restart_time_s(session.streams[True].first(wire.OPEN).body)
    return restart_s < REPLACEMENTS_OFFER_S and session.ended and session.ended[1] == "RST from Perch"


def may_reset(excuses, peer, sessions, at):
    session = next((each for each in reversed(sessions) if each.established < at), None)
    if not session or peer not in plan.BORDER_OF:
        return False
    border = plan.BORDER_OF[peer]
    return bool(excuses.allow_reset(border, at, peer, session.established) or
                border == plan.BORDER_B and peer in plan.REFLECTORS and is_renewed(session))
