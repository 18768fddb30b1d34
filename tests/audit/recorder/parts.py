"""One machine's part in an audit. It is told its place, the seed and the start, and nothing by any other machine."""

import contextlib
import itertools
import lzma
import multiprocessing
import os
import shutil
import signal
import sys
import tempfile
import time
from pathlib import Path

from . import edge, load, node, operator
from .api import Api
from .chores import sleep_until, wait_for
from .diary import Diary
from .kit import Kit
from .machines import Firewall
from .schedule import RESTORING_S, Schedule

ROLES = {"controller": node, "io": node, "host": node, "edge": edge, "operator": operator, "lab": load}
LOG_TAIL_BYTES = 16 << 20


class Part:
    def __init__(self, arguments, cleanup):
        self.kit, self.cleanup, self.start = Kit(arguments.kit.resolve()), cleanup, arguments.start
        self.layout, self.api = self.kit.layout, Api(self.kit)
        self.name = self.layout.machines[arguments.index]
        self.out, self.data = arguments.out.resolve() / self.name, arguments.data.resolve()
        self.out.mkdir(parents=True, exist_ok=True)
        cleanup.callback(compress, self.out)
        self.scratch = Path(cleanup.enter_context(tempfile.TemporaryDirectory(ignore_cleanup_errors=True)))
        self.schedule = Schedule(self.layout, arguments, self.kit.with_borders)
        self._losses, self._restored = self.schedule.writes_may_be_lost(), set()
        self.diary = Diary(self.out / "diary.jsonl", self.name)
        writers = ["operator"] + self.layout.edges
        self.values = itertools.count(1 + writers.index(self.name), len(writers)) if self.name in writers else None
        self.firewall = Firewall("audit")
        self.firewall.clear()
        cleanup.callback(self.firewall.clear)

    @property
    def end(self):
        return self.start + self.schedule.length_s

    def get_ready(self):
        (self.out / "ready").touch()
        self.start = self.start or float(input())
        self.diary.write("ready", start=self.start, seed=self.schedule.seed, addresses=self.kit.addresses,
                         with_lab=self.kit.with_load, with_evpn=self.kit.with_evpn,
                         episodes=len(self.schedule.episodes), tour=self.schedule.tour)

    def wait_until_writes_are_safe(self):
        """No write but the expendable ones is lost with most of the disks, so the checks need no excuse for that.

        Says how often disks have been lost."""
        for span in (losses := self._losses_so_far()):
            sleep_until(self.start + span.last)
        self.wait_until_restored()
        return len(losses)

    def wait_until_restored(self):
        """Between the loss of all disks and the restore there is no config, and nothing is promised of it."""
        for span in self._losses_so_far():
            if span not in self._restored:
                sleep_until(self.start + span.last)
                wait_for(lambda: self.api.get("site").get("config"), 2 * RESTORING_S)
                self._restored.add(span)

    def _losses_so_far(self):
        return [span for span in self._losses if time.time() > self.start + span.first]

    def fork(self, action, *arguments):
        """For what must keep time, which it cannot in a thread. It has a diary of its own, and stops when the part does."""
        stop = multiprocessing.Event()
        diary = Diary(self.out / f"{action.__module__.split('.')[-1]}.jsonl", self.name)
        process = multiprocessing.Process(target=action, args=(self, diary, stop, *arguments), daemon=True)
        process.start()
        self.cleanup.callback(process.join)
        self.cleanup.callback(stop.set)


def compress(folder):
    for path in [each for each in folder.iterdir() if each.suffix in (".jsonl", ".pcap", ".log")]:
        with open(path, "rb") as file, lzma.open(f"{path}.xz", "ab", preset=2) as packed:
            file.seek(max(0, path.stat().st_size - LOG_TAIL_BYTES) if path.suffix == ".log" else 0)
            shutil.copyfileobj(file, packed)
        path.unlink()


def play(arguments):
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    with contextlib.ExitStack() as cleanup:
        part = Part(arguments, cleanup)
        ROLES[part.name.split("-")[0]].play(part)
    print(f"{part.name} has played its part")
