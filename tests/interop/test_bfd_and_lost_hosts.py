"""A customer's hosts are lost, and a router that goes on forwarding drops its BFD session without a word."""

import re
import time
from contextlib import closing

import pytest
from backbone import Backbone, Link
from borders import GATEWAYS, BehindBorders
from hosts import Host
from routers import Bird, Route
from world import World, eventually

pytestmark = pytest.mark.long

LEARNED, STATIC = "20.1.0", "20.2.0"


class BirdWithoutLongLivedRestart(Bird):
    """When its hold timer runs out, it drops BFD with the BGP session."""

    def customer_config(self) -> str:
        return super().customer_config().replace("bfd on;", "bfd on; long lived graceful restart off;")


class BirdWithoutGracefulRestart(BirdWithoutLongLivedRestart):
    """It does so at any reset."""

    def customer_config(self) -> str:
        return super().customer_config().replace("graceful restart on;", "graceful restart off;")


def start(net: Backbone, daemon: type[Bird], interval_ms: int = 300) -> tuple[Link, Host]:
    """The router has one route by BGP with BFD, and one static route without."""
    acme = net.add_customer("acme")
    link = acme.add_router(65001, [Route(f"{LEARNED}.0/24")], daemon=daemon, bfd={"interval_ms": interval_ms},
                           session={"bfd": True, "bfd_ms": interval_ms})
    acme.config["static_routes"] = [{"prefix": f"{STATIC}.0/24", "via": [link.theirs["ipv4"]]}]
    link.router.run(f"ip address add {LEARNED}.1/32 dev lo; ip address add {STATIC}.1/32 dev lo")
    client = Host(net, acme, 1)
    net.start()
    eventually(lambda: link.router.bfd_is_up() and client.reaches(f"{LEARNED}.1") and client.reaches(f"{STATIC}.1"))
    eventually(lambda: net.site.customer("acme")["protected"] and "move" not in net.site.customer("acme"))
    time.sleep(3)
    return link, client


def answers_of_five(client: Host, subnet: str) -> int:
    return len(re.findall("ttl=", client.run(f"ping -n -c 5 -i 0.2 -W 2 {subnet}.1", check=False)))


@pytest.mark.parametrize("daemon", [BirdWithoutLongLivedRestart, Bird], ids=["drops_bfd", "control"])
def test_last_routes_outlast_the_routers_hold_time(world: World, daemon: type[Bird]) -> None:
    with closing(BehindBorders(world, addresses=GATEWAYS)) as net:
        link, client = start(net, daemon)
        net.site.kill(*net.site.names("host"))
        eventually(lambda: not link.router.established())
        time.sleep(4)
        assert answers_of_five(client, LEARNED) == 5, "the gate has left a router that is alive"


@pytest.mark.parametrize("has_hosts", [False, True], ids=["no_host", "control"])
def test_a_static_route_without_bfd_outlasts_the_routers_daemon(world: World, has_hosts: bool) -> None:
    with closing(BehindBorders(world, addresses=GATEWAYS)) as net:
        link, client = start(net, Bird)
        if not has_hosts:
            net.site.kill(*net.site.names("host"))
        time.sleep(2)
        link.router.kill()
        time.sleep(4)
        assert answers_of_five(client, STATIC) == 5, "the gate has left a router that is alive"


@pytest.mark.parametrize("daemon", [BirdWithoutGracefulRestart, Bird], ids=["drops_bfd", "control"])
def test_a_replacement_keeps_its_first_session(world: World, daemon: type[Bird]) -> None:
    """BFD is slow, so that BGP is back before the router's former BFD session has timed out."""
    with closing(BehindBorders(world, addresses=GATEWAYS, hosts=4, hold_s=30)) as net:
        link, _ = start(net, daemon, interval_ms=2000)
        before, seats = link.router.connections(), net.site.customer("acme")
        net.site.kill(seats["owner"], seats["shadow"])
        eventually(lambda: link.router.connections().isdisjoint(before) and bool(link.router.established()))
        time.sleep(12)
        peer = net.customers[0].peer(link)
        assert (peer["state"], peer["resets"]) == ("Established", 0), "the replacement has reset the session"
        assert link.router.bfd_is_up()
