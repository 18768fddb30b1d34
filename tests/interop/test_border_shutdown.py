"""A session that the operator ends must take its routes with it."""

from contextlib import closing

import pytest
from borders import BehindBorders
from test_borders import BFD, bfd_sessions_up, start_vpn
from world import eventually


@pytest.mark.parametrize("peer", [
    pytest.param({}, id="plain"),
    pytest.param({"bfd": BFD}, id="bfd")])
def test_reflectors_that_are_shut_down_drop_the_sites_routes(world, peer):
    with closing(BehindBorders(world, peer=peer)) as net:
        start_vpn(net)
        if peer:
            eventually(lambda: [bfd_sessions_up(each) for each in net.reflectors] == [2, 2])
        for each in net.peers:
            each["shutdown"] = True
        net.apply()

        def are_gone():
            assert not any(each.routes() for each in net.reflectors), "the routes are kept as stale"

        eventually(are_gone, within_s=5 if peer else 20)


@pytest.mark.parametrize("remaining", [{"borders": {"peers": []}, "reflectors": []}, {}], ids=["peers", "borders"])
def test_reflectors_with_bfd_drop_the_sites_routes_after_a_removal(world, remaining):
    with closing(BehindBorders(world, peer={"bfd": BFD})) as net:
        start_vpn(net)
        eventually(lambda: [bfd_sessions_up(each) for each in net.reflectors] == [2, 2])
        net.site_config = remaining
        net.apply()
        eventually(lambda: not any(each.routes() for each in net.reflectors), within_s=10)
