"""BGP routes name third parties as next hops. Those are off, and the routes have given way to a backup. Then both hosts
crash."""

import time
from contextlib import ExitStack, closing

import pytest
from border_network import Network
from recoveries import Stream, add_router, restart, wait_until_protected
from scripted_router import plain_update
from world import eventually

pytestmark = pytest.mark.long

NUMBERS = range(20, 24)
FOUND_DEAD_WITHIN_S = 70  # a second address of a peer's router is asked for once a minute, and then has 6 s to answer


def most_lost(world, are_off):
    with closing(Network(world)) as net, ExitStack() as running:
        site, west = net.site, net.add("acme", "10.2.0.0/16")
        main, backup = add_router(net, west), add_router(net, west, asn=65101)
        streams = []
        for number in NUMBERS:
            lan, hop = f"10.{number}.0.0/16", f"10.0.2.{number}"
            main.router.machine.run(f"ip address add {hop}/32 dev lo")
            main.router.offer(lan, plain_update([lan], [65100], {"ipv4": hop}))
            backup.router.offer(lan, plain_update([lan], [65101] * 3, backup.theirs))
            streams.append(Stream(west.router.machine, "10.2.0.1", main.router.machine, f"10.{number}.0.1"))
        net.apply()
        for stream in streams:
            eventually(stream.works)
            stream.also_receive_at(backup.router.machine)
        for number in NUMBERS if are_off else []:
            main.router.machine.run(f"ip address delete 10.0.2.{number}/32 dev lo;"
                                    f"ip address delete 10.{number}.0.1/32 dev lo")
        for stream in streams:
            eventually(stream.works, within_s=FOUND_DEAD_WITHIN_S)
        wait_until_protected(site)
        for stream in streams:
            running.enter_context(stream)
        restart(site, site.names("host"))
        time.sleep(28)
    return max(len(stream.lost) for stream in streams)


def test_the_backup_goes_on_forwarding(world):
    assert most_lost(world, are_off=True) <= 25


def test_control_the_next_hops_are_alive(world):
    assert most_lost(world, are_off=False) <= 25
