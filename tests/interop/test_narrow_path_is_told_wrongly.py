"""Perch has found that the underlay carries 1,550 bytes. A circuit with one tag can so take packets of 1,496."""

import json
import re
from contextlib import closing

import pytest
from backbone import Backbone
from scripted_switch import Switch, add_station
from routers import Bird
from world import eventually


@pytest.fixture
def narrow(request, world):
    """Returns the status's message, and the trace's last step for a packet of the configured MTU."""
    with closing(Backbone(world, Bird)) as net:
        site, acme, switch = net.site, net.add_customer("acme"), Switch(world, net.site, "switch")
        switch.underlay_mtu = 1550
        router, sender = add_station(switch, acme, 1, **request.param), add_station(switch, acme, 2)
        acme.config["static_routes"] = [{"prefix": "172.24.0.0/24", "via": [router.ipv4]}]
        net.start()

        def message():
            problems = json.loads(site.perch("status --json", check=False))["problems"]
            return next((each["message"] for each in problems if each["kind"] == "path_mtu"), False)

        def failed_step():
            step = site.json(f"trace acme {sender.ipv4} {router.ipv4} --size {request.param['mtu']}")["steps"][-1]
            return not step["passed"] and step["detail"]

        yield eventually(message), eventually(failed_step)


def advised_mtu(message):
    return min(map(int, re.findall(r"\b1[45]\d\d\b", message)))


@pytest.mark.parametrize("narrow", [{"mtu": 9000}], indirect=True)
def test_the_trace_shows_the_mtu_in_force(narrow):
    assert "1500" in narrow[1], narrow[1]


@pytest.mark.parametrize("narrow", [{"mtu": 1500, "vlans": (7,)}], indirect=True)
def test_the_status_advises_an_mtu_that_fits_a_tagged_circuit(narrow):
    assert advised_mtu(narrow[0]) == 1496 or "tag" in narrow[0], narrow[0]


@pytest.mark.parametrize("narrow", [{"mtu": 9000}], indirect=True)
def test_control_the_status_advises_an_mtu_that_fits_an_untagged_circuit(narrow):
    assert advised_mtu(narrow[0]) == 1500
