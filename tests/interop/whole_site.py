"""Counted packets and seats, for tests of faults in a whole site."""

import socket
import threading
import time
from contextlib import suppress

from world import eventually

PORT = 9000


class Stream:
    """Numbered datagrams, 200 a second, from one machine to an address of another. `lost` is there after the block."""

    def __init__(self, sender, receiver, address):
        self._address, self._stop, self._received, self.sent = address, threading.Event(), set(), 0
        self._out, self._in = (machine.socket(socket.AF_INET, socket.SOCK_DGRAM) for machine in (sender, receiver))
        self._in.bind((address, PORT))
        self._in.setblocking(False)
        self._thread = threading.Thread(target=self._run)

    def _read(self):
        with suppress(BlockingIOError):
            while True:
                self._received.add(self._in.recv(100))

    def _run(self):
        while not self._stop.wait(0.005):
            self._out.sendto(b"%d" % self.sent, (self._address, PORT))
            self.sent += 1
            self._read()

    def __enter__(self):
        self._thread.start()
        return self

    def __exit__(self, *_):
        self._stop.set()
        self._thread.join()
        time.sleep(0.5)
        self._read()
        self._in.close()
        self._out.close()
        self.lost = self.sent - len(self._received)


def wait_until_protected(site, name):
    eventually(lambda: (row := site.customer(name))["protected"] and row["forwarding"] == "gate" and "move" not in row)


def kill_both_hosts(site, name):
    """Returns when a replacement runs."""
    row = site.customer(name)
    lost = row["owner"], row["shadow"]
    site.kill(*lost)
    eventually(lambda: (row := site.customer(name))["owner"] not in (*lost, None) and row["state"] in
               ("serving", "recovering"))
