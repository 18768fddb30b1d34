"""Borders, toward real reflectors that run the config which `perch` prints once, and toward each other."""

import json
import socket
import struct
from contextlib import closing

import pytest
from backbone import ASN, CORE_VNI, REFLECTOR, Backbone
from borders import BORDERS, GATEWAYS, LOOPBACKS, BehindBorders
from routers import Bird, Frr, Gobgp, Route
from speaker import VPNV4, Speaker
from test_other_pes import PE, VPNV6, announcement, withdrawal
from test_patching import Machines, patch
from test_tenants import POOLS, TwoSites
from world import eventually

A, A6, B, C = "10.1.0.0/16", "2001:db8:1::/48", "10.2.0.0/16", "10.3.0.0/16"
BFD = {"interval_ms": 500, "multiplier": 5}
TCP_MD5SIG = 14


def start_vpn(net):
    """Two customers of one VPN. Returns their links."""
    near = net.add_customer("near").add_router(65001, [Route(A), Route(A6)])
    far = net.add_customer("far", advertise_connected=True).add_router(65002)
    near.router.run("ip address add 10.1.0.1/32 dev lo")
    net.start()
    eventually(lambda: far.router.prefixes() >= {A, A6})
    net.wait_until_well()
    net.expect(lambda: all(each.prefixes() >= {A, A6, "10.0.2.0/24"} for each, _ in zip(net.reflectors, net.peers)))
    return near, far


def problems(site):
    return [each["message"] for each in json.loads(site.perch("status --json", check=False))["problems"]]


def bfd_sessions_up(reflector):
    if reflector.name == "bird":
        return reflector.ask("show bfd sessions").count(" Up ")
    return sum("Status: Up" in reflector.describe(border) for border in BORDERS.values())


def assert_nobody_noticed(net, near, far, before):
    """The new route comes behind whatever else a border might have sent."""
    assert net.seen_by_reflectors() == before
    near.router.announce(Route(B))
    eventually(lambda: all(B in router.prefixes() for router in [far.router, *net.reflectors]))
    expected = [(connections, [count + 1 for count in counts]) for connections, counts in before]
    net.expect(lambda: net.seen_by_reflectors() == expected, within_s=10)
    net.assert_no_reset()
    assert [each["resets"] for each in net.site.json("get customers")["customers"]] == [0, 0]
    assert far.reaches("10.1.0.1")


@pytest.mark.parametrize("reflector, addresses", [(Bird, LOOPBACKS), (Bird, GATEWAYS), (Frr, LOOPBACKS),
                                                  (Gobgp, LOOPBACKS)], ids=["bird", "bird-adjacent", "frr", "gobgp"])
def test_reflectors_notice_neither_a_borders_move_nor_its_crash(world, reflector, addresses):
    peer = {"md5_password": "s3cret#1"} | ({} if "bfd" in reflector.lacks else {"bfd": BFD})
    with closing(BehindBorders(world, reflector, addresses, peer, hosts=4)) as net:
        near, far = start_vpn(net)
        if "bfd" in peer:
            eventually(lambda: [bfd_sessions_up(each) for each in net.reflectors] == [2, 2])
        before = net.seen_by_reflectors()
        for border in BORDERS:
            for part in "owner", "gate":
                net.site.move(border, part)
                net.wait_until_well()
        net.site.kill(net.site.customer("border:a")["owner"])
        eventually(lambda: net.site.customer("border:a")["owner"] in net.site.processes)
        net.wait_until_well()
        assert_nobody_noticed(net, near, far, before)


def test_reflectors_notice_nothing_of_a_whole_patch(world):
    with closing(BehindBorders(world, peer={"md5_password": "s3cret", "bfd": BFD}, hosts=4, controllers=3)) as net:
        near, far = start_vpn(net)
        before = net.seen_by_reflectors()
        with closing(Machines(net.site)) as machines:
            status, output = patch(net.site)
        assert status == 0 and sorted(machines.names()) == sorted(net.site.addresses), output
        assert_nobody_noticed(net, near, far, before)


def hosts_of(net, name):
    return {net.site.customer(name)[seat] for seat in ("owner", "shadow")}


@pytest.mark.parametrize("reflector", [Bird, Frr, Gobgp], ids=lambda daemon: daemon.name)
def test_a_border_that_lost_both_hosts_costs_a_reflector_no_route_and_offers_its_whole_time_again(world, reflector):
    with closing(BehindBorders(world, reflector, GATEWAYS[:1], {"border": "b"}, hosts=6)) as net:
        net.add_customer("acme", static_routes=[{"prefix": A}])
        net.start(wait=False)
        net.wait_until_well()
        eventually(lambda: A in net.reflectors[0].prefixes())
        net.site.kill(*hosts_of(net, "border:b"))
        held = []

        def offers_85_seconds():
            held.append(net.reflectors[0].prefixes())
            session = net.site.peers("border:b")[REFLECTOR].get("session", {})
            return session.get("end_of_rib_sent") and session["restart_sent"]["restart_s"] + net.hold_s == 85

        eventually(offers_85_seconds, within_s=90)
        assert all(A in prefixes for prefixes in held)


def test_reflectors_notice_nothing_of_a_customer_that_restarts_with_the_same_routes(world):
    with closing(BehindBorders(world, hosts=6)) as net:
        near, far = start_vpn(net)
        while hosts_of(net, "near") in [hosts_of(net, border) for border in BORDERS]:
            net.site.move("near")
            net.wait_until_well()
        before, connections = net.seen_by_reflectors(), near.router.connections()
        net.site.kill(*hosts_of(net, "near"))
        eventually(lambda: near.router.connections() not in (connections, set()))
        near.router.announce(Route(B))
        for border in BORDERS.values():
            eventually(lambda: net.site.peers("near")[border].get("session", {}).get("end_of_rib_sent"))
        expected = [(connections, [count + 1 for count in counts]) for connections, counts in before]
        eventually(lambda: all(B in each.prefixes() for each in net.reflectors))
        eventually(lambda: net.seen_by_reflectors() == expected)


def test_a_new_customer_needs_no_new_config_and_is_sent_only_if_it_is_external(world):
    with closing(BehindBorders(world, peer={"vpns": "external"})) as net:
        net.add_customer("inner", static_routes=[{"prefix": A}])
        net.start()
        net.add_customer("outer", static_routes=[{"prefix": B}]).config["vpn"]["external"] = True
        net.apply()
        net.expect_prefixes(net.reflector, B)
        assert {route["prefix"] for route in net.site.json("show routes border:a")["routes"]} == {A, B}
        net.assert_no_reset()

        net.reflector.kill()
        eventually(lambda: problems(net.site) == [f"{name} has no session to {LOOPBACKS[0]}" for name in BORDERS])


def test_a_lone_site_needs_no_reflector(world):
    with closing(BehindBorders(world, addresses=[])) as net:
        del net.site_config["borders"]
        _, far = start_vpn(net)
        net.site.move("border:a")
        net.expect(lambda: far.reaches("10.1.0.1"))
        eventually(lambda: problems(net.site) == [])


def test_a_border_answers_only_those_on_the_core_who_have_the_clients_password(world):
    with closing(BehindBorders(world, addresses=[])) as net:
        net.start()
        net.wait_until_well()
        machine, border = net.gateways[0], BORDERS["border:a"]
        machine.run(f"ip address add 100.64.128.77/32 dev vx{CORE_VNI}")
        net.gateways[1].run(f"ip route add 100.64.128.77 via {machine.address}")

        def connects(password):
            with machine.socket(socket.AF_INET, socket.SOCK_STREAM) as stream:
                if password:
                    key = struct.pack("H2x4s120x2xH4x80s", socket.AF_INET, socket.inet_aton(border), len(password),
                                      password.encode())
                    stream.setsockopt(socket.IPPROTO_TCP, TCP_MD5SIG, key)
                stream.bind(("100.64.128.77", 0))
                stream.settimeout(2)
                return stream.connect_ex((border, 179)) == 0

        net.site.perch("backup backup.json")
        password = json.loads((world.folder / "backup.json").read_text())["site"]["borders"]["client_password"]
        eventually(lambda: connects(password))
        assert not connects("") and not connects("another")


def test_sessions_to_the_borders_outlast_a_gateway(world):
    with closing(BehindBorders(world, addresses=[])) as net:
        near, far = start_vpn(net)
        with net.gateways[0].cut_off():
            near.router.announce(Route(B))
            for border in BORDERS.values():
                eventually(lambda: net.site.peers("far")[border]["received"] == 3)
        assert [each["resets"] for each in net.site.json("get customers")["customers"]] == [0, 0]


@pytest.mark.parametrize("reflector", [Bird, Frr, Gobgp], ids=lambda daemon: daemon.name)
def test_a_reflector_sends_the_borders_the_routes_of_another_pe(world, reflector):
    with closing(BehindBorders(world, reflector, GATEWAYS[:1])) as net:
        office = net.add_customer("acme").add_router(65001)
        pe = Speaker(world.machine("pe"))
        pe.machine.attach(CORE_VNI, [f"{PE}/16"], [net.gateways[0].address])
        net.apply()
        printed = net.site.perch(f"reflector-config {reflector.name}")
        family = "[[peer-groups.afi-safis]]\n"  # only GoBGP has RT constraint, and its printed config leaves it off
        printed = printed.replace(family, f'{family}config = {{afi-safi-name = "rtc"}}\n{family}', 1)
        net.reflector.reflect(printed.replace(BORDERS["border:b"], PE))  # the PE is its client in that one's place
        office.router.serve(65001, [office.session], office.theirs)
        eventually(lambda: pe.open(pe.dial(REFLECTOR), ASN, [VPNV4, VPNV6]))
        pe.send(announcement(C, [100], rd=8, target=2))
        pe.send(announcement(A, [100], rd=9) + announcement(A6, [100], rd=9))
        net.expect_prefixes(office.router, A, A6)
        pe.send(withdrawal(A, rd=9))
        net.expect_prefixes(office.router, A6)
        assert net.site.peers("border:a")[REFLECTOR]["received"] == (1 if reflector is Gobgp else 2)


def test_a_site_changes_from_reflectors_to_borders_unnoticed(world):
    """As docs/direct-peering.md says."""
    with closing(Backbone(world, Bird)) as net:
        near = net.add_customer("near").add_router(65001, [Route(A), Route(A6)])
        far = net.add_customer("far").add_router(65002)
        net.start()
        net.expect_prefixes(far.router, A, A6)
        before = far.router.connections(), far.router.updates_from(far.session.address)

        net.site_config = {"borders": {"peers": [{"address": REFLECTOR, "vpns": "all"}]}}
        net.apply()
        net.configure_reflector()
        eventually(lambda: len(net.reflector.routes()) == 3 * 2 and problems(net.site) == [])
        net.site_config["reflectors"] = []
        net.apply()
        net.configure_reflector()

        near.router.announce(Route(B))
        net.expect_prefixes(far.router, A, A6, B)
        assert (far.router.connections(), far.router.updates_from(far.session.address) - 1) == before
        assert net.reflector.established() == set(BORDERS.values()) and net.reflector.prefixes() == {A, A6, B}


class JoinedSites(TwoSites):
    """The core router only routes."""

    def apply(self):
        addresses = {"ams": ["100.64.0.11", "100.64.0.12"], "fra": ["100.64.0.21", "100.64.0.22"]}
        for number, (name, other) in enumerate([("ams", "fra"), ("fra", "ams")], 1):
            core = {"vni": CORE_VNI, "switches": self.core_switches, "subnet": "100.64.0.0/16",
                    "sandbox_addresses": f"{POOLS[name]}/18", "gateways": [REFLECTOR],
                    "remote_subnets": ["0.0.0.0/0"]} | self.core_config
            peers = [{"address": address, "role": "site", "border": border, "md5_password": "s3cret", "bfd": BFD}
                     for border, address in zip("ab", addresses[other])]
            self.sites[name].apply({
                "site": {"name": name, "number": number, "asn": ASN, "core": core,
                         "borders": {"addresses": addresses[name], "peers": peers}},
                "customers": [each.config for each in self.customers if self.site_of[each.name] == name]})

    def configure_reflector(self):
        """There is none."""


def test_two_sites_are_joined_border_to_border(world):
    with closing(JoinedSites(world)) as net:
        _, head = net.add("ams", "bank", A)
        _, branch = net.add("fra", "bank-branch", B, tenant="bank", advertise_connected=True)
        _, shop = net.add("fra", "florist", C, vpn={})
        head.run("ip address add 10.1.0.1/32 dev lo")
        net.start(wait=False)
        eventually(lambda: A in branch.prefixes())

        def borders():
            return [each for site in net.sites.values() for each in site.json("get borders")["borders"]]

        eventually(lambda: all(each["established"] == 1 and each["protected_as_site_allows"] for each in borders()))
        for site in net.sites.values():
            for border in BORDERS:
                site.move(border)
        head.announce(Route(A6))
        eventually(lambda: branch.prefixes() >= {A, A6})
        assert net.links[1].reaches("10.1.0.1") and not shop.prefixes()
        assert [each["resets"] for each in borders()] == [0] * 4
