"""A session that the operator ends must take its routes with it."""

from contextlib import closing

import pytest
from backbone import Backbone
from borders import BehindBorders
from routers import Bird
from test_borders import A, BFD, bfd_sessions_up, start_vpn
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


class BirdWithGracefulBfd(Bird):
    def customer_config(self):
        return super().customer_config().replace("bfd on", "bfd graceful")


@pytest.mark.parametrize("change", ["shutdown", "removal"])
def test_a_customers_router_with_bfd_drops_its_routes_too(world, change):
    with closing(Backbone(world, BirdWithGracefulBfd)) as net:
        customer = net.add_customer("acme", static_routes=[{"prefix": A}])
        link = customer.add_router(65001, bfd={"interval_ms": 1000}, session={"bfd": True, "bfd_ms": 1000})
        net.start()
        eventually(lambda: link.router.bfd_is_up() and A in link.router.prefixes())
        link.neighbour["shutdown"] = True
        if change == "removal":
            customer.config["neighbours"].clear()
        net.apply()
        eventually(lambda: not link.router.routes(), within_s=20)


def test_a_session_that_border_b_renews_is_not_the_paths_fault(world):
    with closing(BehindBorders(world)) as net:
        start_vpn(net)
        hosts = net.site.names("host")
        net.site.kill(*hosts)
        for name in hosts:
            net.site.start(name)

        def history_with_a_reset():
            text = net.site.perch("show history border:b")
            return "bgp_down" in text and text

        history = eventually(history_with_a_reset, within_s=180)
        assert " path " not in history, f"blamed on the path: {history}"
