"""An MRT file goes through Perch and through BIRD, and what comes out is compared, prefix by prefix.

    source ── BIRD ── reference
    source ── sandbox ── near
                 ╚═ reflector ═ sandbox ── far

`scripts/full-table --mrt FILE` gives the file. Otherwise the tests make small ones.
"""

import os
import time
from collections import Counter
from contextlib import closing
from ipaddress import ip_network

import mrt
import pytest
from backbone import ASN, Backbone
from routers import Bird
from speaker import *
from world import eventually

pytestmark = pytest.mark.large_tables

FILE = os.environ.get("PERCH_MRT")
PATIENCE_S = 600 if FILE else 60
SOURCE_AS, LISTENER_AS = 65001, 65002
LAST_PREFIX = nlri("192.0.2.255/32")
COMMUNITY_BYTES = {COMMUNITIES: 4, EXTENDED_COMMUNITIES: 8, LARGE_COMMUNITIES: 12}

# The default backbone filter, as docs/bgp.md gives it.
MAX_AS_PATH_LENGTH, MAX_ATTRIBUTE_BYTES = 128, 2048
KNOWN_ATTRIBUTES = {ORIGIN, AS_PATH, ATOMIC_AGGREGATE, AGGREGATOR, 35, *COMMUNITY_BYTES}
KNOWN_EXTENDED_TYPES = {"0003", "0103", "0203", "0005", "0105", "0205", "0107", "0306", "0008", "0208"}
KNOWN_RESERVED = {0, 6, 7, 666, 65281, 65282, 65283, 65284}

SAME, UNEXPLAINED = "the same as from BIRD", "UNEXPLAINED"


def parts_of(attributes):
    """As a set of (type, value), with each community on its own, so that their order does not count."""
    return {(kind, value[at:at + size]) for kind, value in attributes.items() if kind != NEXT_HOP
            for size in [COMMUNITY_BYTES.get(kind) or len(value) + 1] for at in range(0, len(value) or 1, size)}


def asns_in(path):
    asns, at = [], 0
    while at < len(path):
        end = at + 2 + 4 * path[at + 1]
        asns += [int.from_bytes(path[each:each + 4]) for each in range(at + 2, end, 4)]
        at = end
    return asns


def why_removed(kind, value, crossed_backbone):
    """None unless Perch is meant to remove this part of a route."""
    if kind == EXTENDED_COMMUNITIES and value[0] < 3 and value[1] == 2:
        return "without route targets"
    if kind == AGGREGATOR and value[:4] == bytes(4):
        return "without an AGGREGATOR of AS 0 (RFC 7607)"
    if not crossed_backbone:
        return None
    if kind not in KNOWN_ATTRIBUTES:
        return f"filter: without attribute {kind}"
    if kind == EXTENDED_COMMUNITIES and value[:2].hex() not in KNOWN_EXTENDED_TYPES:
        return f"filter: without extended community type 0x{value[:2].hex()}"
    if kind == COMMUNITIES and value[:2] == b"\xff\xff" and int.from_bytes(value[2:]) not in KNOWN_RESERVED:
        return "filter: without a reserved community"
    return None


def why_refused(attributes, crossed_backbone):
    asns = asns_in(attributes[AS_PATH])[1:]  # BIRD has put the provider's AS in front
    if 0 in asns:
        return "refused: AS 0 in the path (RFC 7607)"
    if crossed_backbone and len(asns) > MAX_AS_PATH_LENGTH:
        return "filter: refused for its AS path"
    # LOCAL_PREF, MED and the export target are counted too, and are not seen here.
    if crossed_backbone and len(encode_attributes(attributes)) + 25 > MAX_ATTRIBUTE_BYTES:
        return "filter: refused for its size"
    return UNEXPLAINED


def outcome_of(from_bird, from_perch, crossed_backbone):
    if from_bird is None:
        return UNEXPLAINED
    if from_perch is None:
        return why_refused(from_bird, crossed_backbone)
    reasons = {part: why_removed(*part, crossed_backbone) for part in parts_of(from_bird)}
    if parts_of(from_perch) != {part for part, reason in reasons.items() if reason is None}:
        return UNEXPLAINED
    return "; ".join(sorted(set(filter(None, reasons.values())))) or SAME


def compare(reference, listener, crossed_backbone):
    """How many prefixes had each outcome. Fails at the first that has no explanation."""
    from_bird, from_perch = dict(reference.routes), dict(listener.routes)
    outcomes, known = Counter(), {}
    for key in (from_bird.keys() | from_perch.keys()) - {(IPV4, LAST_PREFIX)}:
        pair = from_bird.get(key), from_perch.get(key)
        identity = tuple(map(id, pair))  # the prefixes of one UPDATE share their attributes
        if identity not in known:
            known[identity] = outcome_of(*pair, crossed_backbone)
        assert known[identity] != UNEXPLAINED, f"{key}: BIRD sent {pair[0]}, and Perch {pair[1]}"
        outcomes[known[identity]] += 1
    return outcomes


def start_bird(world, link):
    """In the sandbox's place: with its AS and its addresses on `link`. Returns a source and a listener."""
    bird, source, listener = Bird(world.machine("bird")), Speaker(world.machine("source")), Speaker(world.machine("listener"))
    bird.run(f"""ip address add {link.ours['ipv4']}/24 dev uplink; ip address add {link.ours['ipv6']}/64 dev uplink nodad""")
    source.machine.run(f"ip address add {link.theirs['ipv4']}/24 dev uplink")
    bird.reflect(f"""router id {bird.machine.address}; protocol device {{}}
        protocol bgp {{ local {link.ours['ipv4']} as {ASN}; neighbor {link.theirs['ipv4']} as {SOURCE_AS}; passive;
                        ipv4 {{ import all; export none; }}; ipv6 {{ import all; export none; }}; }}
        protocol bgp {{ local {bird.machine.address} as {ASN}; neighbor {listener.machine.address} as {LISTENER_AS}; passive;
                        ipv4 {{ import none; export all; next hop self; }};
                        ipv6 {{ import none; export all; next hop address 2001:db8::1; }}; }}""")
    eventually(lambda: source.join(link))
    eventually(lambda: listener.open(listener.dial(bird.machine.address), LISTENER_AS))
    return source, listener


def await_silence(listeners):
    heard = None
    while heard != (heard := [(listener.announced, listener.withdrawn) for listener in listeners]):
        time.sleep(3 if FILE else 0.5)


def replay(world, path):
    """Returns the outcomes in the same sandbox, and across the backbone."""
    bodies = mrt.busiest_peer(path)
    with closing(Backbone(world, Speaker, hold_s=90, reflector=Bird)) as backbone:
        acme = backbone.add_customer("acme")
        source, near = (acme.add_router(asn, passive=True) for asn in (SOURCE_AS, LISTENER_AS))
        far = backbone.add_customer("far").add_router(LISTENER_AS, passive=True)
        backbone.apply()
        backbone.configure_reflector()
        assert all(link.router.join(link) for link in backbone.links)
        birds_source, reference = start_bird(world, source)

        last = encode_attributes({ORIGIN: b"\0", AS_PATH: segment([SOURCE_AS]), NEXT_HOP: packed(source.theirs["ipv4"])})
        updates = b"".join(mrt.with_next_hops(body, source.theirs) for body in bodies) + update(last, LAST_PREFIX)
        source.router.send(updates)
        birds_source.send(updates)
        listeners = [reference, near.router, far.router]
        for listener in listeners:
            listener.wait(lambda: (IPV4, LAST_PREFIX) in listener.routes, PATIENCE_S)
        await_silence(listeners)

        outcomes = [eventually(lambda: compare(reference, link.router, crossed_backbone=link is far)) for link in (near, far)]
        assert source.router.established and birds_source.established
        assert [customer.peer()["resets"] for customer in backbone.customers] == [0, 0]
        return outcomes


def given_file_only(test):
    test.__test__ = bool(FILE)
    return test


@given_file_only
def test_the_given_file_comes_out_as_from_bird(world):
    for title, outcomes in zip(("In the same sandbox", "Across the backbone"), replay(world, FILE)):
        print(f"\n{title}, of {outcomes.total():,} prefixes:")
        for outcome, count in outcomes.most_common():
            print(f"{count:>11,}  {outcome}")
    refused = sum(count for outcome, count in outcomes.items() if "filter: refused" in outcome)
    altered = sum(count for outcome, count in outcomes.items() if "filter: without" in outcome)
    print(f"The default backbone filter refused {refused:,} and altered {altered:,}.")


SAMPLE = {
    "20.0.0.0/24": {COMMUNITIES: numbers(2, 1), AGGREGATOR: numbers(7, 1)},
    "2001:db8::/32": {LARGE_COMMUNITIES: numbers(1, 2, 3)},
    "20.0.1.0/24": {EXTENDED_COMMUNITIES: numbers(2 << 16, 1, 3 << 16, 1)},
    "20.0.2.0/24": {99: b"\1"},
    "20.0.3.0/24": {AS_PATH: segment([7] * 200)},
}


def sample_attributes(more):
    return {ORIGIN: b"\0", AS_PATH: segment([7, 200_000]), NEXT_HOP: bytes(4)} | more


def as_message(prefix, more):
    attributes = sample_attributes(more)
    if ip_network(prefix).version == 6:
        sent = update(encode_attributes(attributes | {MP_REACH: mp_reach(IPV6, bytes(16), nlri(prefix))}))
    else:
        sent = update(encode_attributes(attributes), nlri(prefix))
    return mrt.record(mrt.BGP4MP, mrt.MESSAGE_AS4, numbers(7, 8, 1, 1, 2) + sent)


def as_rib_entry(prefix, more):
    encoded = encode_attributes(sample_attributes(more))
    entry = bytes(6) + len(encoded).to_bytes(2) + encoded
    subtype = 4 if ip_network(prefix).version == 6 else 2
    return mrt.record(mrt.TABLE_DUMP_V2, subtype, bytes(4) + nlri(prefix) + b"\0\1" + entry)


@pytest.mark.parametrize("as_record", [as_message, as_rib_entry])
def test_a_small_file_differs_only_by_targets_and_the_backbone_filter(world, tmp_path, as_record):
    path = tmp_path / "sample.mrt"
    path.write_bytes(b"".join(as_record(prefix, more) for prefix, more in SAMPLE.items()))
    near, far = replay(world, path)
    assert near == {SAME: 4, "without route targets": 1}
    assert far == {SAME: 2, "without route targets": 1, "filter: without attribute 99": 1, "filter: refused for its AS path": 1}
