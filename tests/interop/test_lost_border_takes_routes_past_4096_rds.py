"""A hub imports the routes of over 4,096 branches at other PEs, each with its own RD. Their reflector has a session
with border A alone. A loses both its hosts, and its replacement restarts the sessions. No live route may go."""

import time
from contextlib import closing

import pytest
from border_network import Network, vpn
from recoveries import own_hosts
from scripted_router import vpn_update
from world import eventually

pytestmark = pytest.mark.long

PE = "100.64.0.50"


@pytest.mark.known_bug("QM3", r"\d+ live routes were withdrawn")
@pytest.mark.parametrize("branches, rds", [(4500, 4500), (4500, 4000)], ids=["4500_rds", "control_4000_rds"])
def test_a_hub_keeps_its_branches_routes_while_a_border_restarts(world, branches, rds):
    with closing(Network(world, hosts=6)) as net:
        hub = net.add("hub", "10.9.0.0/24", vpn=vpn(1, external=True))
        reflector = net.add_pe(PE, hold_s=90)
        net.borders["ams"]["peers"] = [{"address": PE, "border": "a", "vpns": "all"}]
        prefixes = [f"20.{number >> 8}.{number & 255}.0/24" for number in range(branches)]
        for number, prefix in enumerate(prefixes):
            reflector.offer(prefix, vpn_update([prefix], 1 + number % rds, [1], PE))
        net.apply()
        eventually(lambda: hub.router.prefixes() >= set(prefixes))
        hosts = own_hosts(net.site, "border:a")
        time.sleep(5)

        lost_at = time.monotonic()
        net.site.kill(*hosts)
        eventually(lambda: bool(reflector.events("up", since=lost_at)))
        eventually(lambda: bool(reflector.events("end-of-rib", since=lost_at)))
        time.sleep(10)
        gone, back = hub.router.losses(since=lost_at), hub.router.events("announce", since=lost_at)
        print(f"seen: the hub's router lost {len(gone)} routes",
              *(f"from {gone[0][0] - lost_at:.1f} s to {back[-1][0] - lost_at:.1f} s" for _ in back[:1] if gone))
        assert not gone, f"{len(gone)} live routes were withdrawn from the hub's router"
