"""A customer with many routers, of which one flaps 20,000 prefixes as fast as the sandbox reads them.

Meanwhile another withdraws its one route, and the reflectors must lose it. The routers are this program, run in their
namespace: they say only what BGP needs, and throw away what they hear.
"""

import contextlib
import itertools
import socket
import struct
import subprocess
import sys
import threading
import time

from .. import plan
from .chores import Chores, wait_for

OPEN, UPDATE, KEEPALIVE = 1, 2, 4
QUIET_ROUTE = "10.1.0.0/24"  # which the looks at the reflectors show
FLAPPING, IN_AN_UPDATE = 20_000, 500
BEFORE_THE_WITHDRAWAL_S, AFTER_IT_HAS_GONE_S = 3, 15


def message(kind, body=b""):
    return b"\xff" * 16 + struct.pack("!HB", 19 + len(body), kind) + body


class Router:
    def __init__(self, address, asn):
        self._address, self._asn, self._lock = socket.inet_aton(address), asn, threading.Lock()
        self._socket = socket.create_connection((plan.STORMY_SANDBOX, 179), 30, (address, 0))
        self._socket.settimeout(None)
        capabilities = struct.pack("!BBHBBBBI", 1, 4, 1, 0, 1, 65, 4, asn)  # IPv4 unicast, and four-byte AS numbers
        options = bytes([2, len(capabilities)]) + capabilities
        self.send(message(OPEN, struct.pack("!BHH4sB", 4, asn, 90, self._address, len(options)) + options) + message(KEEPALIVE))
        threading.Thread(target=self._listen, daemon=True).start()

    def _listen(self):
        while self._socket.recv(1 << 20):
            pass

    def send(self, data):
        with self._lock:
            self._socket.sendall(data)

    def announcement(self, origin_as, prefixes):
        attributes = struct.pack("!4B5BII3B4s", 0x40, 1, 1, 0, 0x40, 2, 10, 2, 2, self._asn, origin_as, 0x40, 3, 4, self._address)
        return message(UPDATE, struct.pack("!HH", 0, len(attributes)) + attributes + prefixes)


def play():
    """Takes each step when it reads a line, and goes on until it is killed."""
    stormy, quiet, *others = (Router(address, asn) for address, asn in plan.STORMY_ROUTERS.items())
    route = b"\x18" + socket.inet_aton(QUIET_ROUTE.split("/")[0])[:3]
    blocks = [b"".join(b"\x18" + ((20 << 16) + n).to_bytes(3, "big") for n in range(first, first + IN_AN_UPDATE))
              for first in range(0, FLAPPING, IN_AN_UPDATE)]
    with Chores() as chores:
        chores.repeat(10, lambda: [router.send(message(KEEPALIVE)) for router in (quiet, *others, stormy)])
        quiet.send(quiet.announcement(7, route))
        input()
        with Chores() as raging:
            updates = itertools.cycle([stormy.announcement(origin, block) for origin in range(1, 20) for block in blocks])
            raging.repeat(0, lambda: stormy.send(next(updates)))
            input()
            quiet.send(message(UPDATE, struct.pack("!H", len(route)) + route + b"\0\0"))
            input()
        threading.Event().wait()


@contextlib.contextmanager
def raging(diary, world):
    """The storm ends with the block, or a while after the route has gone. The routers stay, or a drain would miss their sessions."""
    def take_a_step():
        with contextlib.suppress(BrokenPipeError):
            routers.stdin.write(b"\n")

    def holders():
        return [name for name in plan.REFLECTORS if f"{world.identities[plan.STORMY.name]['rd']} {QUIET_ROUTE}" in world.glance_at(name)]

    def watch():
        if holders():
            seen["held_until"] = time.time()
        elif time.time() > seen["held_until"] + AFTER_IT_HAS_GONE_S:
            take_a_step()

    routers = world.start_stormy(sys.executable, "-B", "-m", __name__, stdin=subprocess.PIPE, bufsize=0)
    seen = {"was_there": bool(wait_for(lambda: holders() == plan.REFLECTORS, 20))}
    take_a_step()
    time.sleep(BEFORE_THE_WITHDRAWAL_S)
    take_a_step()
    seen |= dict.fromkeys(["withdrawn", "held_until"], time.time())
    with Chores() as chores:
        chores.repeat(1, watch)
        yield
    diary.write("storm", lost_a_session=routers.poll() is not None, **seen)
    take_a_step()


if __name__ == "__main__":
    play()
