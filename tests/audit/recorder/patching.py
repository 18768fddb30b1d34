"""`perch patch`, with a command that asks the node's own machine to restart it."""

import contextlib
import json
import socket
import subprocess
import sys
import time

from .chores import Chores
from .faults import Faults
from .schedule import PATCHING_RACKS_S, PATCHING_S

RESTART_PORT = 7461
OFF_S, RACK_OFF_S = 0.5, 8
COMMAND = f"{sys.executable} -c 'import socket; socket.create_connection((\"{{address}}\", {RESTART_PORT})).recv(1)'"


class Patching(Faults):
    @contextlib.contextmanager
    def patch_the_site(self):
        with socket.create_server(("", RESTART_PORT)) as door, Chores() as chores:
            door.settimeout(0.2)
            if self._node:
                chores.repeat(0, self._restart_when_asked, door)
            elif self._me == self._layout.labs[0]:
                chores.once(self._patch)
            # A controller's restart can hold up config, but nothing here excuses a lost packet or session.
            yield {"side": [self._me], "hinders": True} if self._me == self._layout.labs[0] else None

    def lose_a_rack(self):
        """One that is in service."""
        racks, marked = self._layout.rack, self._api.get("drains", 3).get("drains", [])
        rack = self._random.choice(sorted(set(racks.values()) - {racks[each["node"]] for each in marked}))
        return self._dark([name for name in racks if racks[name] == rack])

    def _restart_when_asked(self, door):
        with contextlib.suppress(TimeoutError), door.accept()[0]:
            began = time.time()
            self._node.switch_off()
            time.sleep(RACK_OFF_S if self._aim == "rack" else OFF_S)
            self._node.switch_on()
            self._part.diary.write("patched", start=began)

    def _patch(self):
        """The guest's routers reset their own sessions."""
        began, log = time.time(), self._part.scratch / "patch.log"
        time.sleep(1)  # for the nodes to listen
        options, limit_s = (["--by", "rack"], PATCHING_RACKS_S) if self._aim == "rack" else ([], PATCHING_S)
        try:
            done = self._api.perch("patch", "--json", "--run", COMMAND, "--allow-resets", "1000", "--log", log,
                                   *options, patience_s=limit_s - 2)
            status, said = done.returncode, done.stderr[-400:]
        except subprocess.TimeoutExpired as late:
            status, said = None, str(late.stderr)[-400:]
        self._part.diary.write("patch", start=began, status=status, said=said,
                               report=json.loads(done.stdout) if status == 0 else None)
