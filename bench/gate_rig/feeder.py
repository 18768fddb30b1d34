"""The full table's router: a BGP speaker that announces it, and then keeps changing a part of it."""

import itertools
import socket
import struct
import threading
import time
from collections.abc import Sequence
from contextlib import suppress

from . import site

OPEN, UPDATE, KEEPALIVE = 1, 2, 4
ASN = 65001
CHURNED_AT_ONCE, CHURN_INTERVAL_S = 25, 0.01


def packed(prefixes: Sequence[str]) -> bytes:
    pairs = ((address, int(length)) for address, length in (prefix.split("/") for prefix in prefixes))
    return b"".join(bytes([length]) + socket.inet_aton(address)[:(length + 7) // 8] for address, length in pairs)


class Feeder:
    """It goes on until the connection is closed."""

    def __init__(self, connection: socket.socket, steady: Sequence[str], churned: Sequence[str]):
        self._connection = connection
        own = socket.inet_aton(site.router_address(0, 1))
        asn = struct.pack(">I", ASN)
        self._attributes = bytes.fromhex("40010100 400206 0201") + asn + bytes.fromhex("400304") + own
        capabilities = bytes.fromhex("0e 020c 0104 00010001 4104") + asn  # IPv4 unicast, and four-byte AS numbers
        self._send(OPEN, struct.pack(">BHH", 4, ASN, 90) + own + capabilities)
        self._send(KEEPALIVE)
        for first in range(0, len(steady), 500):
            self._announce(packed(steady[first:first + 500]))
        self.thread = threading.Thread(target=self._churn, args=[churned], daemon=True)
        self.thread.start()

    def _send(self, kind: int, body: bytes = b"") -> None:
        self._connection.sendall(b"\xff" * 16 + struct.pack(">HB", 19 + len(body), kind) + body)

    def _announce(self, prefixes: bytes) -> None:
        self._send(UPDATE, struct.pack(">HH", 0, len(self._attributes)) + self._attributes + prefixes)

    def _withdraw(self, prefixes: bytes) -> None:
        self._send(UPDATE, struct.pack(">H", len(prefixes)) + prefixes + bytes(2))

    def _churn(self, churned: Sequence[str]) -> None:
        batches = [packed(churned[at:at + CHURNED_AT_ONCE]) for at in range(0, len(churned), CHURNED_AT_ONCE)]
        due = time.monotonic()
        with suppress(OSError):
            for change, batch in itertools.cycle(itertools.product((self._announce, self._withdraw), batches)):
                change(batch)
                due += CHURN_INTERVAL_S
                time.sleep(max(0, due - time.monotonic()))
