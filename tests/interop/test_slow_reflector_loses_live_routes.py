"""A large customer is lost for good. The borders' reflector is behind a slow link, and has a bystander's one route."""

import time
from contextlib import closing

import pytest
from backbone import REFLECTOR
from border_network import Network, vpn
from scripted_router import plain_update
from world import eventually

pytestmark = pytest.mark.long

ROUTES, LIVE, FAR = 120_000, "10.7.0.0/24", "100.64.0.9"


@pytest.mark.parametrize("kbit", [256, 100_000], ids=["slow", "control"])
def test_dead_routes_go_in_time_and_take_no_live_one_along(world, kbit):
    with closing(Network(world, hosts=6)) as net:
        site, reflector = net.site, net.add_pe(FAR, hold_s=90)
        net.borders["ams"]["peers"] = [{"address": FAR, "border": "a", "vpns": "all"},
                                       {"address": REFLECTOR, "border": "b"}]
        office = net.add("acme", vpn=vpn(1))
        net.add("bystander", LIVE, vpn=vpn(2))
        for first in range(0, ROUTES, 500):
            prefixes = [f"{20 + (n >> 16)}.{n >> 8 & 255}.{n & 255}.0/24" for n in range(first, first + 500)]
            office.router.offer(first, plain_update(prefixes, [office.neighbour["asn"]], office.theirs))
        net.apply()
        net.start_bird()
        eventually(lambda: len(reflector.routes) == ROUTES + 1)
        net.wait_until_healthy()

        def hosts_of(name):
            return {site.customer(name)[seat] for seat in ("owner", "shadow")}

        while hosts_of("acme") in map(hosts_of, ["border:a", "border:b", "bystander"]):
            site.move("acme")
            net.wait_until_healthy()
        reflector.machine.shape(f"tbf rate {kbit}kbit burst 20kb latency 1s")

        office.router.is_away = True
        office.router.hang_up()
        site.kill(*hosts_of("acme"))
        lost_at = time.monotonic()
        eventually(lambda: len(reflector.routes) == 1 and reflector.prefixes() == {LIVE}, 120)
        losses = [round(at - lost_at) for at, _, key in reflector.losses() if key[1] == LIVE]
        assert not losses, f"the reflector lost the bystander's route after {losses} s"
