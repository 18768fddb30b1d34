"""A border loses both its hosts just as a customer leaves its pair."""

import time
from contextlib import closing

import pytest
from recoveries import own_hosts, restart, rows
from test_pairs_of_borders import C
from test_pairs_under_faults import Pairs
from world import World, eventually

pytestmark = pytest.mark.long


@pytest.mark.known_bug("QR3", "the withdrawn route stays in the backbone", sometimes=True)
@pytest.mark.parametrize("after_s", [5.9, 9], ids=["as_it_leaves", "control_after_it_has_left"])
def test_a_route_that_is_withdrawn_after_the_restart_leaves_the_backbone(world: World, after_s: float) -> None:
    with closing(Pairs(world)) as net:
        net.set_pairs(2)
        hosts = own_hosts(net.site, "border:b")
        net.move_bank(2, wait=False)
        time.sleep(after_s)  # it leaves after about 6.5 s, and must not have called the new border by then
        lost_at = time.monotonic()
        restart(net.site, hosts)
        time.sleep(10)
        net.bank.router.retract(C)
        time.sleep(15)
        print("seen: border:b is", rows(net.site)["border:b"]["state"], "and the PE has", sorted(net.pe.prefixes()))
        is_late = C in net.pe.prefixes()
        eventually(lambda: C not in net.pe.prefixes(), within_s=100)
        print(f"seen: the route was gone by {time.monotonic() - lost_at - 10:.0f} s after its withdrawal")
        assert not is_late, "the withdrawn route stays in the backbone"
