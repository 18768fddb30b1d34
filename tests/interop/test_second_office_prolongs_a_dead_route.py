"""One office loses both hosts, and its router for good. 67 s later another office of the VPN loses both hosts.

That one has a neighbour that is always away, as some router of a large customer is.
"""

import time
from contextlib import closing

import pytest
from border_network import Network, vpn
from recoveries import add_absent_neighbour, own_hosts, restart, sleep_until
from world import eventually

pytestmark = pytest.mark.long

DEAD = "10.1.0.0/16"


def seconds_that_the_branch_keeps_the_dead_route(world, branch_crashes):
    with closing(Network(world, hosts=5)) as net:
        head = net.add("head", DEAD, tenant="bank", vpn=vpn(1))
        branch = net.add("branch", "10.2.0.0/16", tenant="bank", vpn=vpn(1))
        add_absent_neighbour(branch)
        net.apply()
        eventually(lambda: DEAD in branch.router.prefixes())
        hosts = own_hosts(net.site, "head")
        head.announce("10.11.0.0/16")  # so that the borders have just heard from it
        eventually(lambda: "10.11.0.0/16" in branch.router.prefixes())
        head.router.is_away, died_at = True, time.monotonic()
        restart(net.site, hosts)
        time.sleep(15)
        hosts = own_hosts(net.site, "branch")
        sleep_until(died_at + 67)
        assert DEAD in branch.router.prefixes()
        if branch_crashes:
            restart(net.site, hosts)
        eventually(lambda: DEAD not in branch.router.prefixes(), within_s=130)
        print("seen:", [(round(at - died_at, 1), *rest) for at, *rest in branch.router.log if at > died_at])
        return time.monotonic() - died_at


def test_it_goes_within_120_s_though_the_branch_crashes_too(world):
    assert seconds_that_the_branch_keeps_the_dead_route(world, branch_crashes=True) <= 120


def test_control_no_second_crash(world):
    assert seconds_that_the_branch_keeps_the_dead_route(world, branch_crashes=False) <= 120
