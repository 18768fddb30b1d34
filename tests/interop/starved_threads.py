"""A site in which the main thread of a gate can be kept from its core, and a stream of packets through it."""

import os
import sys
import threading
import time
from contextlib import contextmanager, suppress

from backbone import Backbone
from routers import Bird

CORE = max(os.sched_getaffinity(0))
# It starts beside each I/O node, and so shares its scheduling group: it takes the core from nobody else.
HOG = f"""
import os, time
os.sched_setaffinity(0, [{CORE}])
os.nice(-20)
while True:
    if os.path.exists("hog-until"):
        until = float(open("hog-until").read())
        while time.monotonic() < until and os.path.exists("hog-until"):
            pass
    time.sleep(0.01)
"""


def start_site(world, fast_path="tc", **options):
    (world.folder / "hog.py").write_text(HOG)
    (world.folder / "run").write_text(
        f'[ "$1" = io ] && {sys.executable} -S {world.folder}/hog.py &\nexec perchd "$@"\n')
    return Backbone(world, Bird, io_apart=True, fast_path=fast_path, perchd=f"sh {world.folder}/run", **options)


@contextmanager
def starved(site, node, at_most_s=15):
    """Only its main thread. The deputy and the kernel's program run as ever."""
    pid, folder = site.processes[node].pid(), site.machines[node].folder
    cores = os.sched_getaffinity(pid)
    (folder / "next").write_text(str(time.monotonic() + at_most_s))
    (folder / "next").rename(folder / "hog-until")
    time.sleep(0.3)
    os.sched_setaffinity(pid, [CORE])
    os.sched_setscheduler(pid, os.SCHED_IDLE, os.sched_param(0))
    try:
        yield
    finally:
        (folder / "hog-until").unlink()
        with suppress(ProcessLookupError):
            os.sched_setscheduler(pid, os.SCHED_OTHER, os.sched_param(0))
            os.sched_setaffinity(pid, cores)


class Stream:
    """About 400 numbered packets a second. `got` has the times at which those that arrived were sent."""

    def __init__(self, west, east):
        self.sent, self.got, self._stop = [], [], threading.Event()
        self._out, self._sink = west.udp("ipv4"), east.udp("ipv4")
        self._sink.setsockopt(1, 33, 1 << 24)  # SO_RCVBUFFORCE
        self._sink.setblocking(False)
        self._thread = threading.Thread(target=self._run, daemon=True)
        self._thread.start()

    def _take(self):
        with suppress(BlockingIOError):
            while True:
                self.got.append(self.sent[int.from_bytes(self._sink.recv(8))])

    def _run(self):
        while not self._stop.wait(0.0025):
            self.sent.append(time.monotonic())
            with suppress(OSError):
                self._out.sendto((len(self.sent) - 1).to_bytes(8) + bytes(100), self._sink.getsockname())
            self._take()

    def stop(self):
        self._stop.set()
        self._thread.join()
        time.sleep(0.5)
        self._take()
        return len(self.sent) / (self.sent[-1] - self.sent[0])
