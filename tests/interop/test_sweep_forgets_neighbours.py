"""After the loss of both hosts, the gate goes on forwarding to the stations that it knew, also as the recovery ends."""

import time
from contextlib import closing

import pytest
from recording_switch import Switch, settled_seats, spread_backbone, two_offices
from routers import Bird
from world import eventually

pytestmark = pytest.mark.long


def play(world, stations, killed):
    network = spread_backbone(world, Bird, hosts=4)
    site = network.site
    with closing(Switch(world, site.io_addresses, interval_s=0.001)) as switch:
        two_offices(network, switch)
        flow = switch.flow(3000, "10.1.1.2", *(f"10.2.{i // 200}.{i % 200 + 2}" for i in range(stations)))
        network.start()
        eventually(lambda: flow.flows(for_s=3))
        seats = settled_seats(site)

        fault = time.monotonic()
        site.kill(*(seats[seat] for seat in killed))
        time.sleep(25)
        end = time.monotonic()
        time.sleep(4)  # a packet may wait 3 s for its neighbour
        assert site.customer("acme")["state"] == "serving"

        lost = [flow.sent[number] - fault for number in flow.lost(fault, end)]
        assert len(lost) == 0, f"{len(lost)} packets were lost, from {lost[0]:.1f} to {lost[-1]:.1f} s after the fault"


def test_a_replacement_costs_a_large_lan_no_packet(world):
    play(world, stations=2000, killed=["owner", "shadow"])


def test_control_a_small_lan(world):
    play(world, stations=100, killed=["owner", "shadow"])


def test_control_the_shadow_survives(world):
    play(world, stations=2000, killed=["owner"])
