"""A customer changes its pair of borders, and then loses its hosts, or a border is short of memory."""

import json
import re
import time
from collections.abc import Iterator
from contextlib import closing

import pytest
from backbone import REFLECTOR
from border_network import Network, vpn
from recoveries import own_hosts
from scripted_router import plain_update, vpn_update
from test_pairs_of_borders import A, B, C, FAR, clients
from world import World, eventually

pytestmark = pytest.mark.large_tables

PE = "100.64.0.9"


class Pairs(Network):
    """A bank, a shop and another vendor's PE in one VPN, with one pair at first."""

    def __init__(self, world: World) -> None:
        super().__init__(world, hosts=6)
        self.bank = self.add("bank", A, C, tenant="chain", vpn=vpn(1, external=True))
        self.shop = self.add("shop", B, tenant="chain", vpn=vpn(1, external=True))
        self.borders["ams"]["peers"] = [{"address": REFLECTOR}]
        self.pe = self.add_pe(PE, dial=REFLECTOR)
        self.pe.offer(FAR, vpn_update([FAR], 9, [1], PE))
        self.set_pairs(1)
        eventually(lambda: all(len(each.prefixes()) >= 2 for each in self.routers) and self.pe.prefixes() == {A, B, C})

    def set_pairs(self, pairs: int) -> None:
        self.borders["ams"]["pairs"] = pairs
        self.apply()
        self.start_bird(PE)
        self.wait_until_healthy()

    def move_bank(self, pair: int, wait: bool = True) -> None:
        self.bank.config["border_pair"] = pair
        self.apply()
        if wait:
            eventually(lambda: clients(self.site) == ([1, 1, 1, 1] if pair == 2 else [2, 2, 0, 0]))


@pytest.fixture
def net(world: World) -> Iterator[Pairs]:
    with closing(Pairs(world)) as net:
        yield net


@pytest.mark.parametrize("has_left", [False, True], ids=["in_the_move", "control"])
def test_a_customer_that_has_lost_both_hosts_can_withdraw_a_route(net: Pairs, has_left: bool) -> None:
    net.set_pairs(2)
    hosts = own_hosts(net.site, "bank")
    net.move_bank(2, wait=has_left)
    lost_at = time.monotonic()
    net.site.kill(*hosts)
    eventually(lambda: bool(net.bank.router.events("end-of-rib", since=lost_at)))
    net.bank.router.retract(C)
    time.sleep(15)
    assert (net.shop.router.prefixes(), net.pe.prefixes()) == ({A, FAR}, {A, B}), "the former pair keeps the route"


@pytest.mark.parametrize("addresses", [["100.64.0.11", "100.64.0.12"], []], ids=["of_the_first_pair", "control"])
def test_a_reflector_that_is_told_ahead_gets_the_addresses_that_the_borders_will_have(
        world: World, addresses: list[str]) -> None:
    with closing(Network(world)) as net:
        net.borders["ams"] = {"pairs": 2, "peers": [{"address": REFLECTOR}]}
        net.borders["ams"] |= {"addresses": addresses} if addresses else {}
        ahead = net.site.perch("reflector-config bird -f -", stdin=json.dumps(net.document("ams")))
        net.apply()
        given = {each["address"] for each in net.site.json("get borders")["borders"]}
        assert set(re.findall(r"neighbor (\S+)", ahead)) == given, "it is told other addresses"


@pytest.mark.parametrize("memory_mb", [16, 1024], ids=["short_of_memory", "control"])
def test_a_customer_does_not_leave_for_a_pair_that_has_no_room_for_its_routes(world: World, memory_mb: int) -> None:
    """Each tenant has a head office with many routes and a branch, and fits a pair of its own."""
    routes = 28_000
    with closing(Network(world, hosts=4)) as net:
        net.borders["ams"] |= {"pairs": 2, "memory_mb": memory_mb}
        branches = []
        for pair, tenant in enumerate(["bank", "shop"], 1):
            config = {"tenant": tenant, "vpn": vpn(pair), "border_pair": pair}
            head = net.add(tenant, **config)
            head.router.offer("table", b"".join(
                plain_update([f"20.{n >> 8}.{n & 255}.0/24"], [head.neighbour["asn"], *range(100_000 + n, 100_060 + n)],
                             head.theirs) for n in range(routes)))
            branches.append(net.add(f"{tenant}-branch", **config).router)
        net.apply()
        eventually(lambda: all(len(each.routes) == routes for each in branches))
        net.wait_until_healthy()
        net.site.perch("spread --pairs 1 --timeout 20", check=False)
        time.sleep(5)
        assert [len(each.losses()) for each in branches] == [0, 0], "live routes were withdrawn"


@pytest.mark.long
def test_a_customer_stays_until_its_former_pair_has_room_for_the_copy_that_its_branch_needs(world: World) -> None:
    routes = 28_000
    with closing(Network(world, hosts=4)) as net:
        net.borders["ams"] |= {"pairs": 2, "memory_mb": 16}
        config = {"tenant": "bank", "vpn": vpn(1), "border_pair": 1}
        head = net.add("bank", **config)
        head.router.offer("table", b"".join(
            plain_update([f"20.{n >> 8}.{n & 255}.0/24"], [head.neighbour["asn"], *range(100_000 + n, 100_060 + n)],
                         head.theirs) for n in range(routes)))
        branch = net.add("branch", **config).router
        net.apply()
        eventually(lambda: len(branch.routes) == routes)
        net.wait_until_healthy()

        head.config["border_pair"] = 2
        net.apply()
        eventually(lambda: "border_lacks_routes" in net.site.perch("status --json", check=False))
        time.sleep(10)
        assert clients(net.site) == [2, 2, 1, 1]
        net.borders["ams"]["memory_mb"] = 64
        net.apply()
        eventually(lambda: clients(net.site) == [1, 1, 1, 1], within_s=120)
        assert not branch.losses()
