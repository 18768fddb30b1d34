"""docs/seeing.md: `perch incidents` "sums up the last ten faults that a customer felt", with `lost_sessions` if "BGP
sessions were reset or restarted, and not by their peers"."""

import time

import pytest
from night_shift import effects_on, start_acme
from world import eventually

pytestmark = pytest.mark.long


def incident_after_flaps(world, flaps):
    backbone, site, acme = start_acme(world, hosts=4)
    seated = site.customer("acme")
    site.kill(seated["owner"], seated["shadow"])
    time.sleep(20)
    backbone.wait_until_established()
    assert [(row["effect"], row["sessions_lost"]) for row in effects_on(site, "acme")] == [("lost_sessions", 3)]
    for _ in range(flaps):
        acme.links[0].router.ask("restart perch_10_0_1_1")
        time.sleep(0.5)
        eventually(lambda: acme.peer(acme.links[0])["state"] == "Established")
    time.sleep(2)
    return [(row["effect"], row["sessions_lost"]) for row in effects_on(site, "acme")]


def test_an_incident_keeps_its_lost_sessions_when_a_router_flaps_later(world):
    assert incident_after_flaps(world, 18) == [("lost_sessions", 3)]


def test_control_with_few_flaps(world):
    assert incident_after_flaps(world, 3) == [("lost_sessions", 3)]
