"""Records when a machine, not Perch, was at fault.

The kernel counts the time for which a process could have run but got no core. Time that Perch spends working, sleeping or
stopped is not in that count, so it earns no excuse. A stall of a whole machine, or of its network, shows as a gap in the
pulse that it sends to the edges. The audit's own faults let that pulse through.
"""

import contextlib
import socket
import time

PERIOD_S = 0.05
WORTH_NOTING_S = 0.02
PULSE_PORT = 7460


def waited(pid_file):
    try:
        pid = pid_file.read_text()
        with open(f"/proc/{pid}/schedstat") as file:
            return pid, int(file.read().split()[1]) / 1e9
    except (OSError, IndexError):
        return None, 0


def watch_node(part, diary, stop, pid_file):
    pulse, old_pid, old_total = socket.socket(socket.AF_INET, socket.SOCK_DGRAM), None, 0
    while not stop.is_set():
        time.sleep(PERIOD_S)
        for edge in part.layout.edges:
            with contextlib.suppress(OSError):
                pulse.sendto(part.name.encode(), (part.layout.address[edge], PULSE_PORT))
        pid, total = waited(pid_file)
        if pid == old_pid and total - old_total > WORTH_NOTING_S:
            diary.write("stall", node=part.name, for_s=total - old_total, how="waited for a core")
        old_pid, old_total = pid, total


def listen_to_pulses(part, diary, stop):
    ear, last = socket.socket(socket.AF_INET, socket.SOCK_DGRAM), {}
    ear.bind(("", PULSE_PORT))
    ear.settimeout(0.2)
    while not stop.is_set():
        with contextlib.suppress(TimeoutError):
            node, now = ear.recv(100).decode(), time.monotonic()
            if (late := now - last.get(node, now) - PERIOD_S) > PERIOD_S:
                diary.write("stall", node=node, for_s=late, how="was silent")
            last[node] = now
