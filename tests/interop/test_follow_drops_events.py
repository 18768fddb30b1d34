"""`perch events --follow` is to "go on printing them as they happen". It should print them all, or say that it has
not."""

import json
import time

import pytest
from backbone import Backbone
from night_shift import wait_until_protected
from routers import Bird
from world import eventually

pytestmark = pytest.mark.long


def follow_a_drain(world, reader):
    """Returns how many moves were printed, how many the site lists, and what was said on stderr."""
    backbone = Backbone(world, Bird, hold_s=90)
    site = backbone.site
    core = {"vni": 100, "switches": backbone.core_switches, "subnet": "100.64.0.0/16",
            "sandbox_addresses": "100.64.128.0/17"}
    site.apply({"site": {"name": "test", "asn": 64500, "core": core},
                "customers": [{"name": f"c{number}"} for number in range(1000)]})
    wait_until_protected(site)
    world.start("follow", "sh -c 'perch --config site/admin.yaml events --follow --json --limit 1 2>complaints"
                          f" | ({reader}) >followed'")
    time.sleep(2)
    site.perch("drain host-0")
    (world.folder / "go-on").touch()
    eventually(lambda: '"drained"' in (world.folder / "followed").read_text())
    time.sleep(1)
    followed = [json.loads(line) for line in (world.folder / "followed").read_text().splitlines()]
    listed = site.json("events --kind moved")

    def count(events):
        return sum(event["kind"] == "moved" and event.get("cause") == "drain" for event in events)

    assert listed["earlier"] == 0
    return count(followed), count(listed["events"]), (world.folder / "complaints").read_text()


def test_a_reader_that_pauses_gets_every_event_or_is_told(world):
    printed, listed, complaints = follow_a_drain(world, "until test -e go-on; do sleep 0.1; done; cat")
    assert printed == listed or complaints, f"{printed} of {listed}"


def test_control_a_prompt_reader(world):
    printed, listed, _ = follow_a_drain(world, "cat")
    assert printed == listed
