"""`perch show peers` says what is wrong with a peer now."""

import re
from contextlib import closing

from backbone import Backbone
from routers import Bird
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
