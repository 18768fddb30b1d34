"""An incident is dated by its fault (OP11), also if every host and I/O node lost power."""

import time

import pytest
from night_shift import effects_on, start_acme, wait_until_protected

pytestmark = pytest.mark.long


@pytest.mark.parametrize("first", ["shadow", "owner"], ids=["shadow_boots_first", "control_owner_boots_first"])
def test_a_power_cut_is_dated_by_its_start(world, first):
    _, site, _ = start_acme(world)
    early = site.customer("acme")[first]
    others = [name for name in site.names("host") + site.names("io") if name != early]
    fault_at = time.time()
    site.kill(early, *others, silently=True)
    time.sleep(30)
    world.run("nft delete table ip loss")
    site.start(early)
    time.sleep(0.2)
    for name in others:
        site.start(name)
    wait_until_protected(site)
    time.sleep(2)
    print(site.perch("incidents"))
    row = max(effects_on(site, "acme"), key=lambda each: each.get("outage_s", 0))
    assert row["outage_s"] >= 30
    assert row["unix_ms"] / 1000 - fault_at < 3
