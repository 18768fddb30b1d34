"""A customer loses both hosts. The router of an office whose circuit has an MTU of 1,400 is back after 15 s."""

import time
from contextlib import closing

import pytest
from border_network import Network
from recoveries import Stream, add_router, own_hosts, restart
from world import eventually

pytestmark = pytest.mark.long

CLIENT, SERVER, SIZE = "10.2.0.1", "10.1.0.1", 1450


def play(world, hosts_lost):
    with closing(Network(world, hosts=4)) as net:
        site, lan = net.site, net.add("acme", "10.2.0.0/16")
        office = add_router(net, lan, "10.1.0.0/16")
        lan.config["circuits"][1]["mtu"] = 1400
        net.apply()
        net.wait_until_healthy()
        hosts = own_hosts(site, "acme") if hosts_lost == 2 else [site.customer("acme")["owner"]]
        small = Stream(lan.router.machine, CLIENT, office.router.machine, SERVER)
        large = Stream(lan.router.machine, CLIENT, office.router.machine, SERVER, size=SIZE, may_fragment=True)
        with small, large:
            office.router.is_away = True  # it forwards, and is slow to call again
            restart(site, hosts)
            eventually(lambda: site.customer("acme")["protected"])
            time.sleep(2)
            running_from = time.monotonic() - large.began
            answer = lan.router.machine.run(f"ping -c 1 -W 2 -M do -s {SIZE} -I {CLIENT} 10.1.0.2", check=False)
            print("seen:", answer, site.perch(f"trace acme {CLIENT} {SERVER} 2>&1", check=False))
            time.sleep(12)
            office.router.is_away = False
            net.wait_until_healthy()
        assert len(small.lost) <= 25
        assert (sum(at > running_from for at in large.lost), "mtu = 1400" in answer) == (0, True)


def test_large_packets_are_fragmented_or_told_the_mtu_during_a_recovery(world):
    play(world, hosts_lost=2)


def test_control_they_are_if_the_shadow_survives(world):
    play(world, hosts_lost=1)
