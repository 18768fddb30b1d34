"""A gate that loses its path to a switch hands over, and its `failed_over` event must not say that it fell silent."""

import signal
from contextlib import closing

import pytest
from backbone import Backbone
from whole_site import wait_until_protected
from routers import Bird
from world import eventually

pytestmark = pytest.mark.long


def causes_of_failovers(world, fault):
    with closing(Backbone(world, Bird, io_nodes=3, io_apart=True)) as backbone:
        site = backbone.site
        office = backbone.add_customer("acme").add_router(65001)
        backbone.start()
        for _ in range(2):
            wait_until_protected(site, "acme")
            gate = site.customer("acme")["gate"]
            fault(site, gate, office.router.machine)
            eventually(lambda: site.customer("acme")["gate"] != gate)
        causes = [event["cause"] for event in site.json("events --kind failed_over")["events"]]
        print("seen:", causes)
        assert causes
        return causes


def cut_from_the_switch(site, gate, switch):
    switch.run(f"ip route add blackhole {site.addresses[gate]}/32")


def freeze(site, gate, _):
    site.processes[gate].signal(signal.SIGSTOP)


def test_a_gate_that_hands_over_is_not_called_silent(world):
    assert not [cause for cause in causes_of_failovers(world, cut_from_the_switch) if "silent" in cause]


def test_control_a_silent_gate_is(world):
    assert all("silent" in cause for cause in causes_of_failovers(world, freeze))
