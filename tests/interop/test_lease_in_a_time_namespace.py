"""A gate that has been replaced forwards nothing, also if its process had a boot clock of its own, as in a
container."""

import time
from contextlib import closing

import pytest
from recording_switch import Switch, settled_seats, spread_backbone, two_offices
from routers import Bird
from world import REAL_ROOT, eventually

pytestmark = pytest.mark.skipif(not REAL_ROOT, reason="kernel programs need root")


def play(world, offset_s, floods):
    wrappers = {name: f"unshare --time --boottime={offset_s}" for name in ("io-0", "io-1")}
    network = spread_backbone(world, Bird, wrappers=wrappers)
    site = network.site
    with closing(Switch(world, site.io_addresses)) as switch:
        acme = two_offices(network, switch)
        flow = switch.flow(3000, "10.1.1.2", "10.2.0.2")
        network.start()
        old = settled_seats(site)["gate"]
        eventually(flow.flows)

        site.kill(old)
        eventually(lambda: site.customer("acme")["gate"] != old and flow.flows())
        acme.config["acls"] = [{"name": "closed", "rules": [{"action": "deny"}]}]
        acme.config["circuits"][0]["acl_in"] = "closed"
        network.apply()  # and waits until it is in effect

        switch.learned.clear()  # as when the switch restarts, or its entry ages
        switch.floods = floods
        since = time.monotonic()
        time.sleep(5)
        passed = flow.delivered(since, time.monotonic())
        senders = {node for number in passed for _, _, node in flow.arrivals[number]}
        assert len(
            passed
        ) == 0, f"{len(passed)} denied packets were forwarded by {senders}; the dead gate is {site.addresses[old]}"


@pytest.mark.parametrize("floods", [False, True], ids=["learning", "nolearning"])
def test_a_dead_gate_whose_boot_clock_was_ahead_forwards_nothing(world, floods):
    play(world, offset_s=3600, floods=floods)


def test_control_no_offset(world):
    play(world, offset_s=0, floods=True)
