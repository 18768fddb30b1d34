"""The standby has not heard its gate for long, bills have been read meanwhile, and then gate and leader crash."""

import time
from contextlib import closing

import pytest
from border_network import Network
from earlier_builds import RELEASE_0_2_1, programs_of
from recoveries import wait_until_protected
from test_billing_is_whole import Billed
from world import BIN, eventually

pytestmark = pytest.mark.long


def reading(billed):
    shown = billed.site.json("show circuits acme")
    circuit = next(each for each in shown["circuits"] if each["vni"] == billed.east.vni)
    return circuit["sent_packets"], circuit["discontinuity_time_ms"]


def readings_around_the_crash(billed, meanwhile=lambda: None):
    site = billed.site
    with billed.stream():
        time.sleep(2)
        placed = site.customer("acme")
        site.world.run("nft -f -", stdin=f"""table ip cut {{ chain arrivals {{ type filter hook input priority 0;
            ip saddr {site.addresses[placed["gate"]]} ip daddr {site.addresses[placed["standby"]]} drop; }}; }}""")
        time.sleep(3)
        meanwhile()
        time.sleep(3)
    before = eventually(lambda: reading(billed))
    assert site.customer("acme")["gate"] == placed["gate"]
    site.kill(placed["gate"], "controller-0")
    site.world.run("nft delete table ip cut")
    site.start("controller-0")
    site.start(placed["gate"])
    return before, eventually(lambda: reading(billed))


def restart(site, name):
    site.kill(name)
    site.start(name)
    eventually(lambda: site.json("nodes"))


@pytest.mark.parametrize("occasion", [
    "nothing", "an_election", pytest.param("a_move", marks=pytest.mark.known_bug("GK4b", "they started from zero"))])
def test_counters_go_on(world, occasion):
    with closing(Network(world)) as net:
        billed = Billed(net)
        meanwhile = {"nothing": lambda: None, "an_election": lambda: restart(net.site, "controller-0"),
                     "a_move": lambda: net.site.move("acme")}[occasion]
        (before, since), (after, now_since) = readings_around_the_crash(billed, meanwhile)
        assert after >= before or now_since != since, "a counter fell with no mark"
        assert now_since == since, "they started from zero"


def test_no_counter_falls_that_a_gate_of_the_last_release_has_shown(world):
    with closing(Network(world)) as net:
        site = net.site
        site.perchd = programs_of(RELEASE_0_2_1) / "perchd"
        restart(site, "io-0")
        site.perchd = BIN / "perchd"
        billed = Billed(net)
        eventually(lambda: site.perch("move acme --to io-0"))
        wait_until_protected(site)
        (before, since), (after, now_since) = readings_around_the_crash(billed)
        assert after >= before or now_since != since, "a counter fell with no mark"
