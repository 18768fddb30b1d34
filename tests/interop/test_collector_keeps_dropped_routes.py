"""A collector must lose the routes that a sandbox drops when their next hop's subnet is removed."""

from contextlib import closing

import pytest
from backbone import Backbone
from routers import Bird
from speaker import AS_PATH, NEXT_HOP, ORIGIN, encode_attributes, nlri, packed, segment, update
from test_bmp_faults import one_customer, start
from world import eventually


@pytest.mark.parametrize("sends_again", [pytest.param(True, id="control"), pytest.param(False, id="no_refresh")])
def test_the_collector_follows_a_removed_subnet(world, sends_again):
    with closing(Backbone(world, Bird, hold_s=30)) as backbone:
        acme, link, collector = one_customer(backbone)
        addresses = acme.config["circuits"][0]["addresses"]
        addresses.append("10.7.0.1/24")
        link.router.machine.run(f"ip address add 10.7.0.2/24 dev vx{link.vni}")
        start(backbone, link)
        route = update(encode_attributes({ORIGIN: b"\0", AS_PATH: segment([65001]), NEXT_HOP: packed("10.7.0.2")}),
                       nlri("172.16.1.0/24"))
        link.router.send(route)
        eventually(lambda: collector.routes(acme) == 1)

        addresses.pop()
        backbone.apply()
        if sends_again:  # as a router with route refresh does
            link.router.send(route)

        def check():
            assert (acme.peer(link)["received"], collector.routes(acme)) == (0, 0), backbone.site.perch("show bmp acme")

        eventually(check, 35)
