"""A station that announces a new MAC gets its packets there, also while a replacement is recovering."""

import signal
import socket
import time
from contextlib import closing

import pytest
from recording_switch import BROADCAST, Switch, comes_to_pass, settled_seats, spread_backbone, two_offices
from routers import Bird
from world import eventually

pytestmark = pytest.mark.alone

SERVER = socket.inet_aton("10.2.0.2")


def play(world, killed):
    network = spread_backbone(world, Bird, hosts=4)
    site = network.site
    with closing(Switch(world, site.io_addresses)) as switch:
        absent = two_offices(network, switch).add_router(65001)
        flow = switch.flow(3000, "10.1.1.2", "10.2.0.2")
        network.start()
        seats = settled_seats(site)
        eventually(flow.flows)

        absent.router.signal(signal.SIGSTOP)  # another office is down, so a recovery takes 75 s
        site.kill(*(seats[seat] for seat in killed))
        eventually(lambda: (row := site.customer("acme"))["owner"] != seats["owner"] and row["protected"])
        time.sleep(3)
        assert flow.flows()

        switch.macs[SERVER] = b"\x02\x88\0\0\0\1"  # its spare takes the address over
        moved = time.monotonic()
        for _ in range(5):
            switch.arp(3001, BROADCAST, 1, SERVER, bytes(6), SERVER)
            time.sleep(0.2)
        comes_to_pass(flow.flows, within_s=100)
        dark_s = len(flow.lost(moved, time.monotonic() - 0.1)) * switch.interval_s
        assert dark_s < 2, f"packets went to the old MAC for {dark_s:.0f} s"


def test_a_gratuitous_arp_is_heeded_during_a_recovery(world):
    play(world, killed=["owner", "shadow"])


def test_control_the_shadow_survives(world):
    play(world, killed=["owner"])
