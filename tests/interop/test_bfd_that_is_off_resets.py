"""A neighbour has no `bfd` any more, and a hold time of 90 s. Its line is out for 5 s."""

import time
from contextlib import closing

import pytest
from backbone import Backbone
from routers import Bird, Route
from world import eventually

pytestmark = pytest.mark.long


def resets_by_a_short_outage(world, had_bfd):
    with closing(Backbone(world, Bird, hold_s=90)) as net:
        acme = net.add_customer("acme")
        link = acme.add_router(65001, [Route("20.0.0.0/24")], bfd=had_bfd, session={"bfd": True})
        net.start()
        if had_bfd:
            eventually(lambda: link.router.bfd_is_up() and acme.peer(link)["bfd"]["interval_ms"] < 1000)
            link.neighbour["bfd"] = False
            net.apply()
        time.sleep(12)
        eventually(lambda: acme.peer(link)["state"] == "Established")
        before = acme.peer(link)
        print(before.get("bfd"))
        with link.router.machine.cut_off():
            time.sleep(5)
        time.sleep(6)
        print(net.site.perch("show history acme"))
        return acme.peer(link)["resets"] - before["resets"]


def test_a_session_whose_bfd_was_taken_off_outlasts_it(world):
    assert resets_by_a_short_outage(world, had_bfd=True) == 0


def test_control_it_never_had_bfd(world):
    assert resets_by_a_short_outage(world, had_bfd=False) == 0
