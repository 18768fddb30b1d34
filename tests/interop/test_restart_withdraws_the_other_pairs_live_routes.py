"""All hosts restart. A customer on another pair of borders waits for its router, which still forwards."""

import time
from contextlib import closing

import pytest
from recoveries import Stream, losses, restart
from test_pairs_under_faults import Pairs
from world import World, eventually

pytestmark = pytest.mark.long

TURNS = 3  # it takes a border that reaches the reflector before its sibling, which most do


@pytest.mark.known_bug("QR1", "live routes are withdrawn", sometimes=True)
@pytest.mark.parametrize("pair, is_external", [(2, True), (1, True), (2, False)],
                         ids=["two_pairs", "control_same_pair", "control_not_external"])
def test_a_branch_keeps_the_live_routes_of_a_restarting_office(world: World, pair: int, is_external: bool) -> None:
    with closing(Pairs(world)) as net:
        net.set_pairs(2)
        net.bank.config["vpn"]["external"] = is_external
        net.move_bank(pair)
        shop, bank = net.shop.router.machine, net.bank.router.machine
        for machine, link in (shop, net.shop), (bank, net.bank):
            machine.run(f"ip route replace 10.0.0.0/12 via {link.ours['ipv4']}")
        lost = []
        for _ in range(TURNS):
            net.wait_until_healthy()
            with Stream(shop, "10.2.0.1", bank, "10.1.0.1") as stream:
                lost_at = time.monotonic()
                net.bank.router.is_away = True
                restart(net.site, net.site.names("host"))
                time.sleep(9)
                net.bank.router.is_away = False
                eventually(lambda: bool(net.shop.router.events("end-of-rib", since=lost_at)))
            lost.append((losses(net.shop.router, lost_at), len(stream.lost)))
        assert lost == [(0, 0)] * TURNS, "live routes are withdrawn"
