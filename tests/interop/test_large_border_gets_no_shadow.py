"""A large border regains its shadow while every host that runs has 0.2.0, and so outlives a later crash."""

import time

import pytest
from earlier_builds import RELEASE_0_2, programs_of
from large_tables import harm_beside_a_large_backbone, problems, wait_until_protected
from world import eventually

pytestmark = pytest.mark.long


def upgrade(site, name):
    def build():
        return {each["name"]: each for each in site.json("nodes")["nodes"] if each["state"] == "up"}[name]["build"]

    earlier, before, site.perchd = site.perchd, build(), "perchd"
    site.kill(name)
    site.start(name)
    site.perchd = earlier
    eventually(lambda: build() != before)


@pytest.mark.parametrize("absent", ["tried_the_new_build", "control", "drained_unprotected"])
def test_a_host_that_is_switched_off_costs_no_border_its_shadow(world, absent):
    def act(site, _reflector):
        upgrade(site, "controller-0")
        wait_until_protected(site)
        site.perch("drain host-3")
        if absent == "tried_the_new_build":
            upgrade(site, "host-3")
        elif absent == "drained_unprotected":
            site.perch("drain host-3 --unprotected")
        site.kill("host-3")
        wait_until_protected(site)
        for seat in "shadow", "owner":
            host = site.customer("border:a")[seat]
            site.kill(host)
            site.start(host)
            time.sleep(20)
            print(f"after a crash of its {seat}:\n{site.perch('get borders')}{problems(site)}")

    harm = harm_beside_a_large_backbone(world, 4000, 4000, False, act, perchd=f"{programs_of(RELEASE_0_2)}/perchd")
    assert "borders restarted empty" not in harm
