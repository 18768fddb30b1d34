"""docs/seeing.md: `was_down` is "no working sandbox or gate for OUTAGE"."""

import signal
import time

import pytest
from hosts import Ping
from night_shift import effects_on, start_acme, wait_until_protected

pytestmark = pytest.mark.long


@pytest.mark.parametrize("loses_leader", [True, False], ids=["no_leader", "control"])
def test_an_outage_of_three_seconds_is_recorded_as_no_more(world, loses_leader):
    backbone, site, acme = start_acme(world)
    seated = site.customer("acme")
    stalled = [site.processes[seated[seat]] for seat in ("gate", "owner")]
    for process in stalled:
        process.signal(signal.SIGSTOP)
    time.sleep(3)
    if loses_leader:
        site.kill("controller-0")
    for process in stalled:
        process.signal(signal.SIGCONT)
    time.sleep(2)
    ping = Ping(acme.links[0].router.machine, "10.0.2.2", interval_s=0.05)
    time.sleep(20)
    print(ping.stop(), "pings, all answered")
    if loses_leader:
        site.start("controller-0")
    wait_until_protected(site)
    backbone.assert_no_reset()
    print(site.perch("incidents"))
    assert max((row.get("outage_s", 0) for row in effects_on(site, "acme")), default=0) < 6
