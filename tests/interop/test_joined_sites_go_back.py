"""The hosts of one of two joined sites go back to the last release, and up again."""

from contextlib import closing

import pytest
from border_network import Network, site_peers, vpn
from earlier_builds import RELEASE_0_2_1, programs_of
from test_patching import Machines, patch
from world import eventually

pytestmark = pytest.mark.long

HEAD, BRANCH = "10.1.0.0/16", "10.2.0.0/16"


def test_no_session_between_them_is_reset(world):
    with closing(Network(world, ("ams", "fra"))) as net:
        for site, other in ("ams", "fra"), ("fra", "ams"):
            net.borders[site]["peers"] = site_peers(other)
        head = net.add("head", HEAD, tenant="bank", vpn=vpn(1))
        branch = net.add("branch", BRANCH, site="fra", tenant="bank", vpn=vpn(1))
        net.apply()
        net.wait_until_healthy()
        eventually(lambda: HEAD in branch.router.prefixes() and BRANCH in head.router.prefixes())

        with closing(Machines(net.site)):
            for perchd in f"{programs_of(RELEASE_0_2_1)}/perchd", net.site.perchd:
                net.site.perchd = perchd
                status, output = patch(net.site, "--only host --timeout 30s")
                assert status == 0, output
                net.wait_until_healthy()
        for border in "border:a", "border:b":
            assert [peer["resets"] for peer in net.sites["fra"].peers(border).values()] == [0, 0]
        assert not head.router.losses() and not branch.router.losses()
