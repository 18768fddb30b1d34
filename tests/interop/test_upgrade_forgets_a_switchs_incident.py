"""docs/seeing.md: "An incident keeps its date and all that it has recorded, also under a new leader"."""

import time

import pytest
from earlier_builds import RELEASE_0_2, programs_of
from night_shift import effects_on, start_acme
from world import eventually

pytestmark = pytest.mark.long


@pytest.mark.parametrize("before, after", [("old", "new"), ("old", "old"), ("new", "new")],
                         ids=["upgrade", "control_old", "control_new"])
def test_a_dead_switchs_incident_outlives_the_leader(world, before, after):
    perchd = {"old": f"{programs_of(RELEASE_0_2)}/perchd", "new": "perchd"}
    backbone, site, acme = start_acme(world, perchd=perchd[before], fast_path="udp")

    def effects():
        return [(row["effect"], row["sessions_lost"]) for row in effects_on(site, "acme")]

    switch = acme.links[0].router.machine
    time.sleep(3)
    switch.run("ip link set uplink down")
    time.sleep(14)
    switch.run("ip link set uplink up")
    backbone.wait_until_established()
    assert effects() == [("lost_sessions", 1)]

    site.perchd = perchd[after]
    site.kill("controller-0")
    site.start("controller-0")
    eventually(lambda: any(each["kind"] == "bgp_down" for each in site.json("events")["events"]))
    time.sleep(2)
    assert effects() == [("lost_sessions", 1)]
