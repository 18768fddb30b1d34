"""Border B's reflector, a BIRD with the printed config, restarts gracefully within its restart time of 120 s."""

import time
from contextlib import closing

import pytest
from backbone import REFLECTOR
from border_network import BORDERS, Network, vpn
from scripted_router import VPNV4
from world import eventually

pytestmark = pytest.mark.long

ROUTES, PE = 50_000, "100.64.0.9"


def routes_lost_at_the_other_pe(world, away_s):
    with closing(Network(world)) as net:
        net.borders["ams"]["peers"] = [{"address": REFLECTOR, "border": "b"}]
        office = net.add("acme", vpn=vpn(1, external=True))
        for number in range(ROUTES):
            office.announce(f"20.{number >> 8}.{number & 255}.0/24", [100_000 + number])
        pe = net.add_pe(PE, dial=REFLECTOR)
        net.apply()
        net.start_bird(PE)
        eventually(lambda: len(pe.routes) == ROUTES)
        net.wait_until_healthy()

        net.reflector.kill()
        time.sleep(away_s)
        # The other PE is back before the border, whose retries are up to 5 s apart.
        net.core.run(f"""nft 'table ip late {{ chain c {{ type filter hook input priority 0;
            ip saddr {{ {", ".join(BORDERS["ams"])} }} tcp dport 179 reject with tcp reset; }}; }}'""")
        back_at = time.monotonic()
        net.reflector.start(restarted=True)
        eventually(lambda: pe.established)
        net.core.run("nft delete table ip late")
        eventually(lambda: VPNV4 in [family for _, _, family in pe.events("end-of-rib", since=back_at)])
        eventually(lambda: len(pe.routes) == ROUTES and not pe.stale)
        print(f"{len(pe.losses())} of {ROUTES} routes were lost")
        return len(pe.losses())


def test_the_other_pe_loses_no_route_if_the_reflector_is_back_after_85_s(world):
    assert routes_lost_at_the_other_pe(world, 85) == 0


def test_control_nor_if_it_is_back_after_60_s(world):
    assert routes_lost_at_the_other_pe(world, 60) == 0
