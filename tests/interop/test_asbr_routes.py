"""What crosses between a site and its ASBRs, which are scripted. test_mpls_core.py has a real one, and packets."""

import struct
import time
from collections.abc import Iterator, Sequence
from contextlib import closing
from typing import Any

import pytest
import speaker as bgp
from border_network import ASN, BORDERS, Network, site_peers, vpn
from scripted_router import VPNV4, VPNV6, Router, tagged, target, vpn_update
from world import World, eventually

CORE_ASN, FIRST, SECOND, PE = 64600, "100.64.0.2", "100.64.0.3", "100.64.0.9"
GRACEFUL_SHUTDOWN, NO_EXPORT = 0xffff0000, 0xffffff01
OWN, FAR, FAR6 = "10.1.0.0/24", "10.2.0.0/24", "2001:db8:2::/48"


def large_communities(attributes: dict[int, bytes]) -> list[tuple[int, ...]]:
    return list(struct.iter_unpack("!III", attributes.get(bgp.LARGE_COMMUNITIES, b"")))


class Asbr:
    """It has a session to each border of a site."""

    def __init__(self, net: Network, address: str, site: str = "ams", **config: Any) -> None:
        self.address = address
        self.config = {"address": address, "role": "asbr", "asn": CORE_ASN, "targets": [f"{ASN}:1-9"], **config}
        net.borders[site]["peers"].append(self.config)
        machine = net.core_machine("asbr" + address.split(".")[-1], address)
        self.sessions = [Router(machine).start(CORE_ASN, (VPNV4, VPNV6), dial=border, address=address)
                         for border in BORDERS[site]]
        net.routers += self.sessions

    def offer(self, prefix: str, targets: Sequence[int] = (1,), path: Sequence[int] = (CORE_ASN,), next_hop: str = "",
              label: int = 100, more: dict[int, bytes] | None = None) -> None:
        hop = bgp.packed("::ffff:" * (":" in prefix) + (next_hop or self.address))
        attributes = {
            bgp.ORIGIN: b"\0", bgp.AS_PATH: bgp.segment(path), bgp.EXTENDED_COMMUNITIES: b"".join(map(target, targets)),
            bgp.MP_REACH: bgp.mp_reach(VPNV6 if ":" in prefix else VPNV4, bytes(8) + hop, tagged(prefix, 77, [label]))}
        for session in self.sessions:
            session.offer(prefix, bgp.update(bgp.encode_attributes(attributes | (more or {}))))

    def prefixes(self) -> set[str]:
        assert self.sessions[0].prefixes() == self.sessions[1].prefixes()
        return set(self.sessions[0].prefixes())

    def route(self, prefix: str) -> dict[int, bytes]:
        first, second = ([each for key, each in list(session.routes.items()) if key[1] == prefix]
                         for session in self.sessions)
        assert len(first) == 1 and first == second
        return dict(first[0])


@pytest.fixture
def net(world: World) -> Iterator[Network]:
    with closing(Network(world)) as network:
        yield network


def test_only_external_customers_cross_and_only_by_the_named_targets(net: Network) -> None:
    asbr = Asbr(net, FIRST)
    acme = net.add("acme", OWN, vpn=vpn(1, 20, external=True))
    private = net.add("private", "10.3.0.0/24", vpn=vpn(2))
    unnamed = net.add("unnamed", "10.4.0.0/24", vpn=vpn(30, external=True))
    acme.announce("10.1.9.0/24", communities=[NO_EXPORT])
    for number, each in enumerate((2, 20, 30)):
        asbr.offer(f"10.9.{number}.0/24", [each])
    asbr.offer(FAR, [1, 2, 30])
    asbr.offer(FAR6)
    net.apply()
    eventually(lambda: acme.router.prefixes() == {FAR, FAR6} and asbr.prefixes() == {OWN})
    route = asbr.route(OWN)
    assert route[bgp.EXTENDED_COMMUNITIES] == target(1) and route[bgp.NEXT_HOP][8:] == bgp.packed(acme.customer.address)
    assert route[bgp.AS_PATH] == bgp.segment([ASN, acme.neighbour["asn"]])
    assert set(route) == {bgp.ORIGIN, bgp.AS_PATH, bgp.NEXT_HOP, bgp.EXTENDED_COMMUNITIES, bgp.LARGE_COMMUNITIES}
    assert not private.router.prefixes() and not unnamed.router.prefixes()
    eventually(lambda: any(each["kind"] == "asbr_unfit" and "of unnamed" in each["message"] for each in net.problems()))

    asbr.config["targets"] = [f"{ASN}:30", f"{ASN}:2"]
    private.config["vpn"]["external"] = True
    net.apply()
    eventually(lambda: asbr.prefixes() == {"10.3.0.0/24", "10.4.0.0/24"} and not acme.router.prefixes())
    eventually(lambda: private.router.prefixes() == {FAR, "10.9.0.0/24"})
    eventually(lambda: unnamed.router.prefixes() == {FAR, "10.9.2.0/24"})
    private.config["vpn"]["external"] = False
    net.apply()
    eventually(lambda: asbr.prefixes() == {"10.4.0.0/24"} and not private.router.prefixes())
    assert not any(session.events("down") for session in asbr.sessions)


def test_an_asbr_speaks_only_for_itself_and_nothing_comes_back(net: Network) -> None:
    asbr, pe = Asbr(net, FIRST), net.add_pe(PE)
    net.borders["ams"]["peers"].append({"address": PE, "border": "a"})
    acme, other = net.add("acme", OWN, vpn=vpn(1, external=True)), net.add("other", vpn=vpn(2))
    net.apply()
    own_marks = eventually(lambda: asbr.route(OWN))[bgp.LARGE_COMMUNITIES]
    asbr.offer("10.9.1.0/24", next_hop=other.customer.address)
    asbr.offer("10.9.2.0/24", path=[CORE_ASN, ASN])
    asbr.offer(OWN, path=[CORE_ASN, ASN], next_hop=acme.customer.address)
    asbr.offer("10.9.3.0/24", path=[65001])
    asbr.offer("10.9.4.0/24", path=[CORE_ASN, CORE_ASN], more={bgp.LARGE_COMMUNITIES: own_marks})
    pe.offer("by the ASBR", vpn_update(["10.9.5.0/24"], 9, [1], FIRST))
    pe.offer("by itself", vpn_update(["10.5.0.0/24"], 9, [1], PE))
    asbr.offer(FAR, more={bgp.LOCAL_PREF: bgp.numbers(999)})
    eventually(lambda: acme.router.prefixes() == {FAR, "10.5.0.0/24"})
    paths = net.site.json(f"show routes acme {FAR}")["routes"][0]["paths"]
    assert {(path["local_pref"], path["rd"]) for path in paths} == {(100, f"{ASN}:77")}
    assert asbr.prefixes() == pe.prefixes() == {OWN}
    assert [route["prefix"] for route in net.site.json("show routes border:a")["routes"]
            if "the ASBR that sent it" in route["paths"][0]["reason"]] == ["10.9.1.0/24"]
    for fault in "another next hop", "answers no labelled ping":  # its machine has no MPLS
        eventually(lambda: any(each["kind"] == "asbr_unfit" and fault in each["message"] for each in net.problems()))


def test_a_tenants_mark_survives_the_core(world: World) -> None:
    with closing(Network(world, sites=("ams", "fra"))) as net:
        near, far = Asbr(net, FIRST), Asbr(net, SECOND, "fra")
        net.add("acme", OWN, vpn=vpn(1, external=True))
        net.add("globex", "10.3.0.0/24", vpn=vpn(2, external=True))
        stranger = net.add("stranger", site="fra", vpn=vpn(1, external=True))
        namesake = net.add("branch", site="fra", tenant="globex", vpn=vpn(2, external=True))
        net.apply()
        for prefix, number in (OWN, 1), ("10.3.0.0/24", 2):  # as a core with as-override would
            marks = eventually(lambda: near.route(prefix))[bgp.LARGE_COMMUNITIES]
            far.offer(prefix, [number], [CORE_ASN, CORE_ASN], more={bgp.LARGE_COMMUNITIES: marks})
        eventually(lambda: namesake.router.prefixes() == {"10.3.0.0/24"})
        eventually(lambda: "routes_refused" in [each["kind"] for each in net.problems("fra")])
        assert not stranger.router.prefixes()


def test_a_site_is_no_transit_between_the_core_and_a_joined_site(world: World) -> None:
    with closing(Network(world, sites=("ams", "fra"))) as net:
        net.borders["ams"]["peers"], net.borders["fra"]["peers"] = site_peers("fra"), site_peers("ams")
        asbr = Asbr(net, FIRST)
        near = net.add("acme", OWN, vpn=vpn(1, external=True))
        joined = net.add("branch", "10.3.0.0/24", site="fra", tenant="acme", vpn=vpn(1, external=True))
        asbr.offer(FAR)
        net.apply()
        eventually(lambda: near.router.prefixes() == {FAR, "10.3.0.0/24"})
        eventually(lambda: joined.router.prefixes() == asbr.prefixes() == {OWN})
        time.sleep(1)
        assert joined.router.prefixes() == asbr.prefixes() == {OWN}


def test_preference_and_a_graceful_shutdown_cross(net: Network) -> None:
    first, second = Asbr(net, FIRST), Asbr(net, SECOND)
    acme = net.add("acme", OWN, vpn=vpn(1, external=True, export_policy="preference"))
    setting = {"local_pref": 100, "add_communities": [f"{ASN}:4364:200"]}
    acme.config["policies"].append({"name": "preference", "terms": [{"set": setting}]})
    first.offer(FAR)
    second.offer(FAR, path=[CORE_ASN, CORE_ASN])

    def told(asbr: Asbr) -> tuple[list[int], int, bytes]:
        route = asbr.route(OWN)
        return ([value for asn, function, value in large_communities(route) if (asn, function) == (ASN, 4364)],
                route[bgp.AS_PATH][1], route.get(bgp.COMMUNITIES, b""))

    def used() -> str:
        return str(net.site.json(f"show routes acme {FAR}")["routes"][0]["paths"][0]["next_hop"]["address"])

    shutdown = bgp.numbers(GRACEFUL_SHUTDOWN)
    for preference, expected in ((100, ([], 2, b"")), (99, ([50], 5, b"")), (0, ([50], 5, shutdown)),
                                 (101, ([200], 2, b""))):
        setting["local_pref"] = preference
        net.apply()
        eventually(lambda: told(first) == told(second) == expected)
    eventually(lambda: used() == FIRST)
    first.config["graceful_shutdown"] = True
    net.apply()
    eventually(lambda: (told(first)[2], told(second)[2], used()) == (shutdown, b"", SECOND))
    del first.config["graceful_shutdown"]
    net.apply()
    eventually(lambda: (told(first)[2], used()) == (b"", FIRST))


def test_routes_outlast_an_asbrs_restart_but_not_its_limit(net: Network) -> None:
    asbr = Asbr(net, FIRST, max_prefix={"limit": 5, "retry_s": 0})
    acme = net.add("acme", OWN, vpn=vpn(1, external=True))
    prefixes = {f"10.2.{number}.0/24" for number in range(5)}
    for prefix in prefixes:
        asbr.offer(prefix)
    asbr.offer("10.9.0.0/24", [30])  # is not kept, and does not count
    net.apply()
    eventually(lambda: acme.router.prefixes() == prefixes)
    eventually(lambda: any("of its max_prefix" in each["message"] for each in net.problems()))
    for session in asbr.sessions:
        session.hang_up()
    eventually(lambda: all(len(session.events("up")) == 2 and not session.stale for session in asbr.sessions))
    assert not acme.router.losses() and not any(session.losses() for session in asbr.sessions)

    asbr.offer("10.2.5.0/24")
    eventually(lambda: not acme.router.prefixes() and "border_peer_down" in [each["kind"] for each in net.problems()])
    asbr.config["max_prefix"]["limit"] = 100
    net.apply()
    eventually(lambda: len(acme.router.prefixes()) == 6)
