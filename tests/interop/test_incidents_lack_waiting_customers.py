"""docs/seeing.md: `perch incidents` sums up the faults that a customer felt. With `is_down`, "it has yet to recover;
`perch status` says what it waits for"."""

import time

import pytest
from night_shift import effects_on, start_acme
from world import eventually

pytestmark = pytest.mark.long


def effects_of_losing(world, seats, silently):
    _, site, acme = start_acme(world, hosts=3, io_nodes=len(seats) + ("owner" in seats), racks=3)
    seated = site.customer("acme")
    site.kill(*(seated[seat] for seat in seats), silently=silently)
    eventually(lambda: not any(link.router.established() for link in acme.links))
    time.sleep(5)
    assert site.customer("acme")["state"] in ("waiting", "down")
    print(site.perch("incidents"))
    return [row["effect"] for row in effects_on(site, "acme")]


def test_a_customer_whose_gate_and_owner_lost_power_is_down(world):
    assert effects_of_losing(world, ["gate", "owner"], silently=True) == ["is_down"]


def test_control_a_customer_whose_gate_and_standby_lost_power_is_down(world):
    assert effects_of_losing(world, ["gate", "standby"], silently=True) == ["is_down"]
