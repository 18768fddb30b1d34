"""A route that a router has been told is withdrawn must not be announced again, if nobody has announced it again.

Two customers of one site are one VPN. `near` announces a route and 20,000 others, and withdraws the first as soon as
`far` has it. The trigger is that the host of border A is paused meanwhile, for 0.3 s, or crashes silently;
or that the host of its shadow is paused, which holds up all that it sends."""

import signal
import time
from contextlib import closing

import pytest
from borders import BehindBorders
from large_tables import TableReflector, TableRouter, announcements, nlri_of, withdrawals
from world import eventually

pytestmark = pytest.mark.alone

OTHERS = 20_000


def start(net):
    site = net.site
    near, far = (net.add_customer(name).add_router(asn, daemon=TableRouter, families=["ipv4"])
                 for name, asn in (("near", 65001), ("far", 65002)))
    for link in net.links:
        link.router.serve(link.neighbour["asn"], [link.session], link.theirs)
    far.router.watched = {nlri_of(0)}
    site.perch("drain host-6")
    net.apply()
    net.wait_until_well()
    site.perch("undrain host-6")
    site.perch("move border:a --to host-6")  # which then holds nothing else
    net.wait_until_well()
    time.sleep(1)
    return near, far


@pytest.mark.parametrize("fault", ["pause", "crash", None], ids=["pause", "crash", "control"])
def test_a_withdrawn_route_stays_withdrawn(world, fault):
    with closing(BehindBorders(world, reflector=TableReflector, hosts=7, addresses=[])) as net:
        site = net.site
        near, far = start(net)

        if fault == "crash":
            site.kill("host-6", silently=True)
        elif fault:
            site.processes["host-6"].signal(signal.SIGSTOP)
        began = time.monotonic()
        near.router.send(announcements(near, 0, 1))
        while not far.router.news and time.monotonic() < began + 5:
            time.sleep(0.001)
        near.router.send(announcements(near, 1, OTHERS))
        time.sleep(0.08)
        near.router.send(withdrawals(0, 1))
        if fault == "pause":
            time.sleep(max(0, began + 0.3 - time.monotonic()))
            site.processes["host-6"].signal(signal.SIGCONT)
        time.sleep(5)
        print([(round(1000 * (at - began)), kind) for at, _, kind in far.router.news], "in ms")
        assert near.router.endings == far.router.endings == []
        assert [kind for *_, kind in far.router.news] == ["announced", "withdrawn"]


def test_a_replaced_route_stays_replaced_while_a_borders_shadow_is_silent(world):
    with closing(BehindBorders(world, reflector=TableReflector, hosts=7, addresses=[])) as net:
        near, far = start(net)
        net.site.perch(f"move border:a --to {net.site.customer('border:a')['shadow']}")
        net.wait_until_well()
        assert net.site.customer("border:a")["shadow"] == "host-6"
        shadow = net.site.processes["host-6"]
        shadow.signal(signal.SIGSTOP)
        for count, tag in enumerate((1000, 2000), 1):
            near.router.send(announcements(near, 0, 1, tag))
            eventually(lambda: len(far.router.news) >= count)
        near.router.send(withdrawals(0, 1))
        eventually(lambda: far.router.news[-1][-1] == "withdrawn")
        shadow.signal(signal.SIGCONT)
        time.sleep(3)  # for whatever border A has kept back
        assert [kind for *_, kind in far.router.news] == ["announced", "announced", "withdrawn"]
