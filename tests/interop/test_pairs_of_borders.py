"""A running site gets a second pair of borders, spreads its customers, and gives the pair up again."""

import itertools
import json
import threading
from contextlib import closing
from typing import Any

import pytest
from backbone import ASN, CORE_VNI, REFLECTOR, Backbone, Link
from borders import BehindBorders
from earlier_builds import RELEASE_0_2_1, programs_of
from large_tables import announcements, nlri_of
from routers import Bird, Frr, Gobgp, Route
from speaker import AS_PATH, NEXT_HOP, ORIGIN, VPNV4, Speaker, encode_attributes, packed, segment, update
from test_internet_access import DEFAULTS, OTHERS_PUBLIC, TABLE, TARGETS, answers, attach
from test_other_pes import PE, announcement
from test_patching import Machines, patch
from test_tenants import POOLS, TwoSites
from world import World, eventually

pytestmark = pytest.mark.large_tables

A, B, C, FAR = "10.1.0.0/16", "10.2.0.0/16", "10.3.0.0/16", "10.9.0.0/16"
ADDRESSES = ["100.64.255.253", "100.64.255.254", "100.64.255.251", "100.64.255.252"]


def clients(site: Any) -> list[int]:
    borders = sorted(site.json("get borders")["borders"], key=lambda each: (each["pair"], each["name"]))
    return [each.get("clients") for each in borders]


def wait_for_sessions(site: Any) -> None:
    eventually(lambda: all(each["state"] == "serving" and each["established"] == each["sessions"] > 0
                           for each in site.json("get borders")["borders"]))


def seen_by(links: list[Link]) -> list[Any]:
    return [(link.router.connections(), link.router.updates_from(link.session.address)) for link in links]


def tell_reflector(net: BehindBorders, pairs: int) -> None:
    """The other vendor's PE passes for one more border."""
    document = net.site.json("get config")
    document["site"]["borders"] |= {"pairs": pairs + 1, "addresses": [*ADDRESSES[:2 * pairs], PE, "100.64.0.250"]}
    net.reflector.reflect(net.site.perch(f"reflector-config {net.reflector.name} -f -", stdin=json.dumps(document)))


@pytest.mark.parametrize("reflector", [Bird, Frr, Gobgp], ids=lambda daemon: daemon.name)
def test_neither_a_router_nor_a_pe_behind_the_reflector_notices(world: World, reflector: Any) -> None:
    with closing(BehindBorders(world, reflector, addresses=[REFLECTOR], hosts=4)) as net:
        links = [net.add_customer(name, advertise_connected=True).add_router(65001 + number, [Route(prefix)])
                 for number, (name, prefix) in enumerate([("bank", A), ("shop", B)])]
        links[0].router.run("ip address add 10.1.0.1/32 dev lo")
        pe = Speaker(world.machine("pe"))
        pe.machine.attach(CORE_VNI, [f"{PE}/16"], [net.gateways[0].address])
        net.apply()
        is_told_ahead = reflector is Gobgp  # it alone has RT constraint, and this harness reloads only its filters
        tell_reflector(net, 2 if is_told_ahead else 1)
        for link in links:
            link.router.serve(link.neighbour["asn"], [link.session], link.theirs, link.routes)
        eventually(lambda: pe.open(pe.dial(REFLECTOR), ASN, [VPNV4]))
        pe.send(announcement(FAR, [100], rd=9))
        eventually(lambda: links[0].router.prefixes() >= {B, FAR} and links[1].router.prefixes() >= {A, FAR})
        pe.wait(lambda: len(pe.routes) >= 4)
        wait_for_sessions(net.site)
        before, routes = seen_by(links), set(pe.routes)

        net.site_config["borders"]["pairs"] = 2
        net.apply()
        if not is_told_ahead:
            cause = f"border:2a has no session to (border:a|{REFLECTOR})|is not running yet"
            with pytest.raises(Exception, match=cause):
                net.site.perch("spread")
            assert all(address in net.site.perch(f"reflector-config {reflector.name}") for address in ADDRESSES)
            tell_reflector(net, 2)
        wait_for_sessions(net.site)
        assert "moves 1 customer" in net.site.perch("spread")
        eventually(lambda: clients(net.site) == [1, 1, 1, 1])
        assert links[1].reaches("10.1.0.1")

        net.site.perch("spread --pairs 1")
        net.site_config["borders"]["pairs"] = 1
        net.apply()
        net.expect(lambda: clients(net.site) == [2, 2])
        assert seen_by(links) == before
        assert (set(pe.routes), pe.withdrawn, pe.ended) == (routes, 0, False)
        assert net.site.json("status")["format"] == 5


def test_large_tables_that_keep_changing_lose_no_route(world: World) -> None:
    """Each change makes a thousand of a router's routes better or worse, by the length of their path."""
    routes, session = 50_000, {"families": ["ipv4"], "hold_s": 90}
    with closing(BehindBorders(world, Bird, addresses=[REFLECTOR], hosts=4)) as net:
        net.site_config["borders"]["pairs"] = 2
        links = [net.add_customer(name, border_pair=1).add_router(65001 + number, daemon=Speaker, **session)
                 for number, name in enumerate(["bank", "shop"])]
        pe = Speaker(world.machine("pe"))
        pe.machine.attach(CORE_VNI, [f"{PE}/16"], [net.gateways[0].address])
        net.apply()
        tell_reflector(net, 2)
        eventually(lambda: pe.open(pe.dial(REFLECTOR), ASN, [VPNV4]))
        for number, link in enumerate(links):
            eventually(lambda: link.router.join(link))
            link.router.send(announcements(link, number * routes, routes))
        listeners = {pe: 2 * routes} | {link.router: routes for link in links}
        eventually(lambda: all(len(each.routes) == count for each, count in listeners.items()))
        wait_for_sessions(net.site)
        done = threading.Event()

        def change() -> None:
            for turn in itertools.count():
                if done.wait(0.05):
                    return
                link, first = links[turn % 2], turn % 2 * routes + turn * 997 % (routes - 1000)
                path = segment([link.neighbour["asn"], *range(1000, 1001 + turn % 3)])
                attributes = encode_attributes({ORIGIN: b"\0", AS_PATH: path, NEXT_HOP: packed(link.theirs["ipv4"])})
                link.router.send(update(attributes, b"".join(map(nlri_of, range(first, first + 1000)))))

        changer = threading.Thread(target=change)
        changer.start()
        try:
            assert "moves 1 customer" in net.site.perch("spread")
            net.site.perch("spread --pairs 1")
            net.expect(lambda: clients(net.site) == [2, 2, 0, 0])
        finally:
            done.set()
            changer.join()
        assert [(len(each.routes), each.withdrawn, each.ended) for each in listeners] == [
            (count, 0, False) for count in listeners.values()]


@pytest.mark.long
def test_a_second_pair_needs_this_release_and_closes_the_way_back_until_it_is_gone(world: World) -> None:
    earlier = f"{programs_of(RELEASE_0_2_1)}/perchd"
    net = BehindBorders(world, perchd=earlier, hold_s=30, hosts=4, controllers=3)
    with closing(net), closing(Machines(net.site)):
        links = [net.add_customer(name).add_router(65001 + number, [Route(prefix)])
                 for number, (name, prefix) in enumerate([("bank", A), ("shop", B)])]
        net.start()
        eventually(lambda: A in links[1].router.prefixes() and B in links[0].router.prefixes())
        net.wait_until_well()
        before = seen_by(links)

        def go_to(perchd: str, options: str) -> tuple[int, str]:
            net.site.perchd = perchd
            return patch(net.site, f'{options} --to "$({perchd} --version)"')

        net.site_config["borders"]["pairs"] = 2
        for options, cause in [("--only controller,io", "host-0 does not speak format 6"), ("--only host", None)]:
            status, output = go_to("perchd", options)
            assert status == 0, output
            if cause:
                with pytest.raises(Exception, match=cause):
                    net.apply()
        net.apply()
        net.configure_reflector()
        wait_for_sessions(net.site)
        assert "moves 1 customer" in net.site.perch("spread")
        status, output = go_to(earlier, "--only host")
        assert status == 1 and "speaks formats 5-5, but site test is at 6" in output, output

        net.site.perch("spread --pairs 1")
        net.site_config["borders"]["pairs"] = 1
        net.apply()
        status, output = go_to(earlier, "--only controller,io,host")
        assert status == 0, output
        net.wait_until_well()
        assert seen_by(links) == before


def test_the_internet_crosses_pairs(world: World) -> None:
    with closing(Backbone(world, Bird, hosts=4)) as net:
        net.site_config = {"reflectors": [], "borders": {"pairs": 2, "internet_targets": TARGETS}}
        upstream = attach(net, "north", 3356, TABLE + DEFAULTS, ["8.8.8.8"], internet="gateway", border_pair=1)
        office = attach(net, "large", 65002, [OTHERS_PUBLIC], ["203.0.113.129"], internet="full",
                        public_prefixes=[OTHERS_PUBLIC], border_pair=2)
        net.apply()
        for link in net.links:
            link.router.serve(link.neighbour["asn"], [link.session], link.theirs, link.routes)
        eventually(lambda: office.router.prefixes() >= set(TABLE + DEFAULTS))
        eventually(lambda: OTHERS_PUBLIC in upstream.router.prefixes())
        eventually(lambda: answers(office, "203.0.113.129", "8.8.8.8"))
        wait_for_sessions(net.site)
        before = seen_by(net.links)

        for customer, pair in zip(net.customers, (2, 1)):
            customer.config["border_pair"] = pair
        net.apply()
        net.expect(lambda: not any(pair["leaving"] for pair in net.site.json("get borders")["pairs"]))
        assert clients(net.site) == [1, 1, 1, 1]
        assert answers(office, "203.0.113.129", "8.8.8.8")
        assert seen_by(net.links) == before


class JoinedPairs(TwoSites):
    """Amsterdam has two pairs, and Frankfurt one."""

    def apply(self) -> None:
        addresses = {"ams": [f"100.64.0.{host}" for host in range(11, 15)], "fra": ["100.64.0.21", "100.64.0.22"]}
        for number, (name, other) in enumerate([("ams", "fra"), ("fra", "ams")], 1):
            core = {"vni": CORE_VNI, "switches": self.core_switches, "subnet": "100.64.0.0/16",
                    "sandbox_addresses": f"{POOLS[name]}/18", "gateways": [REFLECTOR],
                    "remote_subnets": ["0.0.0.0/0"]} | self.core_config
            peers = [{"address": address, "role": "site", "border": "ab"[index % 2]}
                     for index, address in enumerate(addresses[other])]
            borders = {"pairs": len(addresses[name]) // 2, "addresses": addresses[name], "peers": peers}
            self.sites[name].apply({
                "site": {"name": name, "number": number, "asn": ASN, "core": core, "borders": borders},
                "customers": [each.config for each in self.customers if self.site_of[each.name] == name]})

    def configure_reflector(self) -> None:
        """There is none."""


def test_another_site_keeps_a_customer_that_changes_its_pair(world: World) -> None:
    with closing(JoinedPairs(world)) as net:
        config, head = net.add("ams", "bank", A, border_pair=1)
        _, branch = net.add("fra", "bank-branch", B, tenant="bank")
        net.start(wait=False)
        eventually(lambda: A in branch.prefixes() and B in head.prefixes())
        wait_for_sessions(net.sites["ams"])
        before = seen_by(net.links)

        config["border_pair"] = 2
        net.apply()
        net.expect(lambda: clients(net.sites["ams"]) == [0, 0, 1, 1])
        assert seen_by(net.links) == before
        head.announce(Route(C))
        eventually(lambda: C in branch.prefixes())
