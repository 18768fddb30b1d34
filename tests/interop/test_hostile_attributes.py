"""Whatever one customer announces, the reflector that all share stays up, and so do its sessions.

A culprit announces odd and oversized attributes, each set on a prefix of its own in both families. A witness in another
sandbox of its VPN shows what came through. The full form opens the backbone filter to every type that it can be opened to.
"""

import itertools
import random
from contextlib import closing

import pytest
from backbone import ASN, Backbone
from cells import FULL
from routers import DAEMONS
from speaker import *
from world import REAL_ROOT, eventually

CULPRIT_AS = 65001
ONLY_TO_CUSTOMER = 35
WIDEST = {"max_as_path_length": 255, "max_attribute_bytes": 3000, "pass_reserved_communities": True}
OPAQUE_ATTRIBUTES = [kind for kind in range(42, 241) if kind != 128]
PLAIN_EXTENDED_TYPES = [high << 8 | low for high in (0, 1, 2, 3, 0x40, 0x41, 0x42, 0x43) for low in range(256)
                        if (high & 3, low) not in ((0, 2), (1, 2), (2, 2))]
SIX_BYTES = [bytes(6), b"\xff" * 6, b"\0\0\x7f\xc0\0\0", b"\0\0\x7f\x80\0\0", b"\0\1\0\0\0\1"]  # with a float's NaN and infinity
# LLGR_STALE, BLACKHOLE, NO_EXPORT, NO_ADVERTISE and NO_EXPORT_SUBCONFED, with which a route may stop on purpose.
STOPPING = [0xffff0006, 0xffff029a, 0xffffff01, 0xffffff02, 0xffffff03]
MARTIANS = ["0.0.0.0/0", "0.0.0.0/32", "127.0.0.1/32", "169.254.0.0/16", "224.0.0.0/4", "240.0.0.0/4", "255.255.255.255/32",
            "::/0", "::/128", "::1/128", "::ffff:10.0.0.1/128", "fe80::/10", "ff02::1/128"]


def chunks(items, size):
    return [items[at:at + size] for at in range(0, len(items), size)]


def path_of(length):
    return b"".join(map(segment, chunks([CULPRIT_AS, *range(100_001, 100_000 + length)], 255)))


def communities(count, first=100 << 16):
    return numbers(*range(first, first + count))


def unknown_attributes(kinds):
    draw = random.Random(0)
    return [{kind: value} for kind in kinds for value in (b"", b"\1", bytes(4), draw.randbytes(11), draw.randbytes(300))]


def extended_communities(types):
    return [{EXTENDED_COMMUNITIES: b"".join(kind.to_bytes(2) + value for kind in some)}
            for some in chunks(types, 64) for value in SIX_BYTES]


def odd_values():
    """Each is well formed and within the default limits."""
    own = segment([CULPRIT_AS])
    return [
        {AS_PATH: b""}, {AS_PATH: segment([7], AS_SET)}, {AS_PATH: own + segment([7] * 100, AS_SET)},
        {AS_PATH: own + segment([7], AS_SET) * 120}, {AS_PATH: (own + segment([7], AS_SET)) * 60},
        {AS_PATH: segment([CULPRIT_AS, 23456, 65535, 2**32 - 1])}, {AS_PATH: path_of(128)},
        {MED: numbers(2**32 - 1)}, {ORIGIN: b"\2"}, {ATOMIC_AGGREGATE: b""},
        *({AGGREGATOR: numbers(asn, address)} for asn in (1, 23456, 2**32 - 1) for address in (0, 2**32 - 1)),
        {COMMUNITIES: numbers(0) * 400}, {COMMUNITIES: communities(400, 0)},
        {LARGE_COMMUNITIES: bytes(12) * 150}, {LARGE_COMMUNITIES: b"\xff" * 12}, {LARGE_COMMUNITIES: communities(450)},
        {EXTENDED_COMMUNITIES: numbers(3 << 16, 0) * 200},
        *({ONLY_TO_CUSTOMER: numbers(asn)} for asn in (0, ASN, 23456, 2**32 - 1))]


def reserved_communities():
    values = [value for value in range(0xffff0000, 2**32) if value not in STOPPING]
    return [{COMMUNITIES: numbers(*some)} for some in chunks(values, 400)]


def sizes_around(limit):
    return [{COMMUNITIES: communities(count)} for count in range(limit // 4 - 20, limit // 4)]


class Scene:
    def __init__(self, backbone):
        self.backbone = backbone
        self.sender, receiver = backbone.add_customer("culprit"), backbone.add_customer("witness")
        backbone.add_customer("bystander", vpn={})
        self.culprit = self.sender.add_router(CULPRIT_AS, passive=True)
        self.witness = receiver.add_router(65002, passive=True).router
        self._next_prefix = 0
        backbone.apply()
        backbone.configure_reflector()
        eventually(lambda: all(customer.peer()["state"] == "Established" for customer in backbone.customers))
        assert all(link.router.join(link) for link in backbone.links)

    def set_filter(self, **settings):
        self.sender.config["vpn"]["backbone_filter"] = settings
        self.backbone.apply()

    def send(self, prefix, attributes):
        """Returns its key in `Speaker.routes`."""
        attributes = {ORIGIN: b"\0", AS_PATH: segment([CULPRIT_AS])} | attributes
        if ":" in prefix:
            reach = mp_reach(IPV6, packed(self.culprit.theirs["ipv6"]), nlri(prefix))
            self.culprit.router.send(update(encode_attributes(attributes | {MP_REACH: reach})))
        else:
            next_hop = packed(self.culprit.theirs["ipv4"])
            self.culprit.router.send(update(encode_attributes(attributes | {NEXT_HOP: next_hop}), nlri(prefix)))
        return IPV6 if ":" in prefix else IPV4, nlri(prefix)

    def announce(self, cases):
        keys = []
        for attributes in cases:
            number = self._next_prefix = self._next_prefix + 1
            keys.append(self.send(f"20.0.{number >> 8}.{number & 255}/32", attributes))
            keys.append(self.send(f"2001:db8::{number:x}/128", attributes))
        return keys

    def expect_through(self, cases):
        keys = self.announce(cases)

        def check():
            self.assert_unharmed()
            assert [str(cases[n // 2])[:100] for n, key in enumerate(keys) if key not in self.witness.routes][:5] == []

        eventually(check, within_s=30)
        return [self.witness.routes[key] for key in keys]

    def expect_refused(self, cases):
        keys = self.announce(cases)
        self.expect_through([{}])
        assert not any(key in self.witness.routes for key in keys)

    def withdraw_all(self):
        """But for a route that follows the withdrawals, to show that the reflector has read them."""
        self.sender.config["policies"].append({"name": "last", "terms": [{"match": {"communities": ["0:9999"]}}]})
        self.sender.config["vpn"]["export_policy"] = "last"
        self.backbone.apply()
        self.expect_through([{COMMUNITIES: numbers(9999)}])

    def assert_unharmed(self):
        assert all(process.running() for process in self.backbone.reflector.processes), "the reflector has died"
        sessions = [customer.peer() for customer in self.backbone.customers]
        assert [(peer["state"], peer["resets"], peer["last_error"]) for peer in sessions] == [("Established", 0, "")] * 3
        assert self.culprit.router.established and self.witness.established


@pytest.fixture(params=DAEMONS, ids=lambda daemon: daemon.name)
def scene(request, world):
    if request.param.needs_root and not REAL_ROOT:
        pytest.skip(f"{request.param.name} needs root")
    with closing(Backbone(world, Speaker, hold_s=90, reflector=request.param)) as backbone:
        yield Scene(backbone)


def test_the_default_filter_keeps_the_reflector_unharmed(scene):
    # Perch itself takes a malformed type 25 or 128 for a withdrawal, and test_bad_input.py has those.
    not_read = [kind for kind in (0, *range(11, 14), *range(19, 256)) if kind not in (25, LARGE_COMMUNITIES, 128)]
    for heard in scene.expect_through(unknown_attributes(not_read)):
        assert heard.keys() == {ORIGIN, AS_PATH, NEXT_HOP}
    scene.expect_through(extended_communities(range(2**16) if FULL else [*range(0x800), *range(0x8000, 0x8300)]))
    scene.expect_through(odd_values() + reserved_communities())
    scene.announce([{COMMUNITIES: numbers(value) + communities(count)} for value in STOPPING for count in (0, 502)])
    for prefix in MARTIANS:
        scene.send(prefix, {})
    scene.announce(sizes_around(2048))
    scene.expect_refused([{AS_PATH: path_of(length)} for length in (129, 255, 256, 990)]
                         + [{COMMUNITIES: communities(count)} for count in (512, *range(980, 1000))])
    scene.send("198.51.100.0/24", {COMMUNITIES: communities(600)})
    eventually(lambda: "max_attribute_bytes is 2048" in scene.backbone.site.perch("explain culprit 198.51.100.0/24"))
    scene.withdraw_all()


def test_the_widest_filter_keeps_the_reflector_unharmed(scene):
    scene.set_filter(**WIDEST)
    scene.announce(sizes_around(3000))
    scene.expect_through(reserved_communities() + [
        {COMMUNITIES: communities(741)}, {LARGE_COMMUNITIES: communities(3 * 247)}, {AS_PATH: path_of(255)},
        {AS_PATH: segment([7], AS_SET) * 255}, {AS_PATH: path_of(255), COMMUNITIES: communities(486)},
        {EXTENDED_COMMUNITIES: b"".join(numbers(3 << 16, number) for number in range(370))}])

    rounds = list(zip(chunks(PLAIN_EXTENDED_TYPES, 64), itertools.cycle(chunks(OPAQUE_ATTRIBUTES, 7))))
    for types, kinds in rounds if FULL else rounds[::4]:
        scene.set_filter(**WIDEST, pass_attributes=kinds, pass_extended_communities=[f"{kind:#06x}" for kind in types])
        heard = scene.expect_through(unknown_attributes(kinds) + extended_communities(types))
        assert kinds[0] in heard[2]
    scene.withdraw_all()
