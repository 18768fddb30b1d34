"""All machines on one: each is a set of namespaces that plays its part, while power and network fail from outside."""

import contextlib
import json
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

from . import kit
from .machines import Firewall, Namespace, run, start
from .schedule import Schedule

UNDERLAY_MTU = 9500
DISK_MB = 800
BETWEEN_OUTSIDE_FAULTS_S = 30, 90


class Machine(Namespace):
    def __init__(self, name, address, folder, command):
        super().__init__(name)
        self._folder, self._command, self.process = folder / name, command, None
        self._folder.mkdir()
        run("ip", "link", "add", name, "up", "mtu", str(UNDERLAY_MTU), "master", "underlay", "type", "veth", "peer",
            "eth0", "mtu", str(UNDERLAY_MTU), "netns", name)
        self.ip(f"address add {address}/16 dev eth0", "link set eth0 up")
        # A veth would pass on a batch of datagrams as one, and a capture would see only the first.
        self.run("ethtool", "-K", "eth0", "tx-udp-segmentation", "off")
        self._data = Path("/run/audit") / name
        self._data.mkdir()
        run("mount", "-t", "tmpfs", "-o", f"size={DISK_MB}m,mode=700", "none", self._data)

    def boot(self, *arguments):
        self.process = start(self._folder / "play.txt", *self.enter, "unshare", "--pid", "--mount-proc", "--kill-child",
                             *self._command, "--out", self._folder.parent, "--data", self._data, *arguments,
                             stdin=subprocess.PIPE, text=True)

    def is_ready(self):
        return (self._folder / "ready").exists()

    def check(self):
        if self.process.poll():
            sys.exit(f"{self.name} failed:\n{(self._folder / 'play.txt').read_text()}")

    def lose_power(self):
        run("ip", "link", "set", self.name, "nomaster")
        self.process.kill()
        self.process.wait()
        time.sleep(0.1)
        run("ip", "link", "set", self.name, "master", "underlay")

    def shut_down(self):
        with contextlib.suppress(OSError):
            for child in Path(f"/proc/{self.process.pid}/task/{self.process.pid}/children").read_text().split():
                os.kill(int(child), signal.SIGTERM)


class Rehearsal:
    def __init__(self, folder, made, arguments):
        self._folder, self._layout = folder, made.layout
        self._schedule = Schedule(made.layout, arguments, made.with_borders)
        program = [made.folder / "play"] if arguments.kit else [sys.executable, "-B", "-m", "audit", "play", "--kit", made.folder]
        program += ["--seed", str(arguments.seed), "--minutes", str(arguments.minutes)]
        program += ["--only", *arguments.only] if arguments.only else []
        program += ["--tour", *arguments.tour] if arguments.tour else []
        self._machines = {name: Machine(name, address, folder, [*program, "--index", str(index)])
                          for index, (name, address) in enumerate(made.layout.address.items())}
        self._start = None

    def _wait(self, condition):
        while not condition():
            time.sleep(0.1)
            for machine in self._machines.values():
                machine.check()

    def begin(self):
        """Here the start can wait until all are ready."""
        for machine in self._machines.values():
            machine.boot()
        self._wait(lambda: all(machine.is_ready() for machine in self._machines.values()))
        self._start = time.time() + 0.5
        for machine in self._machines.values():
            print(self._start, file=machine.process.stdin, flush=True)

    def interfere(self):
        chance, at, told = self._schedule.random("outside"), self._start, []
        while (at := at + chance.uniform(*BETWEEN_OUTSIDE_FAULTS_S)) < self._start + self._schedule.length_s - 10:
            self._wait(lambda: time.time() > at)
            began, fault = time.time(), chance.choice([self._cut_power, self._cut_power, self._partition])
            told.append(fault(chance, chance.choice([1, 3, 8])) | {"at": began, "for_s": time.time() - began})
            (self._folder / "faults.json").write_text(json.dumps(told, indent=1))

    def _cut_power(self, chance, for_s):
        names = chance.choice([[chance.choice(self._layout.nodes)]] * 3 + [self._layout.controllers])
        for name in names:
            self._machines[name].lose_power()
        complete = time.time()
        time.sleep(for_s)
        for name in names:
            self._machines[name].boot("--start", str(self._start))
        return {"power_loss": names, "complete": complete}

    def _partition(self, chance, for_s):
        side = chance.sample(self._layout.nodes, 3)
        others = [name for name in self._layout.nodes if name not in side]
        with contextlib.ExitStack() as undo:
            for name in self._layout.nodes:
                senders = ",".join(map(self._layout.address.get, others if name in side else side))
                undo.enter_context(Firewall("outside", self._machines[name].run).rules("input", f"ip saddr {{ {senders} }} drop"))
            complete = time.time()
            time.sleep(for_s)
        return {"partition": [side, others], "complete": complete}

    def finish(self):
        self._wait(lambda: all(self._machines[name].process.poll() == 0 for name in self._layout.edges + ["operator"]))
        for machine in self._machines.values():
            machine.shut_down()
        self._wait(lambda: all(machine.process.poll() == 0 for machine in self._machines.values()))


def play(folder, programs, arguments):
    for place in "/run", "/dev/shm":
        run("mount", "-t", "tmpfs", "none", place)
    os.environ["TMPDIR"] = "/run/audit"
    os.mkdir("/run/audit")
    run("ip", "link", "add", "underlay", "up", "type", "bridge")
    addresses = [f"192.0.2.{n + 1}" for n in range(arguments.machines)]
    made = (kit.Kit(arguments.kit.resolve()) if arguments.kit else
            kit.make(Path("/run/audit/kit"), programs, addresses, not arguments.no_lab, not arguments.direct,
                     arguments.evpn, arguments.other_build))
    rehearsal = Rehearsal(folder, made, arguments)
    rehearsal.begin()
    if not arguments.only and not arguments.tour:
        rehearsal.interfere()
    rehearsal.finish()
