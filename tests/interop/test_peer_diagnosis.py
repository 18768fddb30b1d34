"""The operator is told what is wrong with a peer now."""

import re
from contextlib import closing

import pytest
from backbone import ASN, Backbone
from routers import Bird, Route
from world import eventually


def test_the_last_error_follows_its_cause_and_has_an_age(world):
    with closing(Backbone(world, Bird)) as backbone:
        acme = backbone.add_customer("acme")
        link = acme.add_router(65001)
        backbone.start()
        link.neighbour["asn"] = 65099
        backbone.apply()
        eventually(lambda: acme.peer(link)["last_error"] == "sent: bad peer AS")
        link.neighbour |= {"asn": 65001, "md5_password": "only here"}
        backbone.apply()
        eventually(lambda: "MD5" in acme.peer(link)["last_error"])
        backbone.site.move("acme")
        assert re.search(r"MD5 password differs \(.+ ago\)", backbone.site.perch("show peers acme"))


def test_bfd_that_the_router_does_not_run_is_shown_as_down(world):
    with closing(Backbone(world, Bird)) as backbone:
        acme = backbone.add_customer("acme")
        both = acme.add_router(65001, bfd={}, session={"bfd": True})
        one_sided = acme.add_router(65002, bfd={})
        backbone.start()

        def shown(link):
            header, *rows = map(str.split, backbone.site.perch("show peers acme").splitlines())
            return next(row[header.index("BFD")] for row in rows if row[0] == link.neighbour["address"])

        eventually(lambda: shown(both) == "up")
        assert shown(one_sided) == "down"
        assert "bfd" not in acme.peer()


def test_a_router_in_the_sites_as_is_refused_with_a_remedy_that_works(world):
    with closing(Backbone(world, Bird)) as backbone:
        acme = backbone.add_customer("acme")
        inside = acme.add_router(ASN, [Route("172.16.1.0/24")], local_as=64999, allowas_in=1)
        other = acme.add_router(65002, [Route("172.16.2.0/24")])
        del inside.neighbour["local_as"]
        with pytest.raises(AssertionError, match="is the site's own AS.*local_as and allowas_in"):
            backbone.apply()
        inside.neighbour["local_as"] = 64999
        backbone.start()
        backbone.expect_prefixes(inside.router, "172.16.2.0/24")
        backbone.expect_prefixes(other.router, "172.16.1.0/24")
