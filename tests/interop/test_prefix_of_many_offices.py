"""A VPN has 5,000 offices on other PEs, with three routes each. Two of the three prefixes are the same in all."""

import threading
from contextlib import closing

import pytest
from scripted_router import vpn_update
from scripted_site import Network, seconds_until

pytestmark = pytest.mark.long

OFFICES = 5000


def seconds_to_learn_all_offices(world, other_prefixes):
    with closing(Network(world)) as net:
        acme = net.add("acme")
        net.start()
        own = {f"20.{n >> 8}.{n & 255}.0/24": n for n in range(OFFICES)}
        table = b"".join(
            vpn_update([prefix, *other_prefixes(prefix)], 1000 + n, [1], f"100.64.1.{1 + n % 200}", [100 + n])
            for prefix, n in own.items())
        for session in net.sessions:
            threading.Thread(target=session.offer, args=("table", table), daemon=True).start()
        took = seconds_until(lambda: acme.router.prefixes() >= own.keys(), 100)
        print(f"{len(acme.router.prefixes() & own.keys())} offices after {took:.1f} s")
        return took


def test_shared_prefixes_are_learned_as_fast_as_others(world):
    assert seconds_to_learn_all_offices(world, lambda own: ["0.0.0.0/0", "192.168.1.0/24"]) < 10


def test_control_prefixes_of_their_own(world):
    assert seconds_to_learn_all_offices(world, lambda own: ["21" + own[2:], "22" + own[2:]]) < 10
