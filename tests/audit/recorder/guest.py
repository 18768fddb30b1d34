"""The guest: a customer that is created, has one of its two routers misbehave, and is deleted, over and over.

Both routers run BFD. Each step is noted with its times, and waits for its effect for longer than the checker allows.
"""

import contextlib
import itertools
import time

from .. import plan
from . import documents
from .chores import wait_for
from .clients import LONGEST_OUTAGE_S, Client
from .machines import Firewall

BFD_PORT = 3784
SETTLED_S = 3  # for drains to move it
STALE_AT_LEAST_S = 30
PATIENCE_S = plan.GUEST_STEP_S + 1


class Guest:
    def __init__(self, part, world, identity):
        self._part, self._world, self._identity = part, world, identity
        self._client = Client(part, "guest")
        self._steady, self._rogue = world.add_guest()
        self._misdeeds = itertools.cycle(plan.MISDEEDS)

    def live_once(self):
        misdeed = next(self._misdeeds)
        document = {"customers": [documents.guest(self._part.layout, misdeed) | {"identity": self._identity}]}
        life = {"misdeed": misdeed, "start": time.time()}
        if not self._client.see_through("POST", "apply", document):
            return
        life["created"] = time.time()
        life["served"] = wait_for(self._is_served, LONGEST_OUTAGE_S) and time.time()
        time.sleep(SETTLED_S)

        life["misbehaved"] = time.time()
        with self._silencing_bfd() if misdeed == "silent_bfd" else self._leaking("heavy" if misdeed == "memory_limit" else "leak"):
            life["contained"] = wait_for(self._is_contained, PATIENCE_S) and time.time()
            time.sleep(1)

        life["deleting"] = time.time()
        if not self._client.see_through("DELETE", f"customers/{plan.GUEST.name}"):
            return
        life["deleted"] = time.time()
        life["forgotten"] = wait_for(self._is_forgotten, LONGEST_OUTAGE_S) and time.time()
        time.sleep(1)
        self._part.diary.write("guest", **life)
        if time.time() < life["deleting"] + STALE_AT_LEAST_S:
            self._offer_an_heir()

    def _offer_an_heir(self):
        """Another PE may still have routes to the guest's address and label, so no other customer may have them yet."""
        heir = {"name": "heir", "identity": {key: self._identity[key] for key in ("address", "label")}}
        facts, _ = self._client.ask("POST", "apply?dry_run=true", {"customers": [heir]})
        self._part.diary.write("attempt", what="an heir has a deleted customer's address", password=False, named=[], **facts)

    def _is_at_the_reflectors(self):
        return [f"{self._identity['rd']} 10.1.0.0/24" in self._world.glance_at(name) for name in plan.REFLECTORS]

    def _is_served(self):
        seen = self._part.api.customers().get(plan.GUEST.name)
        return (seen and seen["protected"] and seen["established"] == seen["sessions"] and all(self._is_at_the_reflectors())
                and self._steady.routes(["master4"]) == ["10.2.0.0/24"] and self._steady.has_bfd() and self._rogue.has_bfd())

    def _is_contained(self):
        """The other router holds nothing of the rogue's, not even the route that it had every right to announce."""
        return not self._steady.routes(["master4"])

    def _is_forgotten(self):
        return not any(self._is_at_the_reflectors())

    @contextlib.contextmanager
    def _leaking(self, routes):
        self._rogue.ask(f"enable {routes}")
        yield
        self._rogue.ask(f"disable {routes}")

    def _silencing_bfd(self):
        """One way only, so that it is Perch that must notice."""
        return Firewall("guest", self._rogue.machine.run).rules("output", f"udp dport {BFD_PORT} drop")
