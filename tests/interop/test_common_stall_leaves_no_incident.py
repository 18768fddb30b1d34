"""docs/seeing.md: `perch incidents` sums up the faults that a customer felt."""

import signal
import time

import pytest
from night_shift import effects_on, start_acme, wait_until_protected

pytestmark = pytest.mark.long


def test_a_stall_of_both_gate_and_owner_stays_on_record(world):
    _, site, _ = start_acme(world)
    seated = site.customer("acme")
    stalled = [site.processes[seated[seat]] for seat in ("gate", "owner")]
    for process in stalled:
        process.signal(signal.SIGSTOP)
    time.sleep(3)
    for process in stalled:
        process.signal(signal.SIGCONT)
    wait_until_protected(site)
    assert any(row.get("outage_s", 0) > 2.5 for row in effects_on(site, "acme")), "no outage is on record"


@pytest.mark.parametrize("returns", ["owner", "gate"], ids=["owner", "control_gate"])
def test_so_does_one_from_which_only_one_of_them_returns(world, returns):
    _, site, _ = start_acme(world)
    seated = site.customer("acme")
    for seat in "gate", "owner":
        site.processes[seated[seat]].signal(signal.SIGSTOP)
    time.sleep(6)
    site.processes[seated[returns]].signal(signal.SIGCONT)
    time.sleep(6)
    assert any(row.get("outage_s", 0) > 5 for row in effects_on(site, "acme")), "no outage is on record"


@pytest.mark.parametrize("seats", ["shadow owner gate", "owner gate"], ids=["shadow_too", "control_shadow_runs"])
def test_a_stall_from_which_only_the_owner_returns_is_on_record_in_full(world, seats):
    _, site, _ = start_acme(world, hosts=4, io_nodes=4)
    seated = site.customer("acme")
    for seat in seats.split():
        site.processes[seated[seat]].signal(signal.SIGSTOP)
    time.sleep(4)
    site.processes[seated["owner"]].signal(signal.SIGCONT)
    time.sleep(6)
    assert sum(row.get("outage_s", 0) for row in effects_on(site, "acme")) > 3, "the outage on record is too short"
