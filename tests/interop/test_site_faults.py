"""What an operator sees and does when a gate and a host are lost together, and what limits do on a running site."""

import json
import time
from contextlib import closing

import pytest
from backbone import Backbone
from hosts import Host
from routers import Bird, Route
from world import eventually


def waiting(site):
    status = json.loads(site.perch("status --json", check=False))
    return [problem for problem in status["problems"] if problem["kind"] == "waiting_for_fence"]


@pytest.mark.parametrize("word_of", ["operator", "hook"])
def test_a_customer_waits_for_proof_that_its_gate_and_owner_are_off(world, word_of):
    with closing(Backbone(world, Bird)) as backbone:
        site = backbone.site
        if word_of == "hook":
            world.run("cat >>site/controller-0/node.yaml", stdin="""power_status_command: 'cat "$1.power"'\n""")
            site.kill("controller-0")
            site.start("controller-0")
            eventually(lambda: all(node["state"] == "up" for node in site.json("nodes")["nodes"]))
        customer = backbone.add_customer("acme")
        near, far = customer.add_router(65001), customer.add_router(65002)
        backbone.start()
        eventually(lambda: site.customer("acme")["protected"])
        lost = sorted(site.customer("acme")[part] for part in ("owner", "gate"))
        for node in lost:
            world.run(f"echo on >{node}.power")

        site.kill(*lost, silently=True)
        eventually(lambda: [sorted(problem["nodes"]) for problem in waiting(site)] == [lost])
        command = f"perch fence {' '.join(lost)}"
        text = site.perch("status", check=False)
        assert "acme" in text and command in text
        time.sleep(3)  # the hook has been asked, and has said "on"
        assert site.customer("acme")["state"] == "waiting"

        if word_of == "hook":
            world.run(f"echo off | tee {lost[0]}.power {lost[1]}.power")
        else:
            site.perch(command.removeprefix("perch "))
        near.router.announce(Route("10.1.0.0/16"))
        backbone.expect_prefixes(far.router, "10.1.0.0/16")
        assert not waiting(site)


def test_data_beyond_a_customers_limit_ends_at_the_gate(world):
    with closing(Backbone(world, Bird)) as backbone:
        site, acme = backbone.site, backbone.add_customer("acme", limits={"data_pps": 50})
        west, east = Host(backbone, acme, 1), Host(backbone, acme, 2)
        backbone.start()
        eventually(lambda: west.run(f"ping -c 1 -W 1 {east.address['ipv4']}"))
        west.run(f"ping -q -l 200 -c 200 -W 1 {east.address['ipv4']}", check=False)
        eventually(lambda: sum(node.get("counters", {}).get("dropped_data_limit", 0)
                               for node in site.json("nodes")["nodes"]) >= 100)
        backbone.assert_no_reset()
