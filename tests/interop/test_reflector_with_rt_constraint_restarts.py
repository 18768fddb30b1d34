"""The borders' reflector, a GoBGP, restarts gracefully and is back in a second."""

import time
from contextlib import closing

import pytest
from backbone import REFLECTOR
from border_network import Network, vpn
from scripted_router import RTC, VPNV4, VPNV6, membership
from routers import Gobgp
from world import eventually

pytestmark = pytest.mark.long

PE, PREFIXES = "100.64.0.9", [f"10.1.{number}.0/24" for number in range(200)]


def routes_lost_at_the_other_pe(world, rt_constraint):
    with closing(Network(world, reflector=Gobgp)) as net:
        net.borders["ams"]["peers"] = [{"address": REFLECTOR}]
        net.add("acme", *PREFIXES, vpn=vpn(1, external=True))
        pe = net.add_pe(PE, [VPNV4, VPNV6] + [RTC] * rt_constraint, dial=REFLECTOR)
        net.apply()
        config, neighbour, family = net.site.perch(
            "reflector-config gobgp"), "[[neighbors]]\n", "[[peer-groups.afi-safis]]\n"
        config = config.replace(
            neighbour, f'{neighbour}config = {{neighbor-address = "{PE}", peer-group = "perch"}}\n{neighbour}', 1)
        if rt_constraint:
            pe.offer("membership", membership(1, PE))
            added = 'config = {afi-safi-name = "rtc"}\nmp-graceful-restart.config = {enabled = true}\n'
            config = config.replace(family, family + added + family, 1)
        net.reflector.reflect(config)
        eventually(lambda: pe.prefixes() == set(PREFIXES))
        net.wait_until_healthy()
        time.sleep(7)

        lost_at = time.monotonic()
        net.reflector.kill()
        time.sleep(1)
        net.reflector.start(restarted=True)
        eventually(lambda: VPNV4 in [family for _, _, family in pe.events("end-of-rib", since=lost_at)], within_s=90)
        eventually(lambda: pe.prefixes() == set(PREFIXES))
        print(f"{len(pe.losses(lost_at))} of {len(PREFIXES)} routes were lost")
        return len(pe.losses(lost_at))


def test_the_other_pe_loses_no_route_with_rt_constraint(world):
    assert routes_lost_at_the_other_pe(world, rt_constraint=True) == 0


def test_control_nor_without(world):
    assert routes_lost_at_the_other_pe(world, rt_constraint=False) == 0
