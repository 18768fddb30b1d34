"""A border whose routes change fast loses its shadow. Its host is 60% full at rest, and copies are slow."""

import threading
import time
from contextlib import closing, suppress

import pytest
from borders import BehindBorders
from large_tables import TableReflector, vpn_announcement, wait_until_protected
from world import eventually

pytestmark = pytest.mark.long

VRFS = 120_000
UPDATES_PER_S = 20_000


def announcement(number):
    vrf = number % VRFS
    return vpn_announcement(1000 + vrf, 1000 + vrf, range(4 * vrf, 4 * vrf + 4), label=100 + number // VRFS)


def churn(reflector, stop):
    sent = VRFS
    while not stop.wait(0.02):
        data = b"".join(map(announcement, range(sent, sent := sent + UPDATES_PER_S // 50)))
        for border in list(reflector.streams):
            with suppress(OSError):
                reflector.send(border, data)


@pytest.mark.parametrize("memory_mb", [400, 900])
def test_it_gets_another(world, memory_mb):
    with closing(BehindBorders(world, reflector=TableReflector, hosts=5, addresses=["100.64.0.1"],
                               node_settings=f"copy_mb_per_s: 1\nmemory_mb: {memory_mb}")) as net:
        site, reflector = net.site, net.reflectors[0]
        net.add_customer("shop", vpn={})
        reflector.table = b"".join(map(announcement, range(VRFS)))
        reflector.listen()
        net.apply()
        eventually(lambda: all(each["routes"] == 4 * VRFS for each in site.json("get customers")["borders"]))
        wait_until_protected(site)

        stop = threading.Event()
        threading.Thread(target=churn, args=[reflector, stop], daemon=True).start()
        site.kill(site.customer("border:a")["shadow"])
        ends_at = time.monotonic() + 130
        time.sleep(5)
        while not (is_protected := site.customer("border:a")["protected"]) and time.monotonic() < ends_at:
            time.sleep(1)
        stop.set()
        assert is_protected, "no new shadow"
