"""Faults of etcd and its disks that need an operator, with the remedies of docs/perchd.md."""

import contextlib
import os
import signal
import time

from .chores import Chores, insist, sleep_until, wait_for
from .faults import Faults
from .schedule import LOST_WRITES_S, RESTORING_S


class StoreFaults(Faults):
    @contextlib.contextmanager
    def lose_most_disks(self):
        """With the operator's remedy, on a disk that lacks the last seconds."""
        survives = self._victim("controller") == self._me
        restart_at = time.time() + LOST_WRITES_S
        if survives:
            self._node.back_up_disk()
        sleep_until(restart_at)

        def replace_disk():
            self._node.replace_disk(old=survives)
            if survives:
                (self._node.disk / "sole-survivor").touch()

        with self._off(self._layout.controllers, then=replace_disk) as facts:
            yield facts

    @contextlib.contextmanager
    def outlive_the_others(self):
        """The sole survivor has its own disk, as it was when it crashed, two seconds after it had lost its quorum."""
        survives = self._seats["survivor"] == self._me
        time.sleep(2 * survives)

        def replace_disk():
            if survives:
                (self._node.disk / "sole-survivor").touch()
            else:
                self._node.replace_disk(old=False)
                time.sleep(2)

        with self._off(self._layout.controllers, then=replace_disk) as facts:
            yield facts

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

    @contextlib.contextmanager
    def restore(self):
        def is_restored():
            done = self._api.perch("restore", self._backup)
            self._part.diary.write("restore", status=done.returncode, said=done.stderr[-300:])
            return not done.returncode or self._api.get("site").get("config")

        if self._me == self._layout.controllers[0]:
            wait_for(is_restored, RESTORING_S)
        yield None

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
