"""A customer's change of pair is taken back, by hand or by a backup; or the reflector is busy while it happens."""

import signal
import time
from collections.abc import Iterator
from contextlib import closing
from typing import Any

import pytest
from backbone import REFLECTOR
from border_network import Network, vpn
from scripted_router import plain_update
from test_pairs_of_borders import clients
from test_pairs_under_faults import PE, Pairs
from test_retired_targets import recover
from world import World, eventually

pytestmark = pytest.mark.long


@pytest.fixture
def net(world: World) -> Iterator[Pairs]:
    with closing(Pairs(world)) as net:
        yield net


def offer_table(link: Any, routes: int, hops: int) -> None:
    """Each route has a path of its own. With 60 hops, 4,000 take a MB of a border."""
    link.router.offer("table", b"".join(
        plain_update([f"20.{n >> 8}.{n & 255}.0/24"], [link.neighbour["asn"], *range(100_000 + n, 100_000 + n + hops)],
                     link.theirs) for n in range(routes)))


@pytest.mark.parametrize("pairs_in_backup", [1, 2], ids=["older_than_the_pair", "control"])
def test_a_recovery_that_takes_a_move_back_withdraws_no_route(net: Pairs, pairs_in_backup: int) -> None:
    net.set_pairs(pairs_in_backup)
    net.site.perch("backup earlier")
    net.set_pairs(2)
    net.move_bank(2)
    began = time.monotonic()
    assert "customer bank created" in recover(net, "earlier")
    net.expect(lambda: clients(net.site) == [2, 2, 0, 0][:2 * pairs_in_backup])
    assert not any(each.losses(began) for each in net.routers), "live routes were withdrawn"


@pytest.mark.parametrize("pairs_in_backup, pairs_now", [(1, 2), (2, 1)], ids=["a_pair_was_added", "a_pair_was_removed"])
def test_the_refusal_of_a_restore_across_pairs_names_the_way(net: Pairs, pairs_in_backup: int, pairs_now: int) -> None:
    net.set_pairs(pairs_in_backup)
    if pairs_in_backup == 2:
        net.move_bank(2)
    net.site.perch("backup earlier")
    net.set_pairs(2)
    net.move_bank(pairs_now)
    net.set_pairs(pairs_now)

    refusal = net.site.perch("restore --replace earlier 2>&1", check=False)
    if pairs_now == 2:
        assert "first run `perch spread --pairs 1`" in refusal
        net.site.perch("spread --pairs 1")
    else:
        assert "raise site.borders.pairs to 2" in refusal
        net.set_pairs(2)
    net.site.perch("restore --replace earlier")
    net.expect(lambda: clients(net.site) == ([2, 2] if pairs_in_backup == 1 else [1, 1, 1, 1]))
    assert not any(each.losses() for each in net.routers)


@pytest.mark.known_bug("TP7", "it stays on both pairs")
@pytest.mark.parametrize("memory_mb", [16, 1024], ids=["short_of_memory", "control"])
def test_a_move_that_waits_can_be_taken_back(world: World, memory_mb: int) -> None:
    """The VPN fills 46% of the smaller borders."""
    routes = 30_000
    with closing(Network(world, hosts=4)) as net:
        net.borders["ams"] |= {"pairs": 2, "memory_mb": memory_mb}
        head, branch = (net.add(name, tenant="bank", vpn=vpn(1), border_pair=1) for name in ("bank", "branch"))
        offer_table(head, routes, hops=60)
        net.apply()
        eventually(lambda: all(each["routes"] == routes for each in net.site.json("get borders")["borders"]
                               if each["pair"] == 1))
        net.wait_until_healthy()
        for head.config["border_pair"] in 2, 1:
            net.apply()
            time.sleep(12)
        assert not branch.router.losses()

        def has_left() -> None:
            assert clients(net.site) == [2, 2, 0, 0], "it stays on both pairs"

        eventually(has_left, within_s=75)  # a border asks for dropped routes once a minute


@pytest.mark.parametrize("pause_s", [8, 2], ids=["long_pause", "control"])
def test_a_reflector_that_is_busy_during_a_move_withdraws_no_route(world: World, pause_s: int) -> None:
    """Its kernel goes on acknowledging what the borders send, as all of it fits its buffer."""
    routes = 300
    with closing(Network(world, hosts=4)) as net:
        net.site_config["hold_s"] = 30
        net.borders["ams"] |= {"pairs": 2, "peers": [{"address": REFLECTOR}]}
        bank = net.add("bank", vpn=vpn(1, external=True), border_pair=1)
        offer_table(bank, routes, hops=1)
        pe = net.add_pe(PE, dial=REFLECTOR, hold_s=90)
        net.apply()
        net.start_bird(PE)
        net.wait_until_healthy()
        eventually(lambda: len(pe.routes) == routes)
        net.reflector.signal(signal.SIGSTOP)
        bank.config["border_pair"] = 2
        net.apply()
        time.sleep(pause_s)
        net.reflector.signal(signal.SIGCONT)
        net.expect(lambda: clients(net.site) == [0, 0, 1, 1])
        assert len(pe.losses()) == 0, "live routes were withdrawn"
