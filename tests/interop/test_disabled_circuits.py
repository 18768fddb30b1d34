"""What is behind a circuit hears that it is disabled, and the operator still sees it."""

from contextlib import closing

from backbone import Backbone
from hosts import Host
from routers import Bird, Route
from test_internet_edge import LOOPBACK, BehindARouter
from world import eventually


def test_a_multihop_router_is_told_and_stays_listed(world):
    with closing(Backbone(world, Bird, hold_s=900)) as net:
        acme = net.add_customer("acme")
        link = acme.add_router(65003, [Route("172.24.0.0/24")], daemon=BehindARouter, families=["ipv4"],
                               address=LOOPBACK, multihop=2, default_originate=True)
        link.router.run(f"ip address add {LOOPBACK}/32 dev lo")
        acme.config["static_routes"] = [{"prefix": f"{LOOPBACK}/32", "via": [link.theirs["ipv4"]]}]
        net.start()
        net.site.perch("disable acme acme0")
        eventually(lambda: not link.router.established())
        assert "acme0 is disabled" in net.site.peers("acme")[LOOPBACK]["why_down"]


def test_hosts_lose_their_default_router(world):
    with closing(Backbone(world, Bird)) as net:
        host = Host(net, net.add_customer("acme"), 1)
        host.circuit["router_advertisements"] = {}
        host.run("ip -6 route del default")
        net.start()
        eventually(lambda: "proto ra" in host.run("ip -6 route show default"))
        net.site.perch("disable acme acme-1")
        eventually(lambda: "proto ra" not in host.run("ip -6 route show default"))
