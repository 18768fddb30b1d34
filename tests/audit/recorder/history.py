"""Notes what the site says of its own past: the events, as a follower and as a list, and `perch incidents`."""

import contextlib
import json
import subprocess
import time
from typing import Any
from urllib.parse import urlencode

PAGE = 20  # so that any drain puts the follower several pages behind
FACTS = ("sequence", "kind", "customer", "message", "what", "from", "peer")


def facts_of(page: dict[str, Any]) -> list[dict[str, Any]]:
    return [{fact: event[fact] for fact in FACTS if fact in event} for event in page["events"]]


class Historian:
    def __init__(self, part: Any) -> None:
        self._part = part
        self._cursor: dict[str, int] = {}
        self._losses = part.schedule.writes_may_be_lost()

    def _write(self, kind: str, **facts: Any) -> None:
        """The site's past goes with most of its disks."""
        if all(time.time() < self._part.start + span.first for span in self._losses):
            self._part.diary.write(kind, **facts)

    def follow_events(self) -> bool:
        """Returns whether it has caught up."""
        asked = time.time()
        while page := self._part.api.get(f"events?{urlencode(self._cursor | {'limit': PAGE})}"):
            self._write("followed", start=asked, after=self._cursor.get("after", page["last"]), last=page["last"],
                        events=facts_of(page) if self._cursor else [], has_gap=page.get("has_gap", False),
                        later=page.get("later", 0))
            self._cursor = {"after": page["last"], "generation": page["generation"]}
            if not page.get("later"):
                return True
        return False

    def list_events(self) -> None:
        if page := self._part.api.get("events?limit=100"):
            self._write("listed", events=facts_of(page))

    def note_incidents(self) -> None:
        asked = time.time()
        with contextlib.suppress(subprocess.TimeoutExpired):
            done = self._part.api.perch("incidents", "--json", patience_s=2)
            if not done.returncode:
                self._write("incidents", start=asked, incidents=json.loads(done.stdout)["incidents"])
