"""Faults of etcd and its disks that need an operator, with the remedies of docs/perchd.md."""

import contextlib
import os
import signal
import threading
import time

from .. import plan
from .chores import Chores, insist, sleep_until, wait_for
from .faults import Faults
from .machines import run
from .schedule import LOST_WRITES_S, RESTORING_S

ETCD_PEER_PORT = 7478


class StoreFaults(Faults):
    @contextlib.contextmanager
    def lose_most_disks(self):
        """With the operator's remedy, on a disk that lacks the last seconds."""
        survives = self._victim("controller") == self._me
        restart_at = time.time() + LOST_WRITES_S
        if survives:
            self._node.back_up_disk()
        sleep_until(restart_at)
        with self._recovering(self._node.old_disk if survives else None) as facts:
            yield facts

    @contextlib.contextmanager
    def outlive_the_others(self):
        """The sole survivor has its own disk, as it was when it crashed, two seconds after it had lost its quorum."""
        survives = self._seats["survivor"] == self._me
        time.sleep(2 * survives)
        with self._recovering(self._node.disk if survives else None, later_s=2 * (not survives)) as facts:
            yield facts

    @contextlib.contextmanager
    def _recovering(self, surviving_disk, later_s=0):
        """All controllers start on empty disks. The one that had the last disk restores what it exported from it."""
        def export_and_empty():
            if surviving_disk:
                self._backup.unlink(missing_ok=True)
                run(self._part.kit.programs / "perchd", "export", surviving_disk, self._backup)
            self._node.replace_disk(old=False)
            time.sleep(later_s)

        with self._off(self._layout.controllers, then=export_and_empty) as facts:
            yield facts
        if surviving_disk:  # apart, so that the fault, and with it every excuse, ends when the controllers start
            threading.Thread(target=self._restore_backup, daemon=True).start()

    @contextlib.contextmanager
    def lose_all_disks(self):
        """Just after a backup, which the first controller's machine keeps."""
        lost_at = time.time() + LOST_WRITES_S
        if self._me == self._layout.controllers[0]:
            self._backup.unlink(missing_ok=True)
            insist(lambda: not self._api.perch("backup", self._backup).returncode, 30, "a backup")
        sleep_until(lost_at)
        with self._off(self._layout.controllers, then=lambda: self._node.replace_disk(old=False)) as facts:
            yield facts

    @property
    def _backup(self):
        return self._part.scratch / "backup"

    def depose_the_leader(self):
        """Of the site as it is now, with whatever disks."""
        is_controller = self._me in self._layout.controllers
        leader = is_controller and wait_for(lambda: self._api.get("status").get("leader"), 3)
        return self._off([leader])

    def _restore_backup(self):
        def is_restored():
            done = self._api.perch("restore", self._backup)
            self._part.diary.write("restore", status=done.returncode, said=done.stderr[-300:])
            return not done.returncode or self._api.get("site").get("config")

        wait_for(is_restored, RESTORING_S)

    @contextlib.contextmanager
    def restore(self):
        if self._me == self._layout.controllers[0]:
            self._restore_backup()
        yield None

    def _others(self):
        """The controllers but for the survivor. The first is the one that joins."""
        return [name for name in self._layout.controllers if name != self._seats["survivor"]]

    @contextlib.contextmanager
    def keep_from_joining(self):
        """It reaches the others at every port but that of etcd's peers."""
        joiner = self._others()[:1]
        with self._dropping(plan.both_ways(joiner, self._layout.controllers), f"tcp dport {ETCD_PEER_PORT}") as facts:
            yield facts and {"down": joiner}

    def empty_the_joiners_disk(self):
        return self._off(self._others()[:1], then=lambda: self._node.replace_disk(old=False))

    def leave_a_minority(self):
        """Which the joiner would make a majority."""
        return self._dark(self._others()[1:1 + len(self._layout.controllers) // 2])

    @contextlib.contextmanager
    def hang_etcd(self):
        """A follower's member stops, and its controller runs on. Perch may end that member and start another."""
        victim = next(name for name in self._layout.controllers if name != self._seats["leader"])
        if victim != self._me or not (member := self._node.etcd_member()):
            yield None
            return
        os.kill(member, signal.SIGSTOP)
        hung = [time.time()]
        with Chores() as chores:
            chores.repeat(0.1, lambda: self._node.etcd_member() == member and hung.append(time.time()))
            yield {"down": [self._me]}
        self._node.signal(signal.SIGCONT)
        with contextlib.suppress(ProcessLookupError):
            os.kill(member, signal.SIGCONT)
        self._part.diary.write("hung_member", start=hung[0], until=hung[-1])
