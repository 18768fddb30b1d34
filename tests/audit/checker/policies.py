"""What the policies in recorder/documents.py, and docs/bgp.md's rules for attributes, must have done to each route."""

import socket
import struct

from .. import plan
from . import wire
from .record import Violation

NO_EXPORT = b"\xff\xff\xff\x01"


def path(*numbers):
    return struct.pack(f"!BB{len(numbers)}I", 2, len(numbers), *numbers)


def tags(story, peer):
    for update in story.heard(peer):
        if plan.TAGGED in update.announced:
            yield update.at, int.from_bytes(update.attributes.get(wire.LARGE, b"")[8:], "big")


def wanted_attributes(story, peer):
    """By prefix. None is for one that must be absent."""
    imported = {wire.COMMUNITIES: struct.pack("!HH", plan.BIRD_AS, 2)}
    untouched = {wire.COMMUNITIES: None, wire.LARGE: None}
    if peer == "bird":
        return {"10.2.0.0/24": untouched | {wire.AS_PATH: path(story.provider_as, plan.FRR_AS), wire.MED: None}}
    if peer == "frr":
        outside = {wire.LOCAL_PREF: None, wire.EXTENDED: None}
        return {plan.TAGGED: outside | imported | {wire.AS_PATH: path(story.provider_as, plan.AUDIT_AS, plan.BIRD_AS),
                                                   wire.MED: struct.pack("!I", 77)},
                "10.1.0.0/24": outside | untouched | {wire.AS_PATH: path(story.provider_as, plan.BIRD_AS), wire.MED: None},
                "10.3.0.0/24": outside | untouched}
    return {plan.TAGGED: imported | {wire.AS_PATH: path(plan.BIRD_AS), wire.LOCAL_PREF: struct.pack("!I", 250)},
            plan.NOT_EXPORTED: {wire.COMMUNITIES: NO_EXPORT},
            "10.1.0.0/24": untouched | {wire.AS_PATH: path(plan.BIRD_AS), wire.LOCAL_PREF: struct.pack("!I", 100)}}


def check_policies(story, _):
    for peer in story.updates:
        wanted = wanted_attributes(story, peer)
        unwanted = {*plan.REJECTED.values(), plan.NOT_EXPORTED if peer == "frr" else None}
        for update in story.told(peer):
            for prefix in unwanted.intersection(update.announced):
                yield Violation("policies", "filtered", update.at, f"{story.name} sent {prefix} to {peer}")
            for prefix in wanted.keys() & update.announced:
                sent = update.attributes
                if wrong := {kind: sent.get(kind) for kind, value in wanted[prefix].items() if sent.get(kind) != value}:
                    yield Violation("policies", "attributes", update.at, f"{story.name} sent {prefix} to {peer} with {wrong}")


def distinguisher(text):
    administrator, number = text.split(":")
    if "." in administrator:
        return struct.pack("!H4sH", 1, socket.inet_aton(administrator), int(number))
    if administrator.endswith("L") or int(administrator) > 0xFFFF:
        return struct.pack("!HIH", 2, int(administrator.rstrip("L")), int(number))
    return struct.pack("!HHI", 0, int(administrator), int(number))


MPLS_IN_UDP = struct.pack("!HIH", 0x030c, 0, 13)  # RFC 9012, 4.1
SANDBOX_MARK = b"\xc0\x50"  # docs/bgp.md, "Toward the backbone"


def tenant_mark(name):
    """docs/bgp.md, "Tenants"."""
    return b"".join(struct.pack("!HB5s", 0xc051, start // 5, name[start:].encode()) for start in range(0, len(name), 5))


def check_identity(story, _):
    """Wherever it runs, a sandbox has one next hop, label, RD and target. BIRD tries to add another customer's target."""
    address = socket.inet_aton(story.identity["address"])
    own = (address, struct.pack("!BBHI", 0, 2, plan.AUDIT_AS, story.customer.target) + MPLS_IN_UDP,
           {(story.identity["label"] << 4 | 1).to_bytes(3, "big") + distinguisher(story.identity["rd"])})
    for peer in plan.REFLECTORS:
        for update in (each for each in story.told(peer) if each.announced):
            attributes = update.attributes
            reach = attributes.get(wire.MP_REACH, bytes(4))
            sent = (reach[reach[3]:4 + reach[3]], attributes.get(wire.EXTENDED, b"").removesuffix(SANDBOX_MARK + address + bytes(2) + tenant_mark(story.name)),
                    {entry[1:12] for entry in wire.entries(reach[5 + reach[3]:])})
            if sent != own:
                yield Violation("one_owner", "identity", update.at, f"{story.name} sent {update.announced[0]} to {peer} with {sent}")
