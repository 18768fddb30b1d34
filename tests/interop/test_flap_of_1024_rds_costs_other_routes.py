"""A hub has branches behind two reflectors, each of which has a session with one border. The routes of over 1,024 RDs
behind B are withdrawn once. That must not concern a branch behind A, which has an RD of its own."""

import time
from contextlib import closing, contextmanager

import pytest
import speaker as bgp
from border_network import Network, vpn
from recoveries import own_hosts
from scripted_router import VPNV4, tagged, vpn_update
from world import eventually

pytestmark = pytest.mark.long

BEHIND_A, BEHIND_B = "100.64.0.50", "100.64.0.51"
OLD, NEW = "30.1.0.0/24", "30.2.0.0/24"
CASES = pytest.mark.parametrize("rds", [1100, 1000], ids=["1100_rds", "control_1000_rds"])


@contextmanager
def after_withdrawals(world, rds):
    with closing(Network(world, hosts=6)) as net:
        hub = net.add("hub", "10.9.0.0/24", vpn=vpn(1, external=True))
        a, b = net.add_pe(BEHIND_A, hold_s=90), net.add_pe(BEHIND_B, hold_s=90)
        net.borders["ams"]["peers"] = [{"address": BEHIND_A, "border": "a", "vpns": "all"},
                                       {"address": BEHIND_B, "border": "b", "vpns": "all"}]
        a.offer(OLD, vpn_update([OLD], 9001, [1], BEHIND_A))
        prefixes = [f"20.{number >> 8}.{number & 255}.0/24" for number in range(1100)]
        for number, prefix in enumerate(prefixes):
            b.offer(prefix, vpn_update([prefix], 1 + number % rds, [1], BEHIND_B))
        net.apply()
        eventually(lambda: hub.router.prefixes() >= {OLD, *prefixes})
        hosts = own_hosts(net.site, "border:a")
        time.sleep(5)
        b.own.clear()
        for number, prefix in enumerate(prefixes):
            b.send(bgp.update(bgp.attribute(bgp.MP_UNREACH, VPNV4 + tagged(prefix, 1 + number % rds))))
        eventually(lambda: hub.router.prefixes().isdisjoint(prefixes))
        time.sleep(3)
        yield net, hub, a, hosts


@pytest.mark.known_bug("QM4", "a live route was withdrawn")
@CASES
def test_a_live_route_outlasts_its_borders_restart(world, rds):
    with after_withdrawals(world, rds) as (net, hub, a, hosts):
        lost_at = time.monotonic()
        net.site.kill(*hosts)
        eventually(lambda: bool(a.events("end-of-rib", since=lost_at)))
        time.sleep(15)
        seen = [(round(at - lost_at, 1), what, prefix)
                for at, what, prefix in hub.router.events("withdraw", "sweep", "announce", since=lost_at)]
        print("seen:", seen)
        assert not hub.router.losses(since=lost_at), f"a live route was withdrawn from the hub's router: {seen}"


@pytest.mark.known_bug("QM4", r"the new route took \d")
@CASES
def test_a_new_route_needs_only_one_border(world, rds):
    with after_withdrawals(world, rds) as (net, hub, a, hosts):
        began = time.monotonic()
        a.offer(NEW, vpn_update([NEW], 9002, [1], BEHIND_A))
        eventually(lambda: NEW in hub.router.prefixes())
        took_s = time.monotonic() - began
        print(f"seen: the new route took {took_s:.1f} s")
        assert took_s < 5, f"the new route took {took_s:.1f} s"
