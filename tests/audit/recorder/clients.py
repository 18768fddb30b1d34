"""API clients that write and read config all the time, and note when each request began and how it ended.

All clients of one customer are on one machine, so that their times can be compared.
"""

import collections
import json
import time
from urllib.parse import urlencode

from .. import plan
from . import documents
from .chores import wait_for

ABSENT = -1
MOST_TRIES = 50
LONGEST_OUTAGE_S = 300
OVERTIME_S = 30


def outcome_of(status):
    return {200: "ok", 504: "unknown", None: "unknown"}.get(status, "refused")


class Client:
    def __init__(self, part, name):
        self._api, self._diary, self._values, self._layout = part.api, part.diary, part.values, part.layout
        self._part = part
        self._wait_until_safe = part.wait_until_writes_are_safe if name != plan.EXPENDABLE else part.wait_until_restored
        self._random = part.schedule.random("client", name)
        self._made = collections.deque(maxlen=500)

    def ask(self, method, path, body=None):
        """A change can take effect from its `start`, when it is sent, and ranks among others by its ticket, which it `asked` for."""
        # An impatient client leaves requests behind it, which is when their order matters.
        controller = self._random.choice(self._layout.controllers)
        self._part.wait_until_restored()
        asked, patience_s = time.time(), self._random.choice([0.5, 3, 12])
        path = self._api.with_ticket(controller, method, path, patience_s)
        start = time.time()
        status, answer = self._api.send(controller, method, path, body, patience_s) if path else (0, None)
        return {"asked": asked, "start": start, "via": controller, "status": status}, answer

    def _apply(self, keys, value, arguments=""):
        self._wait_until_safe()
        facts, answer = self.ask("POST", f"apply{arguments}", documents.change(self._layout, keys, value))
        made_one = facts["status"] == 200 and answer["changed"]
        return facts | {"outcome": outcome_of(facts["status"]), "revision": answer["revision"] if made_one else None}

    def write(self, keys):
        value = next(self._values)
        facts = self._apply(keys, value)
        self._diary.write("write", keys=keys, value=value, **facts)
        return facts["outcome"] == "ok"

    def write_and_be_sure(self, keys):
        """Repeats what has an unknown outcome, as docs/api.md advises, and then takes the change for done."""
        self._wait_until_safe()
        asked = time.time()
        if not (ticket := self._api.get("ticket")):
            return
        value, tries, start = next(self._values), [], time.time()
        for _ in range(MOST_TRIES):
            facts = self._apply(keys, value, f"?{urlencode(ticket)}")
            tries.append(facts["outcome"])
            if "ok" in tries or "unknown" not in tries:
                break
            time.sleep(0.1)
        outcome = next(each for each in ("ok", "unknown", "refused") if each in tries)
        self._diary.write("write", keys=keys, value=value, outcome=outcome, asked=asked, start=start, tries=len(tries),
                          revision=facts["revision"])
        if outcome == "ok":
            self._made.append((keys, value, f"?{urlencode(ticket)}"))
        if len(self._made) > 1 and self._random.random() < 0.1:  # as if a try of an earlier one arrived only now
            self._apply(*self._made[self._random.randrange(len(self._made) - 1)])

    def write_by_command(self):
        self._wait_until_safe()
        value, keys, start = next(self._values), [plan.BY_COMMAND], time.time()
        done = self._api.perch("apply", "-f", "-", text=json.dumps(documents.change(self._layout, keys, value)))
        outcome = "ok" if not done.returncode else "unknown" if "perch: outcome unknown:" in done.stderr else "refused"
        self._diary.write("write", keys=keys, value=value, outcome=outcome, start=start, answer=done.stderr)

    def write_and_wait(self, key):
        """If the wait ends in vain, the change may be stored or not."""
        self._wait_until_safe()
        value, start = next(self._values), time.time()
        done = self._api.perch("apply", "-f", "-", "--wait", "--timeout", "3s",
                               text=json.dumps(documents.change(self._layout, [key], value)))
        self._diary.write("write", keys=[key], value=value, outcome="unknown" if done.returncode else "ok", start=start,
                          waited=not done.returncode)

    def see_through(self, method, path, body=None):
        """Tries until it is acknowledged, or the run is over. Each try has a new ticket, and overtakes those before it."""
        def is_acknowledged():
            self._wait_until_safe()
            ticket = self._api.get("ticket")
            return ticket and self.ask(method, f"{path}?{urlencode(ticket)}", body)[0]["status"] == 200

        return wait_for(is_acknowledged, max(0, self._part.end - time.time()) + OVERTIME_S)

    def look_up(self, key):
        """The value is None if there was no answer."""
        facts, answer = self.ask("GET", f"customers/{key}")
        if facts["status"] == 200:
            return facts, documents.value_in(answer["config"])
        return facts, ABSENT if facts["status"] == 404 else None

    def read(self, key):
        facts, value = self.look_up(key)
        if value is not None:
            self._diary.write("read", values={key: value}, **facts)
        return value is not None

    def read_all(self, keys=plan.PAPER):
        facts, answer = self.ask("GET", "config")
        if facts["status"] != 200:
            return None
        stored = {each["name"]: documents.value_in(each) for each in answer.get("customers", []) if each["name"] in keys}
        values = dict.fromkeys(keys, ABSENT) | stored
        self._diary.write("read", values=values, **facts)
        return values

    def check_then_write(self, key):
        """Reading first keeps a lost write from being hidden by the next."""
        if not self.read(key):
            return
        if key == plan.BY_COMMAND:
            self.write_by_command()
        elif self._random.random() < 0.1:
            self.write_and_wait(key)
        else:
            self.write_and_be_sure([key])

    def do_anything(self):
        self._random.choices([lambda: self.write([self._random.choice(plan.SHARED)]), lambda: self.write(plan.PAIR),
                              lambda: self.read(self._random.choice(plan.PAPER)), self.read_all], [3, 2, 4, 1])[0]()
