"""All hosts restart, and do so again while border B sends a reflector its table to renew its offer."""

import re
import time
from contextlib import closing

import pytest
from borders import BORDERS, GATEWAYS, BehindBorders
from recoveries import restart
from routers import Route
from world import eventually

pytestmark = pytest.mark.long

ROUTES, B = 3000, BORDERS["border:b"]


@pytest.mark.known_bug("LX2b", "the reflector lost B's routes")
def test_the_reflector_keeps_its_routes(world):
    with closing(BehindBorders(world, addresses=GATEWAYS)) as net:
        site, reflector = net.site, net.reflectors[1]
        net.site_config["recovery_updates_per_s"] = 1000
        net.add_customer("acme").add_router(65001, [Route(f"20.{n // 256}.{n % 256}.0/24") for n in range(ROUTES)])
        net.start()
        net.wait_until_well()
        connections = set()

        def routes_of_b():
            counts = reflector.ask(f"show route table all where from = {B} count")
            return int(re.findall(r"(\d+) of \d+ routes", counts)[-1])

        def has_had_connections(count):
            connections.update(each for each in reflector.connections() if B in each[1])
            return len(connections) >= count and B in reflector.established()

        eventually(lambda: routes_of_b() == ROUTES and has_had_connections(1))
        restart(site, site.names("host"))
        eventually(lambda: has_had_connections(3))
        time.sleep(1)
        assert routes_of_b() == ROUTES
        restart(site, site.names("host"))
        eventually(lambda: has_had_connections(4))
        kept = routes_of_b()
        assert kept == ROUTES, "the reflector lost B's routes"
