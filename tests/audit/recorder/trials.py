"""Changes that await confirmation, as in docs/revisions.md. Each is then confirmed, rolled back, or left to lapse."""

import itertools
import time
from urllib.parse import urlencode

from .. import plan
from . import documents
from .chores import wait_for
from .clients import LONGEST_OUTAGE_S, Client


class Trials:
    def __init__(self, part):
        self._part, self._client = part, Client(part, "trials")
        self._endings = itertools.cycle(plan.ENDINGS)

    @staticmethod
    def _document(value):
        return {"customers": [documents.paper_customer(plan.ON_TRIAL, value)]}

    def hold_one(self):
        before, value = next(self._part.values), next(self._part.values)
        if not self._client.see_through("POST", "apply", self._document(before)) or not (ticket := self._part.api.get("ticket")):
            return
        arguments = urlencode(ticket | {"confirm_within_s": plan.CONFIRM_WITHIN_S})
        applied, answer = self._client.ask("POST", f"apply?{arguments}", self._document(value))
        if applied["status"] != 200:
            return
        trial = {"before": before, "value": value, "revision": answer["revision"], "start": applied["start"],
                 "applied": time.time(), "ending": next(self._endings), "reads": []}
        # A dry run is judged as the change would be, and leaves the trial's two values the only ones.
        facts, _ = self._client.ask("POST", "apply?dry_run=true", self._document(next(self._part.values)))
        trial["intrusion"] = {"status": facts["status"], "at": time.time()}
        status = self._end(trial["ending"], trial["revision"])
        trial |= {"status": status, "ended": time.time()}
        if trial["ending"] == "confirm" and status == 200:
            time.sleep(plan.CONFIRM_WITHIN_S + 2)
            wait_for(lambda: self._read(trial["reads"]) is not None, LONGEST_OUTAGE_S)
        elif trial["ending"] != "confirm" or status == 409:  # otherwise it may be kept or not
            wait_for(lambda: self._read(trial["reads"]) not in (None, value), LONGEST_OUTAGE_S)
        self._part.diary.write("trial", **trial)

    def _end(self, ending, revision):
        if ending == "lapse":
            return None
        body = {"revision": revision} if ending == "confirm" else {"only": revision}
        return self._client.ask("POST", ending, body)[0]["status"]

    def _read(self, reads):
        facts, value = self._client.look_up(plan.ON_TRIAL)
        if value is not None:
            reads.append({"start": facts["start"], "at": time.time(), "value": value})
        return value
