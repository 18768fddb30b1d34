"""A hub on another PE exports 20,000 routes under one RD, each with the target of one spoke. The site imports none of
them."""

import threading
from contextlib import closing

import pytest
from scripted_router import vpn_update
from scripted_site import Network, seconds_until
from world import eventually

pytestmark = pytest.mark.long

ROUTES, PE = 20_000, "100.64.0.9"


def delay_of_another_vpns_route(world, target_of):
    with closing(Network(world)) as net:
        acme = net.add("acme")
        net.start()
        net.reflect("first", vpn_update(["10.8.0.0/24"], 9, [1], PE))
        eventually(lambda: "10.8.0.0/24" in acme.router.prefixes())

        hub = b"".join(vpn_update([f"20.{n >> 8}.{n & 255}.0/24"], 777, [target_of(n)], PE) for n in range(ROUTES))
        for session in net.sessions:
            threading.Thread(target=session.offer, args=("table", hub + vpn_update(["10.9.0.0/24"], 9, [1], PE)),
                             daemon=True).start()
        protected = []

        def has_arrived():
            protected.append(all(each["protected"] for each in net.site.json("get customers")["borders"]))
            return "10.9.0.0/24" in acme.router.prefixes()

        delay = seconds_until(has_arrived, 100)
        print(
            f"waited {delay:.1f} s for acme's route; "
            f"a border was unprotected at {protected.count(False)} of {len(protected)} looks"
        )
        return delay


def test_a_target_for_each_spoke_holds_up_no_other_vpn(world):
    assert delay_of_another_vpns_route(world, lambda n: 1000 + n) < 10


def test_control_one_target_for_all(world):
    assert delay_of_another_vpns_route(world, lambda n: 1000) < 10
