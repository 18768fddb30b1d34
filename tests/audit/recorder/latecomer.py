"""Requests that their client gave up on, and that arrive only after its next change. None may change anything.

Every other one has no ticket, as from a client that never read docs/api.md.
"""

import itertools
import time
from urllib.parse import urlencode

from .. import plan
from . import documents
from .clients import Client
from .tokens import new_token


class Latecomer:
    def __init__(self, part):
        self._part, self._api, self._client = part, part.api, Client(part, plan.LATE)
        self._random = part.schedule.random("latecomer")
        self._turns = itertools.cycle(itertools.product([self._undo_a_change, self._revive_a_token], [False, True]))

    def try_next(self):
        action, has_ticket = next(self._turns)
        self._part.wait_until_writes_are_safe()
        if ticket := self._api.get("ticket"):
            action(f"?{urlencode(ticket)}" if has_ticket else "")

    def _controller(self):
        return self._random.choice(self._part.layout.controllers)

    def _deliver(self, what, path, arguments, body):
        status, _ = self._api.send(self._controller(), "POST", path + arguments, body)
        self._part.diary.write("late", what=what, has_ticket=bool(arguments), status=status)

    def _undo_a_change(self, arguments):
        value = next(self._part.values)
        self._part.diary.write("write", keys=[plan.LATE], value=value, outcome="unknown", start=time.time())
        if self._client.write([plan.LATE]):
            self._deliver("apply", "apply", arguments, documents.change(self._part.layout, [plan.LATE], value))
            self._client.read(plan.LATE)

    def _revive_a_token(self, arguments):
        token, body = new_token(role="operator")
        if all(self._api.ask(self._controller(), *request)[0] == 200
               for request in [("POST", "tokens", body), ("DELETE", f"tokens/{body['name']}")]):
            self._deliver("token", "tokens", arguments, body)
            status, _ = self._api.send(self._controller(), "GET", "site", token=token)
            self._part.diary.write("revived", how="a late request", status=status)
