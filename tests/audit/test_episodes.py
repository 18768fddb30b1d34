"""Which episodes a machine plays its share of."""

import random
from types import SimpleNamespace

from . import plan
from .recorder.episodes import Episodes
from .recorder.schedule import EPISODES, Episode


def takes_part_when_late(name):
    """The others have begun, so no controller answers any more."""
    api = SimpleNamespace(is_well=lambda: False, get=lambda _: {})
    layout = plan.Layout([f"192.0.2.{n}" for n in range(plan.FEWEST_MACHINES)])
    schedule = SimpleNamespace(episodes=[], random=lambda *_: random.Random(1))
    part = SimpleNamespace(name=layout.hosts[0], api=api, layout=layout, schedule=schedule)
    return bool(Episodes(part)._aim(Episode(0, name, 0, EPISODES[name]), 0))


def test_a_late_machine_still_plays_the_blackout_after_which_no_router_returns():
    assert takes_part_when_late("routers_never_return")


def test_a_late_machine_stays_out_of_a_fault_that_is_aimed_at_a_seat():
    assert not takes_part_when_late("pause_gate_for_minutes")
