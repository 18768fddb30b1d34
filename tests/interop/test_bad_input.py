"""Each case of RFC 7606, whose section numbers these are, and damaged frames, as raw bytes at a running site.

A culprit announces a route and then damages it. A witness of the same customer shows what became of the route. Its
session, and those of another customer with the same prefix, must notice nothing else.
"""

import socket
import struct
from contextlib import closing
from dataclasses import dataclass

import pytest
from backbone import ASN, REFLECTOR, Backbone
from speaker import *
from world import World, eventually

PREFIX, PREFIX6 = nlri("198.51.100.0/24"), nlri("2001:db8::/32")
EDGE, CULPRIT, CULPRIT6 = packed("10.0.1.1"), packed("10.0.1.2"), packed("fd00:1::2")
BEFORE, AFTER = numbers(1 << 16 | 1), numbers(1 << 16 | 2)  # communities that tell the two announcements apart
GOOD = {ORIGIN: b"\0", AS_PATH: segment([65001]), NEXT_HOP: CULPRIT, COMMUNITIES: AFTER}
REACH = mp_reach(IPV6, CULPRIT6, PREFIX6)
UNKNOWN = 250


def without(kind):
    return encode_attributes({other: value for other, value in GOOD.items() if other != kind})


def having(kind, value, flags=None):
    return update(without(kind) + attribute(kind, value, flags), PREFIX)


def followed_by(data):
    return update(without(None) + data, PREFIX)


TREATED_AS_WITHDRAWN = {
    "3c well-known flagged optional": having(ORIGIN, b"\0", OPTIONAL_TRANSITIVE),
    "3c optional flagged transitive": having(MED, numbers(1), OPTIONAL_TRANSITIVE),
    "3d no ORIGIN": update(without(ORIGIN), PREFIX),
    "3d no AS_PATH": update(without(AS_PATH), PREFIX),
    "3d no NEXT_HOP": update(without(NEXT_HOP), PREFIX),
    "3h the stronger of two errors": followed_by(attribute(AGGREGATOR, b"\1") + attribute(MED, b"\1")),
    "4 the last attribute overruns": followed_by(attribute(MED, numbers(1))[:-1]),
    "4 too little left for a header": followed_by(b"\xc0\xfa"),
    "4 too little left for a long header": followed_by(b"\xd0\xfa\0"),
    "7.1 ORIGIN's length": having(ORIGIN, b"\0\0"),
    "7.1 ORIGIN's value": having(ORIGIN, b"\3"),
    "7.2 unknown segment": having(AS_PATH, segment([65001], kind=9)),
    "7.2 segment overruns": having(AS_PATH, segment([65001, 7])[:-4]),
    "7.2 one byte after the segments": having(AS_PATH, segment([65001]) + b"\2"),
    "7.2 empty segment": having(AS_PATH, segment([65001]) + segment([])),
    "RFC 7607 AS 0": having(AS_PATH, segment([65001, 0])),
    "7.3 NEXT_HOP's length": having(NEXT_HOP, CULPRIT + b"\0"),
    "7.4 MED's length": having(MED, b"\0\0\1"),
    "7.8 communities' length": having(COMMUNITIES, bytes(6)),
    "7.8 no communities": having(COMMUNITIES, b""),
    "7.14 extended communities' length": having(EXTENDED_COMMUNITIES, bytes(12)),
    "7.14 no extended communities": having(EXTENDED_COMMUNITIES, b""),
    "RFC 8092 large communities' length": having(LARGE_COMMUNITIES, bytes(16)),
    "7.15 IPv6 extended communities' length": having(25, bytes(21)),
    "7.16 ATTR_SET cut short": having(128, b"\0\0"),
}
DISCARDED = {
    "3g a second ORIGIN": followed_by(attribute(ORIGIN, b"\2")),
    "3g second communities": followed_by(attribute(COMMUNITIES, BEFORE)),
    "7.5 LOCAL_PREF from outside": having(LOCAL_PREF, b"\1"),
    "7.6 ATOMIC_AGGREGATE's length": having(ATOMIC_AGGREGATE, b"\1"),
    "7.7 AGGREGATOR's length": having(AGGREGATOR, bytes([1] * 6)),
    "7.9 ORIGINATOR_ID from outside": having(ORIGINATOR_ID, b"\1"),
    "7.10 CLUSTER_LIST from outside": having(CLUSTER_LIST, b"\1"),
}
# With the error code and subcode that are due (RFC 4271, 6; RFC 4760, 7).
RESET = {
    "3b withdrawn routes overrun": ((3, 1), message(UPDATE, b"\0\x10" + PREFIX + b"\0\0")),
    "3b attributes overrun": ((3, 1), message(UPDATE, b"\0\0\1\0" + without(None))),
    "3g a second MP_REACH": ((3, 1), update(attribute(MP_REACH, REACH) * 2 + without(NEXT_HOP))),
    "3g a second MP_UNREACH": ((3, 1), update(attribute(MP_UNREACH, IPV6 + PREFIX6) * 2)),
    "5.2 an error and nothing to withdraw": ((3, 1), update(without(MED) + attribute(MED, b"\1"))),
    "5.3 a prefix of 33 bits": ((3, 10), update(without(None), b"\x21" + bytes(5))),
    "5.3 the last prefix overruns": ((3, 10), update(without(None), PREFIX[:-1])),
    "5.3 a withdrawn prefix overruns": ((3, 10), update(withdrawn=PREFIX[:-1])),
    "5.3 a prefix of 129 bits": ((3, 9), having(MP_REACH, mp_reach(IPV6, CULPRIT6, b"\x81" + bytes(17)))),
    "5.3 MP_REACH's flags": ((3, 9), having(MP_REACH, REACH, OPTIONAL_TRANSITIVE)),
    "5.3 MP_REACH cut short": ((3, 9), having(MP_REACH, IPV6 + b"\0")),
    "5.3 MP_UNREACH cut short": ((3, 9), having(MP_UNREACH, b"\0\2")),
    "7.11 next hop's length": ((3, 9), having(MP_REACH, mp_reach(IPV6, CULPRIT6 + b"\0", PREFIX6))),
    "7.12 MP_UNREACH's prefix overruns": ((3, 9), having(MP_UNREACH, IPV6 + PREFIX6[:-1])),
    "RFC 4271 unknown and well-known": ((3, 2), having(UNKNOWN, b"", WELL_KNOWN)),
    "RFC 4271 a wrong marker": ((1, 1), bytes(16) + update()[16:]),
    "RFC 4271 an UPDATE too short": ((1, 2), message(UPDATE, b"\0\0")),
    "RFC 4271 a message too long": ((1, 2), message(UPDATE, bytes(4078))),
    "RFC 4271 an unknown message": ((1, 3), message(99)),
}
FROM_A_REFLECTOR = {
    "7.5 LOCAL_PREF's length": (LOCAL_PREF, b"\1"),
    "7.9 ORIGINATOR_ID's length": (ORIGINATOR_ID, bytes(5)),
    "7.10 CLUSTER_LIST's length": (CLUSTER_LIST, bytes(6)),
    "7.10 empty CLUSTER_LIST": (CLUSTER_LIST, b""),
}


def checksum(data):
    return (0xffff - int.from_bytes(data + bytes(len(data) % 2)) % 0xffff).to_bytes(2)


def tcp(words=5, options=b""):
    """To the sandbox's port 179, with its checksum right."""
    segment = struct.pack("!HHIIBBH", 40000, 179, 1, 0, words << 4, 2, 1000) + bytes(4) + options
    return segment[:16] + checksum(CULPRIT + EDGE + numbers(6, len(segment)) + segment) + segment[18:]


def ipv4(payload, protocol=6, first=0x45, claimed=0):
    header = struct.pack("!BxH4xBB2x4s4s", first, 20 + len(payload) + claimed, 255, protocol, CULPRIT, EDGE)
    return b"\x08\0" + header[:10] + checksum(header) + header[12:] + payload


# From the EtherType on, with the reason that is due.
FRAMES = {
    "IPv4 cut short": ("malformed", ipv4(b"")[:-1]),
    "IPv4 of version 5": ("malformed", ipv4(tcp(), first=0x55)),
    "IPv4 longer than its frame": ("malformed", ipv4(tcp(), claimed=1)),
    "IPv4 checksum": ("malformed", ipv4(tcp()).replace(b"\xff\6", b"\xfe\6", 1)),
    "IPv6 cut short": ("malformed", b"\x86\xdd\x60" + bytes(30)),
    "ARP cut short": ("malformed", b"\x08\6\0\1\x08\0\6\4\0\1"),
    "ICMP checksum": ("malformed", ipv4(b"\x08" + bytes(7), protocol=1)),
    "UDP longer than its packet": ("malformed", ipv4(struct.pack("!4H", 49152, 3784, 99, 0), protocol=17)),
    "TCP checksum": ("bad_checksum", ipv4(tcp()[:-1] + b"\1")),
    "TCP header too short": ("malformed", ipv4(tcp(words=4))),
    "TCP header longer than its packet": ("malformed", ipv4(tcp(words=6))),
    "TCP option of no length": ("malformed", ipv4(tcp(words=6, options=b"\2\0\0\0"))),
    "unknown EtherType": ("unsupported", b"\x88\xb5" + bytes(46)),
}


@dataclass
class Scene:
    backbone: Backbone
    culprit: object
    witness: Speaker

    def peers(self, customer="acme"):
        return self.backbone.site.peers(customer)

    def count(self, counter, peer=None):
        return self.peers()[peer or self.culprit.theirs["ipv4"]]["counters"][counter]

    def witness_holds(self, community, key=(IPV4, PREFIX)):
        self.witness.wait(lambda: self.witness.routes.get(key, {}).get(COMMUNITIES) == community, within_s=10)

    def bystanders(self):
        """All that `perch` has counted for the sessions that have no part in it."""
        rows = [self.peers()["10.0.2.2"], *(self.peers("other")[f"10.0.{number}.2"] for number in (3, 4))]
        heard = [(link.router.announced, link.router.withdrawn) for link in self.backbone.links[2:]]
        return heard, [[row[key] for key in ("state", "resets", "received", "counters")] for row in rows]


@pytest.fixture(scope="module")
def shared_scene(tmp_path_factory):
    with closing(World(tmp_path_factory.mktemp("bad"))) as world, closing(Backbone(world, Speaker, hold_s=90)) as backbone:
        for customer in (backbone.add_customer("acme"), backbone.add_customer("other", vpn={})):
            for asn in (65001, 65002):
                customer.add_router(asn, passive=True)
        backbone.apply()
        culprit, witness, twin, twins_witness = backbone.links
        assert all(link.router.join(link) for link in backbone.links)
        assert backbone.reflector.open(backbone.reflector.dial(backbone.customers[0].address), ASN, [VPNV4])
        twin.router.send(having(NEXT_HOP, packed(twin.theirs["ipv4"])))
        twins_witness.router.wait(lambda: twins_witness.router.routes)
        yield Scene(backbone, culprit, witness.router)


@pytest.fixture
def scene(shared_scene):
    scene, culprit = shared_scene, shared_scene.culprit
    eventually(lambda: culprit.router.established or culprit.router.join(culprit))
    culprit.router.send(having(COMMUNITIES, BEFORE))
    scene.witness_holds(BEFORE)
    before = scene.bystanders()
    yield scene
    assert scene.bystanders() == before
    assert scene.backbone.reflector.established and not scene.backbone.site.crashed()


@pytest.mark.parametrize("case", TREATED_AS_WITHDRAWN)
def test_the_route_is_withdrawn_and_the_session_stays(scene, case):
    before = scene.count("treated_as_withdrawn")
    scene.culprit.router.send(TREATED_AS_WITHDRAWN[case])
    scene.witness.wait(lambda: not scene.witness.routes, within_s=10)
    assert f"  treated_as_withdrawn: {before + 1}\n" in scene.backbone.site.perch("show peer acme 10.0.1.2")
    assert scene.culprit.router.established


def test_multiprotocol_routes_are_withdrawn_likewise(scene):
    scene.culprit.router.send(having(MP_REACH, REACH))
    scene.witness_holds(AFTER, (IPV6, PREFIX6))
    scene.culprit.router.send(followed_by(attribute(MP_REACH, REACH) + attribute(MED, b"\1")))
    scene.witness.wait(lambda: not scene.witness.routes)
    assert scene.culprit.router.established


@pytest.mark.parametrize("case", DISCARDED)
def test_the_attribute_is_discarded_and_the_route_stays(scene, case):
    before = scene.count("attributes_discarded")
    scene.culprit.router.send(DISCARDED[case])
    scene.witness_holds(AFTER)
    assert scene.witness.routes[IPV4, PREFIX] == {**GOOD, AS_PATH: segment([ASN, 65001]), NEXT_HOP: packed("10.0.2.1")}
    assert scene.count("attributes_discarded") == before + 1
    assert scene.culprit.router.established


@pytest.mark.parametrize("case", RESET)
def test_only_that_session_is_reset(scene, case):
    error, data = RESET[case]
    culprit, address = scene.culprit.router, scene.culprit.theirs["ipv4"]
    before = scene.peers()[address]["resets"]
    culprit.send(data)
    culprit.wait(lambda: culprit.ended, within_s=10)
    assert culprit.notification == error
    scene.witness.wait(lambda: not scene.witness.routes)
    shown = scene.peers()[address]
    assert shown["resets"] == before + 1 and shown["last_error"].startswith("sent: ")


@pytest.mark.parametrize("case", FROM_A_REFLECTOR)
def test_a_reflectors_route_is_withdrawn(scene, case):
    prefix, rd, label = nlri("203.0.113.0/24"), numbers(ASN, 9), b"\0\x10\1"
    reach = mp_reach(VPNV4, bytes(8) + packed(REFLECTOR), bytes([88 + prefix[0]]) + label + rd + prefix[1:])
    good = {ORIGIN: b"\0", AS_PATH: b"", LOCAL_PREF: numbers(100), COMMUNITIES: AFTER, MP_REACH: reach,
            EXTENDED_COMMUNITIES: numbers(2 << 16 | ASN, 1)}
    before = scene.count("treated_as_withdrawn", REFLECTOR)
    scene.backbone.reflector.send(update(encode_attributes(good)))
    scene.witness_holds(AFTER, (IPV4, prefix))
    scene.backbone.reflector.send(update(encode_attributes(good | dict([FROM_A_REFLECTOR[case]]))))
    scene.witness.wait(lambda: (IPV4, prefix) not in scene.witness.routes)
    assert scene.count("treated_as_withdrawn", REFLECTOR) == before + 1


@pytest.mark.parametrize("case", FRAMES)
def test_a_damaged_frame_is_counted_and_dropped(scene, case):
    (reason, frame), site, link = FRAMES[case], scene.backbone.site, scene.culprit

    def count():
        circuits = site.json("show circuits acme")["circuits"]
        return next(circuit for circuit in circuits if circuit["vni"] == link.vni)["drops"].get(reason, 0)

    before, mac = count(), site.customer("acme")["config"]["identity"]["mac"]
    datagram = numbers(1 << 27, link.vni << 8) + bytes.fromhex(mac.replace(":", "") + "020000000099") + frame
    with link.router.machine.socket(socket.AF_INET, socket.SOCK_DGRAM) as vxlan:  # Linux's own would not send them all
        for node in site.io_addresses:
            vxlan.sendto(datagram, (node, 4789))
    eventually(lambda: count() == before + 1, within_s=10)
    link.router.send(having(COMMUNITIES, AFTER))
    scene.witness_holds(AFTER)
