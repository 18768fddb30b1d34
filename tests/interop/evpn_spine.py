"""An EVPN spine as raw BGP. It accepts the I/O nodes' sessions, and reflects whatever routes the test gives it."""

import socket
import threading

from speaker import (AS_PATH, EXTENDED_COMMUNITIES, LOCAL_PREF, MP_REACH, ORIGIN, Speaker, encode_attributes, mp_reach,
                     numbers, packed, update)

EVPN = b"\0\x19\x46"


class Session(Speaker):
    def _on_update(self, body):
        """Perch's own routes are not needed."""


class RawSpine:
    def __init__(self, world):
        self.machine, self.sessions = world.machine("spine"), {}
        self.config = {"asn": 65000, "peers": [{"address": self.machine.address, "asn": 65000}], "hold_s": 90}
        listener = self.machine.socket(socket.AF_INET, socket.SOCK_STREAM)
        listener.bind(("", 179))
        listener.listen()
        threading.Thread(target=self._accept, args=[listener], daemon=True).start()

    def _accept(self, listener):
        while True:
            stream, (node, _) = listener.accept()
            session = Session(self.machine)
            if session.open(stream, 65000, (EVPN,)):
                self.sessions[node] = session

    def send(self, messages):
        for session in list(self.sessions.values()):
            session.send(messages)


def mac_route(leaf, vni, mac, address):
    body = b"\0\1" + packed(leaf) + vni.to_bytes(2) + bytes(14) + b"\x30" + mac + b"\x20" + packed(
        address) + vni.to_bytes(3)
    return bytes([2, len(body)]) + body


def announcement(leaf, routes, sequence=0):
    return update(encode_attributes({ORIGIN: b"\0", AS_PATH: b"", LOCAL_PREF: numbers(100),
                                     MP_REACH: mp_reach(EVPN, packed(leaf), routes),
                                     EXTENDED_COMMUNITIES: b"\6\0\0\0" + numbers(sequence)}))
