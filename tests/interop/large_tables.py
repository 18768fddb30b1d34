"""What the cases on load and size share: a router with a large table, and counts of what a BIRD has been sent."""

import json
import re
import socket
import struct
import threading
import time
from collections import Counter
from contextlib import closing, suppress

from borders import BehindBorders
from routers import Route
from speaker import (AS_PATH, EXTENDED_COMMUNITIES, IPV4, KEEPALIVE, LOCAL_PREF, MP_REACH, MP_UNREACH, NEXT_HOP,
                     NOTIFICATION, OPEN, ORIGIN, UPDATE, VPNV4, attribute, decode_attributes, encode_attributes,
                     message, mp_reach, numbers, packed, segment, split_nlri, update)
from world import eventually


def nlri_of(number):
    """The /24s from 20.0.0.0/24 on."""
    return b"\x18" + ((20 << 16) + number).to_bytes(3)


def announcements(link, first, count, tag=1000, in_each=500):
    """UPDATEs whose AS paths are the router's AS, `tag`, and a number of their own."""
    def one(start):
        attributes = {ORIGIN: b"\0", AS_PATH: segment([link.neighbour["asn"], tag, 100_000 + start // in_each]),
                      NEXT_HOP: packed(link.theirs["ipv4"])}
        return update(encode_attributes(attributes),
                      b"".join(map(nlri_of, range(start, min(start + in_each, first + count)))))

    return b"".join(map(one, range(first, first + count, in_each)))


def withdrawals(first, count):
    return b"".join(update(withdrawn=b"".join(map(nlri_of, range(start, min(start + 500, first + count)))))
                    for start in range(first, first + count, 500))


class TableRouter:
    """A customer's router with graceful restart, for IPv4. It accepts each new connection, and sends `table` and
    End-of-RIB.

    `endings` lists how its sessions have ended. `news` has the time and the kind of each update to a prefix of
    `watched`."""

    needs_root = False

    def __init__(self, machine):
        self.machine, self.run = machine, machine.run
        self.table, self.watched, self.news, self.endings, self.opened = b"", set(), [], [], 0
        self._stream, self._sending = None, threading.Lock()

    def serve(self, asn, sessions, next_hops, routes=()):
        self.asn, self.sessions = asn, sessions
        listener = self.machine.socket(socket.AF_INET, socket.SOCK_STREAM)
        listener.bind(("", 179))
        listener.listen()
        threading.Thread(target=self._accept, args=[listener], daemon=True).start()

    def established(self):
        return {self.sessions[0].address} if self._stream else set()

    def connections(self):
        return {self.opened} if self._stream else set()

    def send(self, data):
        with self._sending:
            self._stream.sendall(data)

    def _accept(self, listener):
        listener.settimeout(900)
        with listener, suppress(OSError):
            while True:
                threading.Thread(target=self._talk, args=[listener.accept()[0]], daemon=True).start()

    def _speak(self, stream):
        with suppress(OSError):
            with self._sending:
                stream.sendall(self.table + update())
            for _ in range(900):
                time.sleep(1)
                with self._sending:
                    stream.sendall(message(KEEPALIVE))

    def _talk(self, stream):
        restart = struct.pack("!H", 0x4000 | 120) + IPV4 + b"\x80"
        capabilities = b"\1\4\0\1\0\1" + b"\x41\4" + numbers(self.asn) + bytes([64, len(restart)]) + restart
        parameters = bytes([len(capabilities) + 2, 2, len(capabilities)]) + capabilities
        ending, is_up = "closed", False
        with stream, stream.makefile("rb") as reader, suppress(OSError):
            stream.sendall(
                message(OPEN,
                        struct.pack("!BHH4s", 4, self.asn, 9, packed(self.machine.address)) + parameters))
            while len(header := reader.read(19)) == 19:
                kind, body = header[18], reader.read(int.from_bytes(header[16:18]) - 19)
                if kind == OPEN:
                    stream.sendall(message(KEEPALIVE))
                elif kind == NOTIFICATION:
                    ending = tuple(body[:2])
                elif kind == KEEPALIVE and not is_up:
                    if self._stream:
                        with suppress(OSError):
                            self._stream.shutdown(socket.SHUT_RDWR)
                    is_up, self._stream, self.opened = True, stream, self.opened + 1
                    threading.Thread(target=self._speak, args=[stream], daemon=True).start()
                elif kind == UPDATE and any(each in body for each in self.watched):
                    self._note(body)
        if self._stream is stream:
            self._stream = None
        if is_up:
            self.endings.append(ending)

    def _note(self, body):
        start = 4 + int.from_bytes(body[:2])
        end = start + int.from_bytes(body[start - 2:start])
        for kind, part in (("withdrawn", body[2:start - 2]), ("announced", body[end:])):
            self.news += [(time.monotonic(), each, kind) for each in split_nlri(part) if each in self.watched]


def vpn_nlri(rd, number, label=100):
    return b"\x70" + (label << 4 | 1).to_bytes(3) + struct.pack("!HHI", 0, 64500, rd) + nlri_of(number)[1:]


def vpn_announcement(rd, target, prefixes, pe="100.64.0.9", label=100):
    return update(encode_attributes({
        ORIGIN: b"\0", AS_PATH: segment([65100]), LOCAL_PREF: numbers(100),
        EXTENDED_COMMUNITIES: struct.pack("!HHI", 2, 64500, target),
        MP_REACH: mp_reach(VPNV4, bytes(8) + packed(pe), b"".join(vpn_nlri(rd, each, label) for each in prefixes))}))


def vpn_withdrawal(rd, prefixes):
    return update(attribute(MP_UNREACH, VPNV4 + b"".join(vpn_nlri(rd, each) for each in prefixes)))


class TableReflector:
    """A reflector for VPNv4 that, like BIRD, has no RT constraint. It sends each border `table` and End-of-RIB.

    `heard` has, for each UPDATE, its time, the border, and how many /24s it announced and withdrew."""

    def __init__(self, machine):
        self.machine, self.table, self.streams, self.endings, self.heard = machine, b"", {}, [], []

    def listen(self):
        listener = self.machine.socket(socket.AF_INET, socket.SOCK_STREAM)
        listener.bind(("", 179))
        listener.listen()
        threading.Thread(target=TableRouter._accept, args=[self, listener], daemon=True).start()

    def send(self, border, data):
        stream, sending = self.streams[border]
        with sending:
            stream.sendall(data)

    def _speak(self, stream, sending):
        with suppress(OSError):
            with sending:
                stream.sendall(self.table + update(attribute(MP_UNREACH, VPNV4)))
            for _ in range(900):
                time.sleep(1)
                with sending:
                    stream.sendall(message(KEEPALIVE))

    def _talk(self, stream):
        restart = struct.pack("!H", 0x4000 | 120) + VPNV4 + b"\x80"
        capabilities = b"\1\4\0\1\0\x80\2\0\x41\4" + numbers(64500) + bytes([64, len(restart)]) + restart
        parameters = bytes([len(capabilities) + 2, 2, len(capabilities)]) + capabilities
        border, is_up = stream.getpeername()[0], False
        with stream, stream.makefile("rb") as reader, suppress(OSError):
            stream.sendall(message(OPEN, struct.pack("!BHH4s", 4, 64500, 9, packed(self.machine.address)) + parameters))
            while len(header := reader.read(19)) == 19:
                body = reader.read(int.from_bytes(header[16:18]) - 19)
                if header[18] == UPDATE:
                    found = decode_attributes(body[4:])
                    self.heard.append((time.monotonic(), border, len(found.get(MP_REACH, b"")[17:]) // 15,
                                       len(found.get(MP_UNREACH, b"")[3:]) // 15))
                elif header[18] == OPEN:
                    stream.sendall(message(KEEPALIVE))
                elif header[18] == KEEPALIVE and not is_up:
                    is_up, self.streams[border] = True, (stream, threading.Lock())
                    threading.Thread(target=self._speak, args=self.streams[border], daemon=True).start()
        if is_up:
            self.endings.append(border)


def counts(bird, peer):
    """Of what that peer has sent: the routes held now, and all prefixes announced and withdrawn."""
    text = bird.describe(peer)
    return tuple(sum(map(int, re.findall(pattern, text)))
                 for pattern in (r"Routes: +(\d+) imported", r"Import updates: +(\d+)", r"Import withdraws: +(\d+)"))


def add_small_customer(net, number, has_absent_router):
    """One static route. Its router, if it has one, is switched off from start to end."""
    customer = net.add_customer(f"small-{number}", vpn={}, static_routes=[{"prefix": "192.168.0.0/24"}])
    customer.config["circuits"].append({"name": "office", "vni": 5000 + number, "switches": [net.core_switches[0]],
                                        "addresses": ["10.9.0.1/24"]})
    if has_absent_router:
        customer.config["neighbours"].append({"address": "10.9.0.2", "asn": 65009})
    return customer


def wait_until_protected(site, within_s=60):
    def check():
        listing = site.json("get customers")
        for each in listing["customers"] + listing.get("borders", []):
            assert each["protected_as_site_allows"] and "move" not in each, each

    eventually(check, within_s)


def problems(site):
    return [each["message"] for each in json.loads(site.perch("status --json", check=False))["problems"]]


def harm_beside_a_large_backbone(world, vrfs, rds, bfd, action, **options):
    """The reflector has four routes of each of so many VRFs, under so many RDs. No customer of the site imports them.

    Returns what `action(site, reflector)` has cost the site and its eight customers."""
    with closing(BehindBorders(world, reflector=TableReflector, hosts=4, addresses=["100.64.0.1"], **options)) as net:
        site, reflector = net.site, net.reflectors[0]
        fast = {"session": {"bfd": True, "bfd_ms": 100}, "bfd": {"interval_ms": 100}} if bfd else {}
        links = [
            net.add_customer(f"shop{i}-", vpn={}).add_router(65001, [Route("10.1.0.0/16")], **fast) for i in range(8)]
        reflector.table = b"".join(
            vpn_announcement(1000 + i % rds, 1000 + i % rds, range(4 * i, 4 * i + 4)) for i in range(vrfs))
        reflector.listen()
        net.apply()
        for link in links:
            link.router.serve(link.neighbour["asn"], [link.session], link.theirs, link.routes)
        eventually(
            lambda: all(each["routes"] == 4 * vrfs + len(links) for each in site.json("get customers")["borders"]))
        eventually(lambda: not bfd or all(link.router.bfd_is_up() for link in links))
        time.sleep(2)
        net.wait_until_well()
        print("the borders use", [each["memory_bytes"] >> 20 for each in site.json("get customers")["borders"]], "MB")

        def logged():
            text = "".join(each.log.read_text() for name, each in site.processes.items() if "controller" not in name)
            return Counter(re.findall(r"event=(crashed|promoted|bgp_down customer=shop|state_lost)", text)), text

        before, connections = logged()[0], [link.router.connections() for link in links]
        action(site, reflector)
        time.sleep(12)
        after, text = logged()
        print("the longest steps of hosts, in ms of CPU:", sorted(map(int, re.findall(r"cpu_ms=(\d+)", text)))[-8:])
        print("problems:", problems(site))
        new = after - before
        harm = {
            "hosts crashed": new["crashed"], "failovers": new["promoted"], "borders restarted empty": new["state_lost"],
            "sessions of customers lost": new["bgp_down customer=shop"],
            "routers reset": sum(link.router.connections() != was for link, was in zip(links, connections))}
        print(harm, "sessions of the reflector that ended:", reflector.endings)
        return {what: count for what, count in harm.items() if count}
