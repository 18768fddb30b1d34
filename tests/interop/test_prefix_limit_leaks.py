"""A router with `max_prefix: 10` leaks 900 prefixes. Another office of the VPN has `limits.routes: 500`."""

import time
from contextlib import closing

import pytest
from border_network import Network, vpn
from recoveries import Stream, add_router
from scripted_router import plain_update

pytestmark = pytest.mark.long

LEAK = [f"20.{n >> 8}.{n & 255}.0/24" for n in range(900)]


@pytest.mark.parametrize("per_update", [900, 1], ids=["packed", "control"])
def test_a_prefix_limit_protects_the_other_offices(world, per_update):
    with closing(Network(world)) as net:
        leaker = net.add("leaker", "10.1.0.0/16", tenant="bank", vpn=vpn(1), neighbour={"max_prefix": {"limit": 10}})
        beside = add_router(net, leaker)
        small = net.add("small", "10.2.0.0/16", tenant="bank", vpn=vpn(1), limits={"routes": 500})
        head = net.add("head", "10.3.0.0/16", tenant="bank", vpn=vpn(1))
        net.apply()
        net.wait_until_healthy()
        with Stream(small.router.machine, "10.2.0.1", head.router.machine, "10.3.0.1") as stream:
            since = time.monotonic()
            leaker.router.send(b"".join(plain_update(LEAK[at:at + per_update], [65001], leaker.theirs)
                                        for at in range(0, len(LEAK), per_update)))
            time.sleep(15)
        heard = [len({key for _, _, key in link.router.events("announce", since=since)}) for link in (beside, head)]
        print("seen: leaked prefixes heard by a router of the same sandbox and of another:", heard)
        print(net.site.perch("show peers leaker"), net.site.perch("show peers small"), small.router.prefixes())
        assert len(stream.lost) == 0
        assert max(heard) <= 11
