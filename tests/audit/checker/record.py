"""A record as plain data, and what a check says about it."""

import collections
import functools
import heapq
import json
import lzma
import sys
from dataclasses import dataclass

from .. import plan
from . import wire


@dataclass(frozen=True)
class Violation:
    promise: str
    check: str
    at: float
    evidence: str


@dataclass
class Record:
    diary: dict  # all machines' entries of each kind, in order of time
    captures: dict  # for each edge and daemon, a function that reads its segments
    dropped: dict  # for each edge, what Perch sent to it over a link that was cut
    outside: list  # the faults that the machines did not make themselves

    @functools.cached_property
    def layout(self):
        return plan.Layout(self.diary["ready"][0]["addresses"])

    @functools.cached_property
    def on_the_core(self):
        """What the gateways saw, by edge and pair of addresses. Every customer's story needs it."""
        found = collections.defaultdict(list)
        for edge in self.layout.edges:
            hidden = (segment for vni, segment in self.dropped[edge] if vni < plan.FIRST_VNI)
            captures = [list(self.captures[edge, name]()) for name in plan.REFLECTORS]
            # They are stopped in turn, and a segment's ACK may cross the other gateway.
            end = max(self.end, min((each[-1].at for each in captures if each), default=0))
            for segment in heapq.merge(hidden, *captures, key=lambda each: each.at):
                if segment.at > end:
                    break
                found[edge, frozenset([segment.source[0], segment.destination[0]])].append(segment)
        return found

    @property
    def start(self):
        return self.diary["ready"][0]["start"]

    @property
    def end(self):
        return self.diary["end"][0]["at"]

    def clock(self, at):
        return f"{at - self.start:.3f} s"

    def of_edge(self, kind, customer):
        edge = self.layout.edge_of(customer)
        return [entry for entry in self.diary[kind] if entry["machine"] == edge]


def shared(value):
    """One copy of each word, as an hour's diaries repeat them a million times."""
    return sys.intern(value) if isinstance(value, str) else list(map(shared, value)) if isinstance(value, list) else value


def entry_of(pairs):
    return {sys.intern(key): shared(value) for key, value in pairs}


def open_file(path):
    return (lzma.open if path.suffix == ".xz" else open)(path, "rb")


def load(folder, faults=None):
    diary = collections.defaultdict(list)
    for path in folder.rglob("*.jsonl*"):
        with open_file(path) as file:
            for entry in (json.loads(line, object_pairs_hook=entry_of) for line in file):
                diary[entry["kind"]].append(entry)
    for entries in diary.values():
        entries.sort(key=lambda entry: entry["at"])
    captures = {(path.parent.name, path.name.split(".")[0]): lambda path=path: wire.read_capture(open_file(path))
                for path in folder.rglob("*.pcap*") if not path.name.startswith("cut-")}
    dropped = collections.defaultdict(list)
    for path in sorted(folder.rglob("cut-*.pcap*")):
        dropped[path.parent.name] += wire.read_underlay(open_file(path))
    told = faults or folder / "faults.json"
    return Record(diary, captures, dropped, json.loads(told.read_text()) if faults or told.exists() else [])
