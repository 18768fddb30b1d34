"""Where an ASBR's labelled frames get, and the answers to them; see scripted_core.py."""

import json
import struct
from collections.abc import Iterator
from contextlib import closing

import pytest
import speaker as bgp
from border_network import ASN, vpn
from scripted_core import MPLS, Core, Port, arrivals, from_asbr, from_office, stack
from scripted_router import VPNV4, tagged, target
from scripted_switch import ICMP, ip, udp
from test_asbr_routes import FAR, FIRST, OWN, PE, SECOND, large_communities
from world import World, eventually

HOST, FAR_HOST = "10.1.0.1", "10.2.0.1"


@pytest.fixture(params=["gate", "host"])
def net(world: World, request: pytest.FixtureRequest) -> Iterator[Core]:
    with closing(Core(world)) as core:
        core.site_config["forwarding"] = request.param
        yield core


@pytest.mark.parametrize("has_hosts", [True, False], ids=["hosts", "last_routes"])
@pytest.mark.parametrize("change", ["removed", "shut_down", "narrowed", "not_external"])
def test_an_asbr_that_loses_a_customer_neither_sends_to_it_nor_hears_from_it(world: World, change: str,
                                                                             has_hosts: bool) -> None:
    with closing(Core(world)) as net:
        asbr, acme = net.add_asbr(FIRST), net.add("acme", OWN, vpn=vpn(1, external=True))
        asbr.offer(FAR)
        net.apply()

        def tunnel(mark: bytes) -> None:
            asbr.port.send_tunnelled(FIRST, acme.sandbox, udp(FAR_HOST, HOST, 9, 9, mark))

        def passed() -> list[int]:
            return [len(arrivals(from_asbr(asbr, acme, FAR_HOST, HOST), acme.port)),
                    len(arrivals(from_office(acme, HOST, FAR_HOST), asbr.port)), len(arrivals(tunnel, acme.port))]

        eventually(lambda: passed() == [3, 3, 0] and net.site.customer("acme")["protected"])
        if not has_hosts:
            net.site.kill(*net.site.names("host"))
            eventually(lambda: not acme.router.established and passed() == [3, 3, 0])
        if change == "removed":
            net.borders["ams"]["peers"].clear()
        asbr.config |= {"shut_down": {"shutdown": True}, "narrowed": {"targets": [f"{ASN}:2"]}}.get(change, {})
        acme.config["vpn"]["external"] = change != "not_external"
        net.site.perch("apply --unchecked -f -" + " --wait" * has_hosts, stdin=json.dumps(net.document("ams")))
        eventually(lambda: passed() == [0, 0, 0], within_s=0 if has_hosts else 10)


def test_a_site_passes_no_packet_between_an_asbr_and_another_pe(net: Core) -> None:
    asbr = net.add_asbr(FIRST)
    acme = net.add("acme", OWN, "0.0.0.0/0", vpn=vpn(1, external=True))
    private = net.add("private", "10.3.0.0/24", tenant="acme", vpn=vpn(1))
    asbr.offer(FAR)
    net.apply()
    eventually(lambda: bool(arrivals(from_office(acme, HOST, FAR_HOST), asbr.port)))
    eventually(lambda: bool(arrivals(from_office(acme, HOST, "10.3.0.1"), private.port)))
    eventually(lambda: bool(arrivals(from_office(private, "10.3.0.1", HOST), acme.port)))
    eventually(lambda: bool(arrivals(from_asbr(asbr, acme, FAR_HOST, HOST), acme.port)))
    passed = {"in": arrivals(from_asbr(asbr, acme, FAR_HOST, "10.3.0.1"), private.port),
              "out": arrivals(from_office(private, "10.3.0.1", FAR_HOST), asbr.port),
              "back": arrivals(from_asbr(asbr, acme, "10.2.0.2", FAR_HOST), asbr.port),
              "answer": arrivals(from_asbr(asbr, acme, "10.3.0.1", HOST, ttl=1), private.port)}
    assert not (ways := [way for way, frames in passed.items() if frames]), f"transit: {ways}"


def test_no_answer_goes_to_a_stranger_behind_another_asbr(net: Core) -> None:
    north, south = (net.add_asbr(address, targets=[f"{ASN}:{number}"]) for number, address in ((1, FIRST), (2, SECOND)))
    service = net.add("service", OWN, vpn=vpn(1, 2, external=True))
    north.offer(FAR, [1])
    south.offer("10.3.0.0/24", [2])
    net.apply()
    eventually(lambda: bool(arrivals(from_office(service, HOST, "10.3.0.1"), south.port)))
    eventually(lambda: bool(arrivals(from_asbr(north, service, FAR_HOST, HOST, ttl=1), north.port)))
    assert not arrivals(from_asbr(north, service, FAR_HOST, "10.3.0.1"), south.port)

    def ping(mark: bytes) -> None:
        north.port.send_labelled(service.sandbox, ip("10.3.0.1", service.ours["ipv4"], ICMP, b"\x08" + bytes(7) + mark))

    answers = arrivals(ping, south.port) + arrivals(from_asbr(north, service, "10.3.0.1", HOST, ttl=1), south.port)
    assert not answers, "a stranger was answered"


def test_a_router_behind_the_core_cannot_pass_for_a_tenant(world: World) -> None:
    with closing(Core(world)) as net:
        asbr = net.add_asbr(FIRST)
        service = net.add("service", OWN, vpn=vpn(1, external=True, import_policy="whose",
                                                  shared_targets=[{"target": f"{ASN}:1", "with": ["*"]}]))
        service.config["policies"].append({"name": "whose", "terms": [
            {"match": {"tenants": ["north"], "prefixes": [FAR]}},
            {"match": {"tenants": [""], "prefixes": ["10.3.0.0/24"]}}]})
        net.apply()
        # Any router in the VPN is sent this, and PEs pass on the large communities that it adds.
        heard = large_communities(eventually(lambda: asbr.route(OWN)))
        sharing = next(each for each in heard if each[1] >> 16 == 0xc052)
        asbr.offer(FAR, more={bgp.LARGE_COMMUNITIES: struct.pack("!I8sIII", 0, b"\xc0\x51\0north", *sharing)})
        asbr.offer("10.3.0.0/24")
        eventually(lambda: "10.3.0.0/24" in service.router.prefixes())
        assert not arrivals(from_office(service, HOST, FAR_HOST), asbr.port), "it passes for a tenant"


@pytest.mark.parametrize("form", ["large", "extended"])
def test_nor_can_one_behind_another_vendors_pe(world: World, form: str) -> None:
    with closing(Core(world)) as net:
        pe = net.add_pe(PE)
        net.borders["ams"]["peers"].append({"address": PE, "border": "a"})
        shared = [{"target": f"{ASN}:1", "with": ["*"]}]
        service = net.add("service", OWN, vpn=vpn(1, external=True, import_policy="whose", shared_targets=shared))
        service.config["policies"].append({"name": "whose", "terms": [
            {"match": {"tenants": ["north"], "prefixes": [FAR, "10.4.0.0/24"]}},
            {"match": {"tenants": [""], "prefixes": ["10.3.0.0/24"]}}]})
        net.add("north", "10.4.0.0/24", vpn=vpn(1, shared_targets=shared))
        net.apply()
        heard = eventually(lambda: list(pe.routes.values()))[0][bgp.EXTENDED_COMMUNITIES]
        sharing = next(each for each, in struct.iter_unpack("8s", heard) if each.startswith(b"\xc0\x52"))
        marks = [b"\xc0\x51\0north", sharing, b"\xc0\x50" + bgp.packed(PE) + bytes(2)]
        forged = ({bgp.LARGE_COMMUNITIES: b"".join(bytes(4) + each for each in marks)} if form == "large" else
                  {bgp.EXTENDED_COMMUNITIES: target(1) + b"".join(marks)})
        for prefix, more in (FAR, forged), ("10.3.0.0/24", {}):
            pe.offer(prefix, bgp.update(bgp.encode_attributes({
                bgp.ORIGIN: b"\0", bgp.AS_PATH: bgp.segment([65010]), bgp.LOCAL_PREF: bgp.numbers(100),
                bgp.EXTENDED_COMMUNITIES: target(1),
                bgp.MP_REACH: bgp.mp_reach(VPNV4, bytes(8) + bgp.packed(PE), tagged(prefix, 9))} | more)))
        eventually(lambda: {"10.3.0.0/24", "10.4.0.0/24"} <= service.router.prefixes())
        assert FAR not in service.router.prefixes(), "it passes for a tenant"
        assert "its tenant is not believed" in net.site.perch(f"show routes service {FAR}")


def test_nor_does_a_name_gain_it_a_preference(world: World) -> None:
    with closing(Core(world)) as net:
        asbr = net.add_asbr(FIRST)
        service = net.add("service", OWN, vpn=vpn(1, external=True, import_policy="ours-first"))
        service.config["policies"].append({"name": "ours-first", "terms": [
            {"match": {"tenants": [""]}, "set": {"local_pref": 50}}, {"action": "accept"}]})
        net.apply()
        name = [each for each in large_communities(eventually(lambda: asbr.route(OWN))) if each[0] == 0]
        asbr.offer(FAR, more={bgp.LARGE_COMMUNITIES: b"".join(bgp.numbers(*each) for each in name)})
        eventually(lambda: FAR in service.router.prefixes())
        paths = net.site.json(f"show routes service {FAR}")["routes"][0]["paths"]
        assert {path["local_pref"] for path in paths} == {50}, "the name gained a preference"


def gets_in_by_forging_arp(net: Core, is_behind_the_same_switch: bool) -> bool:
    asbr, acme = net.add_asbr(FIRST), net.add("acme", OWN, vpn=vpn(1, external=True))
    port = asbr.port if is_behind_the_same_switch else Port(net.core_machine("stranger", "100.64.0.66"))
    net.apply()
    eventually(lambda: bool(arrivals(from_asbr(asbr, acme, FAR_HOST, HOST), acme.port)))
    mac, to = bytes.fromhex("020000000066"), acme.sandbox

    def send(mark: bytes) -> None:
        port.send(to.mac + mac + MPLS + stack([to.label]) + udp(FAR_HOST, HOST, 9, 9, mark))

    assert not arrivals(send, acme.port), "it needs no ARP"
    port.send(to.mac + mac + bytes.fromhex("0806 0001 0800 0604 0002") + mac + bgp.packed(FIRST) + to.mac +
              bgp.packed(to.address))
    return any(arrivals(send, acme.port) for _ in range(10))


@pytest.mark.known_bug("AB2", "a stranger gets in")
def test_a_station_behind_the_asbrs_switch_cannot_pass_for_it(net: Core) -> None:
    assert not gets_in_by_forging_arp(net, is_behind_the_same_switch=True), "a stranger gets in"


@pytest.mark.known_bug("AB3", "a stranger gets in")
def test_nor_can_a_station_behind_another_switch(net: Core) -> None:
    assert not gets_in_by_forging_arp(net, is_behind_the_same_switch=False), "a stranger gets in"


def answers_to_the_second_vpn(net: Core, exported: list[int]) -> list[bytes]:
    """The first VPN pings a service from an address of the second, under the label that it was sent."""
    asbr = net.add_asbr(FIRST)
    targets = vpn(1, 2, external=True) | {"export_targets": [f"{ASN}:{number}" for number in exported]}
    service = net.add("service", OWN, vpn=targets)
    asbr.offer(FAR, [1], label=101)
    asbr.offer("10.3.0.0/24", [2], label=102)
    net.apply()

    def answers_to(source: str, label: int) -> list[bytes]:
        def ping(mark: bytes) -> None:
            asbr.port.send_labelled(service.sandbox, ip(source, service.ours["ipv4"], ICMP, b"\x08" + bytes(7) + mark))

        return [frame for frame in arrivals(ping, asbr.port) if int.from_bytes(frame[14:18]) >> 12 == label]

    eventually(lambda: "10.3.0.0/24" in service.router.prefixes() and bool(answers_to(FAR_HOST, 101)))
    return next(filter(None, (answers_to("10.3.0.1", 102) for _ in range(10))), [])


@pytest.mark.known_bug("AB4", "a stranger was answered")
def test_no_answer_goes_to_another_vpn_that_imports_the_same_target_behind_one_asbr(net: Core) -> None:
    assert not answers_to_the_second_vpn(net, exported=[3]), "a stranger was answered"


@pytest.mark.known_bug("AB5", "a stranger was answered")
def test_nor_to_one_that_has_a_target_of_its_own(net: Core) -> None:
    assert not answers_to_the_second_vpn(net, exported=[1, 2]), "a stranger was answered"
