"""A change that ends a session must reach the router, also if it changes the password."""

from contextlib import closing

import pytest
from backbone import Backbone
from routers import Bird
from world import eventually


@pytest.mark.parametrize("password", [pytest.param("old", id="control"), pytest.param("new", id="new_password")])
@pytest.mark.parametrize("change", [{"shutdown": True}, {"asn": 65009}], ids=["shutdown", "asn"])
def test_the_router_hears_the_cease(world, change, password):
    with closing(Backbone(world, Bird, hold_s=90)) as backbone:
        acme = backbone.add_customer("acme", static_routes=[{"prefix": "172.30.0.0/24"}])
        link = acme.add_router(65001, md5_password="old", session={"password": "old"})
        backbone.start()
        eventually(lambda: link.router.prefixes() == {"172.30.0.0/24"})

        link.neighbour.update(change, md5_password=password)
        backbone.apply()

        def check():
            assert acme.peer(link)["state"] != "Established"
            assert (link.router.established(), link.router.prefixes()) == (set(), set())

        eventually(check, 45)
