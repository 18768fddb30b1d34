"""A node of Perch, started as docs/perchd.md says; what can be done to its machine; and the machine's part in the audit."""

import contextlib
import itertools
import os
import random
import shutil
import signal
import struct
import threading
import time
from pathlib import Path
from urllib.parse import urlencode

from . import stalls
from .chores import Chores, sleep_until, wait_for
from .episodes import Episodes
from .machines import run, start
from .schedule import has, latest_end

STAYING_S = 150  # after the schedule, for the edges to take stock
NICENESS = {"io": -15, "host": -15, "controller": -5}


class Node:
    def __init__(self, part):
        self._part, self._role = part, part.name.split("-")[0]
        self.disk, self.old_disk = part.data / "disk", part.data / "old"
        self._clock, self.pid_file = part.scratch / "clock", part.scratch / "pid"
        self._lock = threading.RLock()
        self._process = None
        self._builds = itertools.islice(itertools.cycle(part.kit.builds), part.layout.nodes.index(part.name), None)
        self._held_down = 1  # by so many: a fault and a patch may both have switched it off
        self._clock.write_bytes(bytes(8))
        self._config = shutil.copytree(part.kit.keys / part.name, part.scratch / "node") / "node.yaml"
        if self._role == "controller":
            self.disk.mkdir(0o700, parents=True, exist_ok=True)
            with open(self._config, "a") as config:
                print(f"data_dir: {self.disk}", file=config)

    def switch_on(self):
        with self._lock:
            self._held_down -= 1
            if not self._held_down:
                self._start()

    def switch_off(self):
        with self._lock:
            self._held_down += 1
            if self._process:
                self.signal(signal.SIGKILL)
                self._process.wait()
                self._process = None

    def signal(self, number):
        with self._lock, contextlib.suppress(ProcessLookupError):
            if self._process:
                os.killpg(self._process.pid, number)

    def restart_if_dead(self):
        """As a service manager would."""
        with self._lock:
            if self._process and self._process.poll() is not None:
                self._part.diary.write("died", status=self._process.returncode)
                self.signal(signal.SIGKILL)
                self._start()

    def etcd_member(self):
        """The id of the controller's child process, if it has one."""
        with self._lock, contextlib.suppress(OSError):
            for children in Path(f"/proc/{self._process.pid}/task").glob("*/children") if self._process else []:
                for pid in children.read_text().split():
                    if Path(f"/proc/{pid}/comm").read_text().strip() == "etcd":
                        return int(pid)
        return None

    def set_clock(self, offset_s):
        with open(self._clock, "r+b") as file:
            file.write(struct.pack("q", offset_s))

    def back_up_disk(self):
        shutil.rmtree(self.old_disk, ignore_errors=True)
        self.signal(signal.SIGSTOP)
        # A rename that is under way outlasts the signal.
        shutil.copytree(self.disk, self.old_disk, ignore=shutil.ignore_patterns("*.new", "sockets"))
        self.signal(signal.SIGCONT)
        run("sync", "--file-system", self.old_disk)

    def replace_disk(self, old):
        run("find", self.disk, "-mindepth", "1", "-delete")
        if old:
            shutil.copytree(self.old_disk, self.disk, dirs_exist_ok=True)
        run("sync", "--file-system", self.disk)

    def _start(self):
        # A time namespace gives each start a monotonic clock of its own. The boot clock stays the machine's.
        uptime = str(int.from_bytes(os.urandom(3), "big"))
        kit = self._part.kit
        self._process = start(self._part.out / "perchd.log", "unshare", "--time", "--monotonic", uptime,
                              "env", f"LD_PRELOAD={kit.folder}/wall_clock.so", f"AUDIT_CLOCK={self._clock}",
                              next(self._builds) / "perchd", self._role, "--config", self._config)
        self.pid_file.write_text(str(self._process.pid))
        if not self._part.schedule.is_short:
            # A node that waits behind the audit's own clients earns excuses. Only root can put it first.
            with contextlib.suppress(OSError):
                Path(f"/proc/{self._process.pid}/autogroup").write_text(str(NICENESS[self._role]))


def undrain(part):
    wait_for(lambda: not part.api.perch("undrain", part.name).returncode, 120)


def undrain_late(part, old_ticket):
    """As if it had been sent before the drain, and given up. Every other one has no ticket."""
    ticket = old_ticket if random.random() < 0.5 else {}
    controller, body = random.choice(part.layout.controllers), {"nodes": [part.name]}
    status, _ = part.api.send(controller, "POST", f"undrain?{urlencode(ticket)}".rstrip("?"), body, patience_s=0.2)
    part.diary.write("late", what="undrain", has_ticket=bool(ticket), status=status)


def patch(part, node, off_s):
    """Drains this node, and takes exit 0 at its word."""
    began, old_ticket = time.time(), part.api.get("ticket")
    done = part.api.perch("drain", part.name, "--timeout", "30s")
    facts = {"start": began, "at": time.time(), "status": done.returncode, "said": done.stderr[-3000:], "left": []}
    if not done.returncode:
        node.switch_off()
        facts["left"] = [each["name"] for each in part.api.get(f"customers?node={part.name}").get("customers", [])]
        back_at = time.time() + off_s
        undrain_late(part, old_ticket)
        sleep_until(back_at)
        node.switch_on()
    part.diary.write("drain", **facts)
    undrain(part)


def patch_when_due(part, node):
    if time.time() > part.start:  # the power may have gone in the middle of one
        undrain(part)
    at_once = 2 if part.layout.large else 1
    for drain in part.schedule.drains:
        if drain.node == part.name and time.time() < part.start + drain.at + 1:
            sleep_until(part.start + drain.at)
            marked = [each["node"] for each in part.api.get("drains").get("drains", [])]
            if part.name in marked:  # its undrain was lost with most of the disks
                undrain(part)
            elif len(marked) < at_once:
                patch(part, node, drain.off_s)


def sit_out_a_blackout(part):
    """A host that loses power in one must not end it for all by coming back."""
    if "kill_all_hosts" in (part.out / "diary.jsonl").read_text():
        sleep_until(part.start + max((latest_end(each) for each in part.schedule.episodes
                                      if has(each, "kill_all_hosts") and part.start + each.at < time.time()), default=0))


def play(part):
    node, forwards = Node(part), part.name in part.layout.forwarders
    if forwards:
        part.fork(stalls.watch_node, node.pid_file)
    sit_out_a_blackout(part)
    node.switch_on()
    part.cleanup.callback(node.switch_off)
    with Chores() as chores:
        chores.repeat(0.2, node.restart_if_dead)
        if not forwards and not node.old_disk.exists() and wait_for(part.api.is_well, 300):
            node.back_up_disk()
        part.get_ready()
        if forwards:
            chores.once(patch_when_due, part, node)
        Episodes(part, node=node).play()
        sleep_until(part.end + STAYING_S)
