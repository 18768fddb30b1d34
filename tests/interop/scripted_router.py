"""A BGP router for tests, with graceful restart in both roles, VPN routes and RT constraint. It logs all that it
hears."""

import socket
import struct
import threading
import time
from contextlib import contextmanager, suppress

import speaker as bgp

IPV4, IPV6, VPNV4, VPNV6, RTC = bgp.IPV4, bgp.IPV6, bgp.VPNV4, b"\0\2\x80", b"\0\1\x84"
ASN, ROUTE_REFRESH = 64500, 5


def target(number):
    return struct.pack("!HHI", 2, ASN, number)


def tagged(prefix, rd, labels=(100,)):
    stack = b"".join((label << 4 | (at == len(labels) - 1)).to_bytes(3) for at, label in enumerate(labels))
    tag, plain = stack + struct.pack("!HHI", 0, ASN, rd), bgp.nlri(prefix)
    return bytes([8 * len(tag) + plain[0]]) + tag + plain[1:]


def vpn_update(prefixes, rd, targets, next_hop, labels=(100,), preference=100):
    is_ipv6 = ":" in prefixes[0]
    hop = bgp.packed("::ffff:" + next_hop if is_ipv6 and ":" not in next_hop else next_hop)
    reach = bgp.mp_reach(VPNV6 if is_ipv6 else VPNV4,
                         bytes(8) + hop, b"".join(tagged(each, rd, labels) for each in prefixes))
    return bgp.update(bgp.encode_attributes({
        bgp.ORIGIN: b"\0", bgp.AS_PATH: b"", bgp.LOCAL_PREF: bgp.numbers(preference), bgp.MP_REACH: reach,
        bgp.EXTENDED_COMMUNITIES: b"".join(map(target, targets))}))


def plain_update(prefixes, path, next_hops, communities=()):
    """The prefixes are of one family."""
    attributes = {bgp.ORIGIN: b"\0", bgp.AS_PATH: bgp.segment(path)}
    if communities:
        attributes[bgp.COMMUNITIES] = bgp.numbers(*communities)
    listed = b"".join(map(bgp.nlri, prefixes))
    if ":" in prefixes[0]:
        return bgp.update(
            bgp.encode_attributes(attributes
                                  | {bgp.MP_REACH: bgp.mp_reach(IPV6, bgp.packed(next_hops["ipv6"]), listed)}))
    return bgp.update(bgp.encode_attributes(attributes | {bgp.NEXT_HOP: bgp.packed(next_hops["ipv4"])}), listed)


def plain_withdrawal(prefix):
    if ":" in prefix:
        return bgp.update(bgp.attribute(bgp.MP_UNREACH, IPV6 + bgp.nlri(prefix)))
    return bgp.update(withdrawn=bgp.nlri(prefix))


def membership(number, next_hop):
    reach = bgp.mp_reach(RTC, bgp.packed(next_hop), b"\x60" + bgp.numbers(ASN) + target(number))
    return bgp.update(
        bgp.encode_attributes({
            bgp.ORIGIN: b"\0", bgp.AS_PATH: b"", bgp.LOCAL_PREF: bgp.numbers(100), bgp.MP_REACH: reach}))


def end_of_rib(family):
    return bgp.update() if family == IPV4 else bgp.update(bgp.attribute(bgp.MP_UNREACH, family))


def _key(family, nlri):
    """A prefix as text, or for a VPN route (RD, prefix)."""
    rd, length, octets = None, nlri[0], nlri[1:]
    if family in (VPNV4, VPNV6):
        rd, length, octets = nlri[4:12].hex(), length - 88, nlri[12:]
    kind, size = (socket.AF_INET, 4) if family[1] == 1 else (socket.AF_INET6, 16)
    prefix = f"{socket.inet_ntop(kind, octets.ljust(size, bytes(1)))}/{length}"
    return (rd, prefix) if rd else prefix


class Router:
    """One session, which it keeps up by listening or by dialling.

    `own` holds the UPDATEs that it sends in each session. `routes` is what it holds, stale ones included. `log` has
    (time, what, key), where `what` is up, down, announce, withdraw, end-of-rib, or sweep for a stale route that it
    drops."""

    needs_root = False

    def __init__(self, machine):
        self.machine, self.own, self.routes, self.stale, self.log = machine, {}, {}, set(), []
        self.established = self.is_away = False
        self._stream, self._stale_until, self._restart_s, self._closed = None, None, 0, False
        self._sending, self._state, self._reading = threading.RLock(), threading.RLock(), threading.Lock()

    def start(self, asn, families=(IPV4, IPV6), dial=None, address="0.0.0.0", hold_s=9, restart_s=120):
        self._options = asn, families, hold_s, restart_s
        self._id = self.machine.address if address == "0.0.0.0" else address
        if not dial:
            self._listener = self.machine.socket(socket.AF_INET, socket.SOCK_STREAM)
            self._listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            self._listener.bind((address, 179))
            self._listener.listen()
        for work in (lambda: self._dial(dial, address)) if dial else self._accept, self._tick:
            threading.Thread(target=work, daemon=True).start()
        return self

    def close(self):
        self._closed = True
        self.hang_up()

    def hang_up(self):
        with suppress(OSError, AttributeError):
            self._stream.shutdown(socket.SHUT_RDWR)

    @contextmanager
    def not_reading(self):
        with self._reading:
            yield

    def offer(self, name, update):
        with self._sending:
            self.own[name] = update
            self.send(update)

    def retract(self, prefix):
        with self._sending:
            del self.own[prefix]
            self.send(plain_withdrawal(prefix))

    def send(self, data):
        with self._sending, suppress(OSError):
            if self.established:
                self._stream.sendall(data)

    def prefixes(self):
        with self._state:
            return {key if isinstance(key, str) else key[1] for key in self.routes}

    def events(self, *kinds, since=0):
        return [each for each in list(self.log) if each[1] in kinds and each[0] >= since]

    def losses(self, since=0):
        return self.events("withdraw", "sweep", since=since)

    def _note(self, what, key=None):
        self.log.append((time.monotonic(), what, key))

    def _accept(self):
        with suppress(OSError):
            while not self._closed:
                stream, _ = self._listener.accept()
                threading.Thread(target=self._talk, args=(stream,), daemon=True).start()

    def _dial(self, remote, address):
        while not self._closed:
            with suppress(Exception):
                stream = self.machine.socket(socket.AF_INET, socket.SOCK_STREAM)
                stream.bind((address, 0))
                stream.settimeout(2)
                stream.connect((remote, 179))
                self._talk(stream)
            time.sleep(0.3)

    def _tick(self):
        while not self._closed:
            time.sleep(0.5)
            if self._sending.acquire(blocking=False):
                self.send(bgp.message(bgp.KEEPALIVE))
                self._sending.release()
            with self._state:
                if self._stale_until and time.monotonic() > self._stale_until:
                    self._sweep()

    def _sweep(self, family=None):
        for key in list(self.stale):
            if family is None or (":" in (key if isinstance(key, str) else key[1])) == (family[1] == 2):
                self.stale.remove(key)
                del self.routes[key]
                self._note("sweep", key)

    def _open(self):
        asn, families, hold_s, restart_s = self._options
        restart = (0x4000 | restart_s).to_bytes(2) + b"".join(family + b"\x80" for family in families)
        capabilities = b"".join(b"\1\4" + family[:2] + b"\0" + family[2:] for family in families)
        capabilities += b"\x41\4" + bgp.numbers(asn) + b"\2\0" + bytes([64, len(restart)]) + restart
        parameters = bytes([len(capabilities) + 2, 2, len(capabilities)]) + capabilities
        return bgp.message(bgp.OPEN, struct.pack("!BHH4s", 4, asn, hold_s, bgp.packed(self._id)) + parameters)

    def _talk(self, stream):
        is_graceful, restart = True, b""
        with stream, stream.makefile("rb") as reader, suppress(OSError):
            if self.is_away or self._closed:
                return
            stream.settimeout(self._options[2])
            stream.sendall(self._open())
            while len(header := reader.read(19)) == 19:
                kind, body = header[18], reader.read(int.from_bytes(header[16:18]) - 19)
                if kind == bgp.OPEN:
                    restart = self._restart_capability(body[10:])
                    stream.sendall(bgp.message(bgp.KEEPALIVE))
                elif kind == bgp.NOTIFICATION:
                    is_graceful = body[:2] != b"\6\x09"
                    break
                elif kind == bgp.KEEPALIVE and restart is not None:
                    self._on_up(stream, restart)
                    restart = None
                elif stream is not self._stream:
                    break
                elif kind == ROUTE_REFRESH:
                    threading.Thread(target=self._send_table, args=(False,), daemon=True).start()
                elif kind == bgp.UPDATE:
                    with self._reading, self._state:
                        self._on_update(body)
        with self._state:
            if stream is self._stream:
                self._on_down(is_graceful)

    @staticmethod
    def _restart_capability(parameters):
        while parameters:
            listed, parameters = parameters[2:2 + parameters[1]], parameters[2 + parameters[1]:]
            while listed:
                if listed[0] == 64:
                    return listed[2:2 + listed[1]]
                listed = listed[2 + listed[1]:]
        return b""

    def _on_down(self, is_graceful):
        self.established, self._stream, self.stale = False, None, set(self.routes)
        self._stale_until = time.monotonic() + self._restart_s
        self._note("down")
        if not is_graceful:
            self._sweep()

    def _on_up(self, stream, restart):
        with self._state:
            if self.established:
                self.hang_up()
                self._on_down(True)
            self._restart_s, self._stale_until = int.from_bytes(restart[:2]) & 0xfff, None
            if not any(flags & 0x80 for flags in restart[5::4]):
                self._sweep()
            self._stream, self.established = stream, True
            self._note("up")
        threading.Thread(target=self._send_table, args=(True,), daemon=True).start()

    def _send_table(self, with_end):
        with self._sending:
            for update in list(self.own.values()):
                self.send(update)
            self.send(b"".join(map(end_of_rib, self._options[1])) if with_end else b"")

    def _on_update(self, body):
        start = 4 + int.from_bytes(body[:2])
        end = start + int.from_bytes(body[start - 2:start])
        attributes = bgp.decode_attributes(body[start:end])
        reach, unreach = attributes.pop(bgp.MP_REACH, bytes(4)), attributes.pop(bgp.MP_UNREACH, b"")
        if len(body) == 4 or len(unreach) == 3:
            self._note("end-of-rib", unreach or IPV4)
            return self._sweep(unreach or IPV4) if unreach != RTC else None
        attributes.setdefault(bgp.NEXT_HOP, reach[4:4 + reach[3]])
        for family, listed in (IPV4, body[2:start - 2]), (unreach[:3], unreach[3:]):
            for key in [_key(family, each) for each in bgp.split_nlri(listed) if family != RTC]:
                self.stale.discard(key)
                if self.routes.pop(key, None):
                    self._note("withdraw", key)
        for family, listed in (IPV4, body[end:]), (reach[:3], reach[5 + reach[3]:]):
            for key in [_key(family, each) for each in bgp.split_nlri(listed) if family != RTC]:
                self.stale.discard(key)
                self.routes[key] = attributes
                self._note("announce", key)
