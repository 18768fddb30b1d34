"""A route from before a fault forwards for at most 120 s, also if its hosts are heard again for a moment in between."""

import signal
import time
from contextlib import closing

import pytest
from recording_switch import Switch, settled_seats, spread_backbone, two_offices
from routers import Bird, Route
from world import eventually

pytestmark = pytest.mark.long


def play(world, hosts_return):
    network = spread_backbone(world, Bird, hosts=2)
    site = network.site
    with closing(Switch(world, site.io_addresses, interval_s=0.02)) as switch:
        office = two_offices(network, switch).add_router(65001, routes=[Route("20.0.0.0/24")])
        switch.also_receive_at(office.router.machine, "20.0.0.2")
        flow = switch.flow(3000, "10.1.1.2", "20.0.0.2")
        network.start()
        settled_seats(site)
        eventually(flow.flows)

        def at(second, link):
            time.sleep(max(0, fault + second - time.monotonic()))
            world.run("; ".join(f"ip link set {host} {link}" for host in site.names("host")))

        fault = time.monotonic()
        at(0, "nomaster")  # both hosts are cut off
        office.router.signal(signal.SIGSTOP)  # nobody announces 20.0.0.0/24 again
        if hosts_return:
            at(58, "master underlay")
            eventually(lambda: site.customer("acme")["state"] == "recovering", within_s=6)
        at(65, "nomaster")
        while time.monotonic() < fault + 176 and flow.delivered(time.monotonic() - 2, time.monotonic()):
            time.sleep(1)

        last_s = flow.sent[max(flow.arrivals)] - fault
        print(f"note: the last packet by that route was sent {last_s:.0f} s after the fault")
        assert last_s <= 120, f"the route still forwarded {last_s:.0f} s after the fault"


def test_hosts_that_return_for_a_moment_do_not_prolong_the_last_routes(world):
    play(world, hosts_return=True)


def test_control_they_stay_away(world):
    play(world, hosts_return=False)
