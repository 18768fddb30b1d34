"""A customer with many routes loses both hosts, and its router for good. The borders' reflector is behind a slow
link."""

import re
import time
from contextlib import closing

import pytest
from border_network import Network, vpn
from scripted_router import plain_update
from routers import Bird
from world import eventually

pytestmark = pytest.mark.long

ROUTES, FAR = 150_000, "100.64.0.9"


def dead_routes_after_120_s(world, through_borders):
    with closing(Network(world, hosts=6)) as net:
        bird = Bird(net.core_machine("far", FAR))
        if through_borders:
            net.borders["ams"]["peers"] = [{"address": FAR}]
        else:
            net.site_config = {"reflectors": [FAR]}
        office = net.add("acme", vpn=vpn(1, external=True))
        for first in range(0, ROUTES, 500):
            prefixes = [f"{20 + (n >> 16)}.{n >> 8 & 255}.{n & 255}.0/24" for n in range(first, first + 500)]
            office.router.offer(first, plain_update(prefixes, [office.neighbour["asn"]], office.theirs))
        net.apply()
        bird.reflect(net.site.perch("reflector-config bird"))

        def held():
            return int(re.search(r"for (\d+) networks", bird.ask("show route table perch4 count"))[1])

        def hosts_of(name):
            return {net.site.customer(name)[seat] for seat in ("owner", "shadow")}

        eventually(lambda: held() == ROUTES)
        net.wait_until_healthy()
        while hosts_of("acme") in [hosts_of("border:a"), hosts_of("border:b")]:
            net.site.move("acme")
            net.wait_until_healthy()
        bird.machine.shape("tbf rate 256kbit burst 20kb latency 1s")

        office.router.is_away = True
        office.router.hang_up()
        net.site.kill(*hosts_of("acme"))
        lost_at = time.monotonic()
        while (count := held()) and time.monotonic() < lost_at + 121:
            time.sleep(1)
        print(f"{count} routes after {time.monotonic() - lost_at:.0f} s")
        return count


def test_the_reflector_has_no_dead_route_after_120_s(world):
    assert dead_routes_after_120_s(world, through_borders=True) == 0


def test_control_nor_has_it_with_direct_peering_over_the_same_link(world):
    assert dead_routes_after_120_s(world, through_borders=False) == 0
