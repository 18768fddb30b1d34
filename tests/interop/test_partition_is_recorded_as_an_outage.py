"""docs/seeing.md: `was_down` is "no working sandbox or gate for OUTAGE". One that was only out of hearing had both."""

import time

import pytest
from hosts import Ping
from night_shift import effects_on, start_acme, wait_until_protected

pytestmark = pytest.mark.long


def outages_after_a_partition(world, spare_is_with_controller):
    backbone, site, acme = start_acme(world, hosts=4)
    seated = site.customer("acme")
    spare = [name for name in site.names("host") if name not in (seated["owner"], seated["shadow"])][-1]
    near = ["controller-0"] + [spare] * spare_is_with_controller
    here = ", ".join(site.addresses[name] for name in near)
    there = ", ".join(address for name, address in site.addresses.items() if name not in near)
    ping = Ping(acme.links[0].router.machine, "10.0.2.2", interval_s=0.05)
    world.run("nft -f -", stdin=f"""table ip cut {{ chain arrivals {{ type filter hook input priority 0;
        ip saddr {{ {here} }} ip daddr {{ {there} }} drop; ip saddr {{ {there} }} ip daddr {{ {here} }} drop; }}; }}""")
    time.sleep(12)
    world.run("nft delete table ip cut")
    wait_until_protected(site)
    time.sleep(3)

    print(ping.stop(), "pings, all answered")
    backbone.assert_no_reset()
    assert site.customer("acme")["epoch"] == seated["epoch"]
    print(site.perch("incidents"), site.perch("events"))
    rows = [row for row in effects_on(site, "acme") if row["effect"] in ("was_down", "is_down")]
    return rows + [event for event in site.json("events")["events"] if event["kind"] == "recovered"]


def test_a_customer_that_lost_no_packet_was_not_down(world):
    assert outages_after_a_partition(world, spare_is_with_controller=True) == []


def test_control_the_controller_is_alone_on_its_side(world):
    assert outages_after_a_partition(world, spare_is_with_controller=False) == []
