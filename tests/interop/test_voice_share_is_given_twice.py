"""A circuit has bought 500 kbit/s of voice, and sends far more. Half of its packets must be fragmented."""

import time
from contextlib import closing

import pytest
from backbone import Backbone
from scripted_switch import Switch, add_station, udp
from routers import Bird
from world import eventually

pytestmark = pytest.mark.long

EF, SHARE_KBPS, SECONDS = 46, 500, 8


def voice_kbps(world, forwarding, sizes):
    """What arrives as EF, with the burst of 500 ms allowed for."""
    with closing(Backbone(world, Bird)) as net:
        net.site_config["forwarding"] = forwarding
        acme, switch = net.add_customer("acme"), Switch(world, net.site, "switch")
        sender, receiver = add_station(switch, acme, 1,
                                       priority={"rate_kbps": SHARE_KBPS}), add_station(switch, acme, 2, mtu=1300)
        net.start()
        eventually(
            lambda: sender.send(sender.gateway, udp(sender.ipv4, receiver.ipv4, 9, 9, b"")) or bool(receiver.got))
        packets = [udp(sender.ipv4, receiver.ipv4, 9, 9, bytes(size - 28), tos=EF << 2, fragment=0) for size in sizes]
        start = time.monotonic()
        while time.monotonic() < start + SECONDS:
            for packet in packets:
                sender.send(sender.gateway, packet)
            time.sleep(0.004)
        time.sleep(0.5)
        return sum(14 + len(each.data) for each in receiver.got if each.tos >> 2 == EF) * 8 / 1000 / (SECONDS + 0.5)


def test_the_share_holds_for_fragmented_and_whole_packets_together(world):
    assert voice_kbps(world, "gate", (1000, 1400)) == pytest.approx(SHARE_KBPS, rel=0.15)


@pytest.mark.parametrize("forwarding, sizes", [("host", (1000, 1400)), ("gate", (1000, 1300))],
                         ids=["by-host", "all-whole"])
def test_control_the_share_holds(world, forwarding, sizes):
    assert voice_kbps(world, forwarding, sizes) == pytest.approx(SHARE_KBPS, rel=0.15)
