"""API clients that write and read config all the time, and note when each request began and how it ended."""

import itertools
import json
import time

from .. import plan
from . import documents

SHARED = ["shared-0", "shared-1"]  # written by several clients at once
PAIR = ["pair-0", "pair-1"]  # always written together
BY_COMMAND = "by-command"  # written with `perch apply`, which repeats requests by itself
PAPER = SHARED + PAIR + [BY_COMMAND]
ABSENT = -1

_values = itertools.count(1)


def document(keys, value):
    routed = {each.name: each for each in plan.CUSTOMERS}
    return {"customers": [documents.routed_customer(routed[key], value) if key in routed
                          else documents.paper_customer(key, value) for key in keys]}


def outcome_of(status):
    return {200: "ok", 504: "unknown", None: "unknown"}.get(status, "refused")


class Client:
    def __init__(self, api, diary, random, scratch):
        self._api, self._diary, self._random, self._scratch = api, diary, random, scratch

    def _ask(self, *request):
        # An impatient client leaves requests behind it, which is when their order matters.
        controller = self._random.choice(plan.CONTROLLERS)
        start = time.time()
        status, answer = self._api.ask(controller, *request, patience_s=self._random.choice([0.5, 3, 12]))
        return {"start": start, "via": controller, "status": status}, answer

    def write(self, keys):
        value = next(_values)
        facts, answer = self._ask("POST", "apply", document(keys, value))
        self._diary.write("write", keys=keys, value=value, outcome=outcome_of(facts["status"]), answer=answer, **facts)

    def write_and_be_sure(self, keys):
        """Repeats what has an unknown outcome, as docs/api.md advises, and then takes the change for done."""
        value, start, tries = next(_values), time.time(), []
        while not tries or "unknown" in tries and tries[-1] != "ok" and len(tries) < 50:
            time.sleep(0.1 * bool(tries))
            tries.append(outcome_of(self._ask("POST", f"apply?request_id={value}", document(keys, value))[0]["status"]))
        outcome = next(each for each in ("ok", "unknown", "refused") if each in tries)
        self._diary.write("write", keys=keys, value=value, outcome=outcome, start=start, tries=tries)

    def write_by_command(self):
        value, file = next(_values), self._scratch / "change.json"
        file.write_text(json.dumps(document([BY_COMMAND], value)))
        start = time.time()
        done = self._api.perch("apply", "-f", file)
        outcome = "ok" if not done.returncode else "unknown" if "perch: outcome unknown:" in done.stderr else "refused"
        self._diary.write("write", keys=[BY_COMMAND], value=value, outcome=outcome, start=start, answer=done.stderr)

    def read(self, key):
        facts, answer = self._ask("GET", f"customers/{key}")
        if facts["status"] in (200, 404):
            value = documents.value_in(answer["config"]) if facts["status"] == 200 else ABSENT
            self._diary.write("read", values={key: value}, **facts)
        return facts["status"] in (200, 404)

    def read_all(self):
        facts, answer = self._ask("GET", "config")
        if facts["status"] == 200:
            values = dict.fromkeys(PAPER + [each.name for each in plan.CUSTOMERS], ABSENT)
            values |= {each["name"]: documents.value_in(each) for each in answer.get("customers", [])}
            self._diary.write("read", values=values, **facts)
        return facts["status"] == 200

    def check_then_write(self, keys):
        """Reading first keeps a lost write from being hidden by the next."""
        if self.read(keys[0]):
            self.write_by_command() if keys == [BY_COMMAND] else self.write_and_be_sure(keys)

    def do_anything(self):
        self._random.choice([lambda: self.write([self._random.choice(SHARED)]), lambda: self.write(PAIR), self.read_all,
                             lambda: self.read(self._random.choice(PAPER))])()
