"""`perch incidents` must say what a fault cost, and go on saying it."""

import time
from contextlib import closing

import pytest
from backbone import Backbone
from hosts import Host
from whole_site import Stream, kill_both_hosts, wait_until_protected
from routers import Bird
from world import eventually

pytestmark = pytest.mark.long


def incidents_after_losing_both_hosts(world, has_a_dark_office):
    with closing(Backbone(world, Bird, hosts=4)) as backbone:
        site, acme = backbone.site, backbone.add_customer("acme")
        west, east = Host(backbone, acme, 1), Host(backbone, acme, 2)
        office = acme.add_router(65001)
        if has_a_dark_office:
            acme.config["neighbours"].append(office.neighbour | {"address": "10.0.1.3"})
        backbone.start()
        eventually(lambda: west.reaches(east.address["ipv4"]))
        wait_until_protected(site, "acme")
        with Stream(west.machine, east.machine, east.address["ipv4"]) as stream:
            began = time.monotonic()
            kill_both_hosts(site, "acme")
            eventually(lambda: site.customer("acme")["established"] == 2)
            working_after_s = time.monotonic() - began
            eventually(lambda: site.customer("acme")["state"] == "serving", 140)
        incidents = site.json("incidents")["incidents"]
        print(f"seen: working after {working_after_s:.1f} s; lost {stream.lost} of {stream.sent}; {incidents}")
        assert working_after_s < 10 and stream.lost <= 10
        return incidents


def assert_one_short_incident(incidents):
    assert max(row.get("outage_s", 0) for each in incidents for row in each["customers"]) < 15
    assert len(incidents) == 1


def test_one_fault_is_one_incident_with_its_true_outage(world):
    assert_one_short_incident(incidents_after_losing_both_hosts(world, has_a_dark_office=True))


def test_control_all_routers_are_up(world):
    assert_one_short_incident(incidents_after_losing_both_hosts(world, has_a_dark_office=False))
