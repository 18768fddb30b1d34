"""A LAN is homed to two customers of one VPN. They have the same two hosts, which restart. The routers are back after
15 s."""

import re
import time
from contextlib import closing

import pytest
from border_network import Network, vpn
from recoveries import Stream, own_hosts, restart

pytestmark = pytest.mark.long

LAN = "10.1.0.0/16"


def packets_lost(world, *lose_their_hosts):
    with closing(Network(world, hosts=5)) as net:
        left, right = (net.add(name, LAN, tenant="bank", vpn=vpn(1)) for name in ("left", "right"))
        branch = net.add("branch", "10.2.0.0/16", tenant="bank", vpn=vpn(1))
        net.apply()
        net.wait_until_healthy()
        hosts = own_hosts(net.site, *lose_their_hosts)
        time.sleep(3)
        stream = Stream(branch.router.machine, "10.2.0.1", left.router.machine, "10.1.0.1")
        stream.also_receive_at(right.router.machine)
        with stream:
            net.core.run(
                "nft 'table ip count { chain c { type filter hook forward priority 0; udp dport 6635 counter; }; }'")
            left.router.is_away = right.router.is_away = True  # they forward, and are slow to call again
            restart(net.site, hosts)
            time.sleep(15)
            left.router.is_away = right.router.is_away = False
            net.wait_until_healthy()
        print("seen: the core gateway forwarded",
              re.search(r"packets (\d+)", net.core.run("nft list table ip count"))[1])
        return len(stream.lost)


def test_the_lan_is_reached_by_the_last_routes(world):
    assert packets_lost(world, "left", "right") <= 25


def test_control_it_is_reached_if_only_one_of_them_loses_both_hosts(world):
    assert packets_lost(world, "left") <= 25
