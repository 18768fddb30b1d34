"""`remove_private_as` leaves the neighbour's own AS in the path, or the neighbour could not see a loop."""

from contextlib import closing

from backbone import ASN, Backbone
from routers import Bird, Route
from world import eventually

OWN, OTHER = "172.16.1.0/24", "172.16.2.0/24"


def test_an_office_does_not_learn_its_own_route_back(world):
    with closing(Backbone(world, Bird)) as backbone:
        acme = backbone.add_customer("acme")
        acme.add_router(65001, [Route(OWN)])
        acme.add_router(65002, [Route(OTHER)])
        second = acme.add_router(65001, remove_private_as=True)
        backbone.start()
        eventually(lambda: acme.peer(second)["advertised"] == 2)
        backbone.site.move("acme")
        backbone.expect(lambda: {route.prefix: route.as_path for route in second.router.routes()} == {OTHER: (ASN,)})
