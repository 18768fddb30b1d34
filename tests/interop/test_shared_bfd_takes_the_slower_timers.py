"""Two static routes have one next hop. One has BFD at 3 x 100 ms, and the other has slower timers."""

import time
from contextlib import closing

import pytest
from static_bfd_site import PREFIX, StaticOffice
from scripted_site import seconds_until

pytestmark = pytest.mark.long


def time_to_withdraw_the_fast_route(world, slower):
    with closing(StaticOffice(world)) as net:
        net.route["bfd"] = {"interval_ms": 100, "multiplier": 3}
        net.head.config["static_routes"].append(net.route | {"prefix": "10.2.0.0/24", "bfd": slower})
        net.start()
        net.wait_for_bfd()
        time.sleep(5)
        assert PREFIX in net.branch.router.prefixes()
        with net.machine.cut_off():
            took = seconds_until(lambda: PREFIX not in net.branch.router.prefixes(), 30)
        print(f"withdrawn after {took:.2f} s")
        return took


def test_the_session_runs_at_the_faster_timers(world):
    assert time_to_withdraw_the_fast_route(world, {"interval_ms": 1500, "multiplier": 1}) < 1.5


def test_control_beside_a_multiplier_of_3(world):
    assert time_to_withdraw_the_fast_route(world, {"interval_ms": 1500, "multiplier": 3}) < 1.5
