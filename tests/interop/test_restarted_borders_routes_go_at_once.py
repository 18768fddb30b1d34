"""A customer and border A have the same two hosts, which restart. The customer's router is back after 40 s."""

import time
from contextlib import closing

import pytest
from border_network import Network, vpn
from recoveries import Stream, losses, own_hosts, restart
from scripted_router import vpn_update
from world import eventually

pytestmark = pytest.mark.long


def losses_at_the_branch(world, *lost):
    with closing(Network(world, hosts=4)) as net:
        head = net.add("head", "10.1.0.0/16", tenant="bank", vpn=vpn(1))
        branch = net.add("branch", "10.2.0.0/16", tenant="bank", vpn=vpn(1))
        net.apply()
        net.wait_until_healthy()
        hosts = own_hosts(net.site, *lost)
        with Stream(branch.router.machine, "10.2.0.1", head.router.machine, "10.1.0.1") as stream:
            head.router.is_away = True
            restart(net.site, hosts)
            time.sleep(40)
            head.router.is_away = False
            net.wait_until_healthy()
        return losses(branch.router, stream.began), len(stream.lost)


def test_the_route_is_kept_though_border_a_restarts_too(world):
    assert losses_at_the_branch(world, "head", "border:a") == (0, 0)


def test_control_it_is_kept_if_that_is_border_b(world):
    assert losses_at_the_branch(world, "head", "border:b") == (0, 0)


def test_a_route_that_only_the_restarted_border_had_is_kept(world):
    pe, route = "100.64.0.5", "10.9.0.0/16"
    with closing(Network(world, hosts=4)) as net:
        net.borders["ams"]["peers"] = [{"address": pe, "border": "a"}]
        acme = net.add("acme", "10.1.0.0/16", vpn=vpn(1, external=True))
        router = net.add_pe(pe)
        router.offer(route, vpn_update([route], 9, [1], pe))
        net.apply()
        net.wait_until_healthy()
        eventually(lambda: route in acme.router.prefixes())
        hosts = own_hosts(net.site, "border:a")
        time.sleep(5)
        router.is_away, lost_at = True, time.monotonic()
        restart(net.site, hosts)
        time.sleep(15)
        router.is_away = False
        net.wait_until_healthy()
        assert losses(acme.router, lost_at) == 0
