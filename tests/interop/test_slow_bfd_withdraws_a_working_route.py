"""`bfd` is added to a working static route, whose router already runs BFD."""

import time
from contextlib import closing

import pytest
from static_bfd_site import PREFIX, StaticOffice
from world import eventually

pytestmark = pytest.mark.long


def withdrawals_after_adding_bfd(world, interval_ms):
    with closing(StaticOffice(world)) as net:
        net.start()
        net.route["bfd"] = {"interval_ms": interval_ms}
        began = time.monotonic()
        net.apply()
        net.wait_for_bfd()
        time.sleep(12)
        eventually(lambda: PREFIX in net.branch.router.prefixes())
        print([(round(at - began, 1), what)
               for at, what, _ in net.branch.router.events("withdraw", "announce", since=began)])
        return len(net.branch.router.losses(began))


def test_adding_bfd_of_10_s_withdraws_nothing(world):
    assert withdrawals_after_adding_bfd(world, 10_000) == 0


def test_control_bfd_of_300_ms(world):
    assert withdrawals_after_adding_bfd(world, 300) == 0
