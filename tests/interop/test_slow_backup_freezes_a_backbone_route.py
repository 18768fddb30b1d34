"""A LAN is reached over the backbone, and the customer's own router offers a last resort. After a crash that router is
slow to come back. The backbone has long sent its table when the LAN moves from one hub to another."""

import time
from contextlib import closing

import pytest
from border_network import Network
from recoveries import Stream, add_router, own_hosts, restart
from scripted_router import plain_update
from world import eventually

pytestmark = pytest.mark.long

LAN = "10.1.0.0/16"
BRANCH = {"import_targets": ["64500:1"], "export_targets": ["64500:2"]}
HUB = {"import_targets": ["64500:2"], "export_targets": ["64500:1"]}


def dark_s(world, offers_last_resort):
    with closing(Network(world, hosts=4)) as net:
        site, west = net.site, net.add("acme", "10.2.0.0/16", tenant="bank", vpn=BRANCH)
        first, second = (net.add(name, tenant="bank", vpn=HUB) for name in ("first", "second"))
        first.announce(LAN)
        slow = add_router(net, west)
        if offers_last_resort:
            slow.router.offer(LAN, plain_update([LAN], [65100] * 5, slow.theirs))
        net.apply()
        net.wait_until_healthy()
        stream = Stream(west.router.machine, "10.2.0.1", first.router.machine, "10.1.0.1")
        stream.also_receive_at(second.router.machine)
        eventually(stream.works)
        hosts = own_hosts(site, "acme")
        slow.router.is_away = True
        began = time.monotonic()
        restart(site, hosts)
        eventually(lambda: bool(west.router.events("up", since=began)))
        time.sleep(12)
        assert stream.works()
        second.announce(LAN)
        first.router.retract(LAN)
        first.router.machine.run("ip address delete 10.1.0.1/32 dev lo")
        began = time.monotonic()
        time.sleep(1)
        eventually(stream.works, 100)
        print(f"seen: last resort {offers_last_resort}: dark for {time.monotonic() - began:.1f} s")
        return time.monotonic() - began


def test_the_gate_follows_the_backbone(world):
    assert dark_s(world, offers_last_resort=True) < 5


def test_control_the_slow_router_had_no_path_to_the_lan(world):
    assert dark_s(world, offers_last_resort=False) < 5
