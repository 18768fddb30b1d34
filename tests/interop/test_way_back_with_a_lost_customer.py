"""A joined site goes back to the last release while border B keeps the routes of a customer that it has lost."""

import time
from contextlib import closing

import pytest
from border_network import Network, site_peers, vpn
from earlier_builds import RELEASE_0_2_1, programs_of
from recoveries import sleep_until
from test_patching import Machines, patch

pytestmark = pytest.mark.long


def test_the_patch_finishes_once_those_routes_have_gone(world):
    with closing(Network(world, ("ams", "fra"))) as net:
        for site, other in ("ams", "fra"), ("fra", "ams"):
            net.borders[site]["peers"] = site_peers(other)
        lost = net.add("head", "10.1.0.0/16", tenant="bank", vpn=vpn(1)).customer.address
        net.add("branch", site="fra", tenant="bank", vpn=vpn(1))
        net.apply()
        net.wait_until_healthy()
        lost_at = time.monotonic()
        net.core.run("nft 'table ip acl { chain through { type filter hook forward priority 0; "
                     f"ip saddr {lost} drop; }}; }}'")
        sleep_until(lost_at + 36)
        net.site.perchd = programs_of(RELEASE_0_2_1) / "perchd"
        with closing(Machines(net.site)):
            status, output = patch(net.site, "--only host")
        assert status == 0, output
