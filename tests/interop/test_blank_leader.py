"""Nodes keep the site's settings while controllers that have lost their disks wait for a restore."""

import time
from contextlib import closing

from backbone import Backbone
from evpn_fabric import Fabric
from hosts import Ping
from routers import Bird, Route
from stayrtr import StayRtr
from world import eventually

INVALID, UNKNOWN = "198.51.100.0/24", "203.0.113.0/24"


def lose_the_disk(site):
    controller = site.processes["controller-0"]
    site.kill("controller-0")
    controller.wait_until_released()
    site.world.run("rm -rf /run/controller-0")
    site.start("controller-0")
    eventually(lambda: sum(node["state"] == "up" for node in site.json("nodes")["nodes"]) == len(site.addresses))


def test_an_evpn_fabric_loses_no_packet(world):
    fabric = Fabric(world)
    host, _ = fabric.add_host("acme", 1), fabric.add_host("acme", 2)
    fabric.start_as_in_guide()
    fabric.wait_until_protected()
    eventually(lambda: host.run("ping -c 1 -W 1 10.1.2.2"))
    ping = Ping(host, "10.1.2.2")
    fabric.site.perch("backup saved")
    lose_the_disk(fabric.site)
    time.sleep(5)  # the operator looks for the backup
    fabric.site.perch("restore saved --wait")
    ping.stop()


def test_no_invalid_route_is_let_in(world):
    with closing(Backbone(world, Bird)) as backbone:
        cache, acme = StayRtr(world), backbone.add_customer("acme")
        cache.publish({INVALID: 64999})
        cache.start()
        backbone.site_config["rpki_caches"] = [cache.config]
        forger, witness = acme.add_router(64501, origin_validation="reject_invalid"), acme.add_router(64503)
        backbone.start()
        lose_the_disk(backbone.site)
        time.sleep(3)  # for the hosts to obey the blank leader
        forger.router.announce(Route(INVALID), Route(UNKNOWN))
        eventually(lambda: UNKNOWN in witness.router.prefixes())
        time.sleep(1)
        assert witness.router.prefixes() == {UNKNOWN}
