"""docs/seeing.md: `was_down` is "no working sandbox or gate for OUTAGE", and `failed_over` that "its shadow or standby
took over". An incident is a fault, with its time and causes."""

import time

import pytest
from night_shift import effects_on, start_acme, wait_until_protected

pytestmark = pytest.mark.long


def lose_both_io_nodes(world, apart_s, down_s):
    """Returns the customer's last row in the incidents, and how long after the fault that incident is dated."""
    _, site, _ = start_acme(world, hold_s=90)
    seated = site.customer("acme")
    fault_at = time.time()
    if apart_s:
        site.kill(seated["gate"])
        time.sleep(apart_s)
        site.kill(seated["standby"])
    else:
        site.kill(seated["standby"], seated["gate"])
    time.sleep(down_s)
    for name in site.names("io"):
        site.start(name)
    wait_until_protected(site)
    time.sleep(2)
    print(site.perch("incidents"))
    row = effects_on(site, "acme")[-1]
    assert row["outage_s"] >= down_s
    return row, row["unix_ms"] / 1000 - fault_at


def test_ten_seconds_with_no_gate_are_not_called_a_failover(world):
    row, _ = lose_both_io_nodes(world, apart_s=3, down_s=10)
    assert row["effect"] == "was_down"


def test_a_long_outage_is_dated_by_its_fault(world):
    row, late_s = lose_both_io_nodes(world, apart_s=0, down_s=30)
    assert late_s < 3 and len(row["causes"]) == 2, row


def test_control_a_short_outage_with_no_failover_before_it(world):
    row, late_s = lose_both_io_nodes(world, apart_s=0, down_s=10)
    assert row["effect"] == "was_down" and late_s < 3 and len(row["causes"]) == 2, row
