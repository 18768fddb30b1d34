"""Records BFD on a router's circuit."""

import socket
import struct
import threading
import time
from contextlib import suppress


class BfdTap:
    """(time, is ours, state, poll, final, desired tx ms, required rx ms) of each BFD packet on the router's circuit."""

    def __init__(self, link):
        self.packets, self._ours = [], socket.inet_aton(link.ours["ipv4"])
        self._socket = link.router.machine.socket(socket.AF_PACKET, socket.SOCK_DGRAM)
        self._socket.bind((f"vx{link.vni}", 3))
        threading.Thread(target=self._read, daemon=True).start()

    def _read(self):
        with suppress(OSError):
            while ip := self._socket.recv(2000):
                if ip[0] == 0x45 and ip[9] == 17 and ip[22:24] == (3784).to_bytes(2):
                    flags, tx, rx = struct.unpack("!xB10xII", ip[28:48])
                    self.packets.append((time.monotonic(), ip[12:16] == self._ours, flags >> 6, bool(flags & 0x20),
                                         bool(flags & 0x10), tx // 1000, rx // 1000))

    def __str__(self):
        return "\n".join(f"{at - self.packets[0][0]:7.3f} {'perch ' if ours else 'router'} "
                         f"{('admin', 'down', 'init', 'up')[state]:5} {'P' * poll + 'F' * final:1} tx {tx} rx {rx}"
                         for at, ours, state, poll, final, tx, rx in self.packets)
