"""`perch events --follow` prints the end of a session that `perch events` lists."""

import json
import time

import backbone
import pytest
from borders import BehindBorders
from recording_switch import SpreadSite
from world import eventually

pytestmark = pytest.mark.long

PERCH = "perch --config ../site/admin.yaml"


@pytest.mark.parametrize("after_s", [0, 5], ids=["before_the_election", "control_after_the_election"])
def test_a_session_ends_after_the_leader_has_lost_power(world, monkeypatch, after_s):
    monkeypatch.setattr(backbone, "Site", SpreadSite)
    network = BehindBorders(world, controllers=3)
    site = network.site
    link = network.add_customer("acme").add_router(65001)
    network.start()
    network.wait_until_well()
    operator = world.machine("operator")
    follower = operator.start("follower", f"{PERCH} events --follow --json")
    time.sleep(3)

    def printed():
        lines = follower.log.read_text().split("\n")[:-1]
        return [(each["kind"], each.get("customer")) for each in map(json.loads, filter(is_json, lines))]

    leader = site.json("status")["leader"]
    world.run(f"ip link set {leader} nomaster")
    site.kill(leader)
    time.sleep(after_s)
    link.router.kill()

    eventually(lambda: "bgp_down" in operator.run(f"{PERCH} events --customer acme"))
    operator.run(f"{PERCH} drain host-0")
    eventually(lambda: ("drained", None) in printed())  # so the follower has caught up
    assert ("bgp_down", "acme") in printed()


def is_json(line):
    return line.startswith("{")
