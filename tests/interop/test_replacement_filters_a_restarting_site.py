"""The hosts of one site are away for 25 s, while its gates forward. A customer of the other site loses both hosts
meanwhile."""

import time
from contextlib import closing

import pytest
from border_network import Network, site_peers, vpn
from recoveries import Stream, losses, own_hosts, restart

pytestmark = pytest.mark.long


def losses_at_the_branch(world, branch_crashes):
    with closing(Network(world, ("ams", "fra"), hosts=4)) as net:
        for site, other in ("ams", "fra"), ("fra", "ams"):
            net.borders[site]["peers"] = site_peers(other)
        head = net.add("head", "10.1.0.0/16", tenant="bank", vpn=vpn(1))
        branch = net.add("branch", "10.2.0.0/16", site="fra", tenant="bank", vpn=vpn(1))
        net.apply()
        net.wait_until_healthy()
        ams, fra = net.sites.values()
        hosts = own_hosts(fra, "branch")
        time.sleep(5)
        with Stream(branch.router.machine, "10.2.0.1", head.router.machine, "10.1.0.1") as stream:
            ams.kill(*ams.names("host"))
            if branch_crashes:
                restart(fra, hosts)
            time.sleep(25)
            for host in ams.names("host"):
                ams.start(host)
            time.sleep(15)
        return losses(branch.router, stream.began), len(stream.lost)


def test_a_replacement_keeps_the_routes_of_a_site_that_is_restarting(world):
    assert losses_at_the_branch(world, branch_crashes=True) == (0, 0)


def test_control_a_sandbox_that_goes_on_keeps_them(world):
    assert losses_at_the_branch(world, branch_crashes=False) == (0, 0)
