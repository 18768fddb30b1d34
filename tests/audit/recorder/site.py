"""Perch's nodes, started as docs/perchd.md says, and what can be done to their machines."""

import os
import shutil
import signal
import struct
import threading
from pathlib import Path

from .. import plan
from .machines import Machine, run

DISK_MB = 400


class Node:
    def __init__(self, name, site):
        self.name = name
        self.role = name.split("-")[0]
        self.machine = Machine(name, site.folder / "logs")
        self.machine.plug_in(plan.ADDRESS[name])
        self.config = site.scratch / "site" / name / "node.yaml"
        self.disk = site.scratch / name
        self._old_disk = site.scratch / f"{name}.old"
        self._clock = site.scratch / f"{name}.clock"
        self._site = site
        self._lock = threading.RLock()
        self._process = None
        self._held_down = 1  # by so many: a fault and the operator may both have switched it off
        self._clock.write_bytes(bytes(8))
        if self.role == "controller":
            self.disk.mkdir()
            run("mount", "-t", "tmpfs", "-o", f"size={DISK_MB}m,mode=700", "none", self.disk)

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
        with self._lock:
            if self._process:
                os.killpg(self._process.pid, number)

    def restart_if_dead(self):
        """As a service manager would."""
        with self._lock:
            if self._process and self._process.poll() is not None:
                self._site.diary.write("died", node=self.name, status=self._process.returncode)
                self._start()

    def set_clock(self, offset_s):
        with open(self._clock, "r+b") as file:
            file.write(struct.pack("q", offset_s))

    def back_up_disk(self):
        self.signal(signal.SIGSTOP)
        shutil.copytree(self.disk, self._old_disk)
        self.signal(signal.SIGCONT)

    def replace_disk(self, old):
        run("find", self.disk, "-mindepth", "1", "-delete")
        if old:
            shutil.copytree(self._old_disk, self.disk, dirs_exist_ok=True)

    def _start(self):
        # A time namespace gives each start a monotonic clock of its own, as a reboot does.
        uptime = str(int.from_bytes(os.urandom(3), "big"))
        self._process = self.machine.start(
            "unshare", "--time", "--monotonic", uptime,
            "env", f"LD_PRELOAD={self._site.scratch}/wall_clock.so", f"AUDIT_CLOCK={self._clock}",
            self._site.programs / "perchd", self.role, "--config", self.config)
        (self._site.scratch / f"{self.name}.pid").write_text(str(self._process.pid))


class Site:
    def __init__(self, programs, folder, scratch, diary):
        self.programs, self.folder, self.scratch, self.diary = programs, folder, scratch, diary
        run("g++", "-std=c++20", "-O2", "-shared", "-fPIC", "-o", scratch / "wall_clock.so",
            Path(__file__).with_name("wall_clock.cc"))
        self.nodes = {name: Node(name, self) for name in plan.NODES}
        self._write_configs()
        for node in self.nodes.values():
            node.switch_on()

    def _write_configs(self):
        places = [word for name, node in self.nodes.items() for word in (f"--{node.role}", f"{name}={plan.ADDRESS[name]}@{name}")]
        run(self.programs / "perch", "init", self.scratch / "site", "--site", "audit", *places)
        for name in plan.CONTROLLERS:
            with open(self.nodes[name].config, "a") as config:
                print(f"data_dir: {self.nodes[name].disk}", file=config)
