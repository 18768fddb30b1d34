"""Incidents that 0.2.0 lists, before and after the controller is upgraded."""

import time
from contextlib import closing

import pytest
from border_network import Network
from earlier_builds import RELEASE_0_2, programs_of
from night_shift import effects_on
from recoveries import rows


def outages_of(site):
    return [row.get("outage_s", 0) for row in effects_on(site, "acme")]


@pytest.mark.long
@pytest.mark.parametrize("first", ["old", "control_new"])
def test_an_incident_keeps_what_it_has_recorded(world, first):
    world.new_local_address()
    perchd = f"{programs_of(RELEASE_0_2)}/perchd" if first == "old" else "perchd"
    with closing(Network(world, hosts=4, perchd=perchd, fast_path="udp")) as net:
        site = net.site
        net.add("acme", "10.1.0.0/16")
        net.apply()
        net.wait_until_healthy()
        time.sleep(2)
        row = rows(site)["acme"]
        site.kill(row["owner"], row["shadow"])
        site.start(row["owner"])
        site.start(row["shadow"])
        time.sleep(2)
        net.wait_until_healthy()
        time.sleep(3)
        before = outages_of(site)
        assert before
        site.perchd = "perchd"
        site.kill("controller-0")
        site.start("controller-0")
        time.sleep(8)
        after = outages_of(site)
        assert len(after) == len(before)
        assert sum(after) >= sum(before) - 0.01, f"the outage shrank from {before} to {after}"
