"""Offices, streams of packets and faults, for tests of what is forwarded while a customer recovers."""

import itertools
import socket
import threading
import time
from contextlib import contextmanager, suppress

from scripted_router import plain_update
from world import eventually

_ports = itertools.count(9100)


class Stream:
    """Numbered datagrams, 50 a second, between two machines. `lost` and `arrived` then have the seconds at which they
    were sent."""

    def __init__(self, sender, source, receiver, address, size=20, may_fragment=False):
        sender.run(f"ip address replace {source} dev lo")
        self._to, self._size, self._stop = (address, next(_ports)), size, threading.Event()
        self._out, self._in = sender.socket(socket.AF_INET, socket.SOCK_DGRAM), []
        self._out.bind((source, 0))
        if may_fragment:
            self._out.setsockopt(socket.IPPROTO_IP, 10, 0)  # IP_MTU_DISCOVER: IP_PMTUDISC_DONT
        self.also_receive_at(receiver)
        self._sent, self._received = [], set()
        self._thread = threading.Thread(target=self._run, daemon=True)

    def also_receive_at(self, machine):
        machine.run(f"ip address replace {self._to[0]} dev lo")
        self._in.append(machine.socket(socket.AF_INET, socket.SOCK_DGRAM))
        self._in[-1].bind(self._to)
        self._in[-1].setblocking(False)

    def _send(self, number):
        with suppress(OSError):
            self._out.sendto((b"%d" % number).ljust(self._size), self._to)

    def _read(self):
        for each in self._in:
            with suppress(BlockingIOError):
                while True:
                    self._received.add(int(each.recv(10_000)))

    def _run(self):
        while not self._stop.wait(0.02):
            self._send(len(self._sent))
            self._sent.append(time.monotonic())
            self._read()

    def works(self):
        self._read()
        self._received.discard(-1)
        self._send(-1)
        time.sleep(0.3)
        self._read()
        return -1 in self._received

    def __enter__(self):
        eventually(self.works)
        self.began = time.monotonic()
        self._thread.start()
        return self

    def __exit__(self, *_):
        self._stop.set()
        self._thread.join()
        time.sleep(1)
        self._read()
        self.lost, self.arrived = ([round(at - self.began, 1) for number, at in enumerate(self._sent)
                                    if (number in self._received) == wanted] for wanted in (False, True))
        print(f"seen: to {self._to[0]}, lost {len(self.lost)} of {len(self._sent)}", *self.lost[:1], *self.lost[-1:])


def announce_many(link, count, first_octet=20):
    """That many /24s, from FIRST_OCTET.0.0.0 on."""
    prefixes = [f"{first_octet + (n >> 16)}.{n >> 8 & 255}.{n & 255}.0/24" for n in range(count)]
    for at in range(0, count, 900):
        link.router.offer(prefixes[at], plain_update(prefixes[at:at + 900], [link.neighbour["asn"]], link.theirs))
    return prefixes


def add_router(net, link, *prefixes, asn=65100, **neighbour):
    """Another router of the same customer, on a circuit of its own."""
    net.site = net.sites[link.customer.home]
    other = link.customer.add_router(asn, **neighbour)
    net.site = net.sites["ams"]
    for prefix in prefixes:
        other.router.offer(prefix, plain_update([prefix], [asn], other.theirs))
    net.routers.append(other.router.start(asn))
    return other


def add_absent_neighbour(link):
    link.config["neighbours"].append(link.neighbour | {"address": link.theirs["ipv4"] + "0"})


def rows(site):
    listing = site.json("get customers")
    return {row["name"]: row for row in listing["customers"] + listing.get("borders", [])}


def wait_until_protected(*sites):
    for site in sites:
        eventually(lambda: all(row["protected_as_site_allows"] and "move" not in row for row in rows(site).values()))


def hosts_of(site):
    wait_until_protected(site)
    return {name: {row["owner"], row["shadow"]} for name, row in rows(site).items()}


def own_hosts(site, *names):
    """Two hosts that are owner and shadow of just these customers."""
    for turn in range(60):
        pairs = hosts_of(site)
        pair = pairs[names[0]]
        if not (wrong := [name for name in pairs if (pairs[name] == pair) != (name in names)]):
            return sorted(pair)
        owner, shadow = (rows(site)[wrong[0]][seat] for seat in ("owner", "shadow"))
        if wrong[0] not in names:
            wanted = sorted(set(site.names("host")) - pair)
        else:  # a move leaves the shadow where it is, unless the two change places
            wanted = [shadow] if owner in pair else sorted(pair - {shadow})
        site.perch(f"move {wrong[0]} --to {wanted[turn % len(wanted)]}")
    raise RuntimeError(f"cannot arrange the hosts: {pairs}")


def restart(site, nodes, after_s=0):
    site.kill(*nodes)
    time.sleep(after_s)
    for node in nodes:
        site.start(node)


@contextmanager
def cut_off(site, nodes):
    """Those nodes reach each other, but no other node."""
    inside = ", ".join(site.addresses[node] for node in nodes)
    site.world.run(
        "nft -f -", stdin=f"""table ip cut {{ chain arrivals {{ type filter hook input priority 0;
        ip saddr {{ {inside} }} ip daddr != {{ {inside} }} drop;
        ip daddr {{ {inside} }} ip saddr != {{ {inside} }} drop; }}; }}"""
    )
    yield
    site.world.run("nft delete table ip cut")


def sleep_until(moment):
    time.sleep(max(0, moment - time.monotonic()))


def losses(router, since):
    """How many routes the router has lost since then."""
    lost, back = router.losses(since), router.events("announce", since=since)
    if lost:
        print(f"seen: {router.machine.name} lost {len(lost)} routes from {lost[0][0] - since:.1f} s;",
              f"the last announcement came at {back[-1][0] - since:.1f} s" if back else "none came back")
    else:
        print(f"seen: {router.machine.name} lost no route")
    return len(lost)
