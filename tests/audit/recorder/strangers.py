"""Somebody with no key and no token, who makes the nodes work as hard as a stranger can."""

import contextlib
import itertools
import socket
import ssl
import struct

from .. import plan
from .chores import Chores
from .faults import Faults

HELLO = struct.pack("!B16sQBQQQQ", 1, b"", 0, 3, 0, 0, 0, 0)
SCRAPERS = 100
SCRAPES = b"GET /metrics HTTP/1.1\r\n\r\n" * 600


def der(tag, *parts):
    body = b"".join(parts)
    size = len(body).to_bytes((len(body).bit_length() + 7) // 8 or 1)
    return bytes([tag]) + (size if len(body) < 128 else bytes([0x80 | len(size)]) + size) + body


def costly_certificate():
    """Its key spells out a curve on which square roots are slow, and gives its points compressed."""
    def integer(number):
        return der(2, number.to_bytes(number.bit_length() // 8 + 1))

    def named(oid, *parameters):
        return der(0x30, der(6, bytes.fromhex(oid)), *parameters)

    prime = next(n for n in itertools.count((1 << 640) + 1, 2 << 640) if pow(2, n - 1, n) == pow(3, n - 1, n) == 1)
    x = next(x for x in itertools.count(2) if pow(x**3 + x + 1, prime // 2, prime) == 1)
    size = (prime.bit_length() + 7) // 8
    one, point = der(4, (1).to_bytes(size)), b"\2" + x.to_bytes(size)
    curve = der(0x30, integer(1), named("2a8648ce3d0101", integer(prime)), der(0x30, one, one), der(4, point), integer(prime), integer(1))
    key = der(0x30, named("2a8648ce3d0201", curve), der(3, b"\0", point))
    signed_by, nobody, date = named("2a8648ce3d040302"), der(0x30), der(0x17, b"250101000000Z")
    return der(0x30, der(0x30, integer(1), signed_by, nobody, der(0x30, date, date), nobody, key), signed_by, der(3, b"\0"))


class Strangers(Faults):
    """The first of the lab's machines plays them, as no client of the audit shares its address."""

    @contextlib.contextmanager
    def _every(self, pause_s, action):
        with Chores() as chores:
            chores.repeat(pause_s, action)
            yield {"side": [self._me]}

    @contextlib.contextmanager
    def costly_hellos(self):
        if self._me != self._layout.labs[0]:
            yield None
            return
        hello = HELLO + costly_certificate()
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as stranger, self._every(0.05, lambda: [
                stranger.sendto(hello, (self._layout.address[name], plan.FABRIC_PORT)) for name in self._layout.forwarders]) as facts:
            yield facts

    @contextlib.contextmanager
    def scrapes(self):
        """Of a gate's metrics, on connections that stay open for as long as it lets them."""
        def scrape():
            if len(scrapers) < SCRAPERS:
                with contextlib.suppress(OSError):
                    scrapers.append(trust.wrap_socket(socket.create_connection((gate, plan.METRICS_PORT), 1), server_hostname=gate))
                    scrapers[-1].setblocking(False)
            for scraper in scrapers[:]:
                try:
                    scraper.send(SCRAPES)
                    scraper.recv(1 << 20)
                except (ssl.SSLWantReadError, ssl.SSLWantWriteError):
                    pass
                except OSError:
                    scrapers.remove(scraper)
                    scraper.close()

        if self._me != self._layout.labs[0]:
            yield None
            return
        scrapers, gate, trust = [], self._layout.address[self._seats["gate"]], self._api.new_trust()
        with self._every(0.01, scrape) as facts:
            yield facts
        for scraper in scrapers:
            scraper.close()
