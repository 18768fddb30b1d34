"""Records when this machine, not Perch, was at fault.

The kernel counts the time for which a process could have run but got no core. Time that Perch spends working, sleeping or
stopped is not in that count, so it earns no excuse. A stall of the whole machine shows as this watcher waking late.
"""

import time

from .. import plan
from .machines import Diary

PERIOD_S = 0.05
WORTH_NOTING_S = 0.02


def waited(scratch, node):
    try:
        pid = (scratch / f"{node}.pid").read_text()
        with open(f"/proc/{pid}/schedstat") as file:
            return pid, int(file.read().split()[1]) / 1e9
    except (OSError, IndexError):
        return None, 0


def watch(path, scratch, stop):
    diary = Diary(path)
    before = dict.fromkeys(plan.NODES, (None, 0))
    while not stop.is_set():
        due = time.monotonic() + PERIOD_S
        time.sleep(PERIOD_S)
        if (late := time.monotonic() - due) > WORTH_NOTING_S:
            diary.write("stall", node="machine", for_s=late)
        for node, (old_pid, old_total) in before.items():
            pid, total = before[node] = waited(scratch, node)
            if pid == old_pid and total - old_total > WORTH_NOTING_S:
                diary.write("stall", node=node, for_s=total - old_total)
