"""A partner leaks routes that a shared service accepts, while border B has no reflector. The bank must not pay."""

import time
from contextlib import closing

import pytest
import speaker as bgp
from scripted_router import vpn_update
from scripted_site import Network, vpn
from world import eventually

pytestmark = pytest.mark.long

BANK, FLORIST, BANKS_PREFIX, LOCAL_PREFIX = "100.64.0.1", "100.64.0.2", "172.16.0.0/24", "172.18.0.0/24"


@pytest.mark.parametrize("is_down", [True, False], ids=["one_reflector_is_down", "control"])
def test_the_bank_keeps_its_route(world, is_down):
    with closing(Network(world)) as net:
        shared = vpn(1, shared_targets=[{"target": "64500:1", "with": ["*"]}])
        router = net.add("service", limits={"routes": 800}, vpn=shared).router
        net.add("baker", LOCAL_PREFIX, vpn=shared)
        net.reflect("bank", vpn_update([BANKS_PREFIX], 8, [1], BANK))
        net.start()
        eventually(lambda: {BANKS_PREFIX, LOCAL_PREFIX} <= set(router.prefixes()))
        if is_down:
            net.sessions[1].is_away = True
            net.sessions[1].send(bgp.message(bgp.NOTIFICATION, b"\6\x09\6\2"))
        time.sleep(2)
        assert BANKS_PREFIX in router.prefixes()
        for block in range(10):
            net.reflect(f"leak{block}", vpn_update([f"10.{100 + block}.{n}.0/24" for n in range(100)], 9, [1], FLORIST))
        time.sleep(12)
        assert BANKS_PREFIX in router.prefixes(), net.site.perch("show peers service")
