"""A provisioning program has run away, and keeps applying a customer that is stored already. An admin confirms a
trial."""

import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from api_requests import SITE, Api, new_token, run_perch
from perch_site import Site

pytestmark = pytest.mark.long

UNCHANGED = {"customers": [{"name": "bakery"}]}


def failed_commands(world, connections):
    site = Site(world, hosts=2, io_nodes=1, controllers=3)
    site.apply({"site": SITE, **UNCHANGED})
    token, stop, failures = new_token(site, "robot", "provisioner"), threading.Event(), []

    def repeat():
        robot, count = Api(site, token), 0
        while not stop.is_set() and count < 20_000:
            count += robot.change("POST", "/v1/apply", UNCHANGED)[0] in (200, 409, 429, 503)
        return count

    with ThreadPoolExecutor(16) as pool:
        loops = [pool.submit(repeat) for _ in range(connections)]
        try:
            stop.wait(1)
            for number in range(10):
                run_perch(site, "apply -f - --confirm-within 5m", f"customers: [{{name: new-{number}}}]")
                failures += run_perch(site, "confirm").stderr.splitlines()
        finally:
            stop.set()
    print([each.result() for each in loops], len(failures))
    return failures


def test_a_flood_of_empty_applies_fails_no_confirmation(world):
    assert failed_commands(world, 8) == []


def test_control_with_no_flood(world):
    assert failed_commands(world, 0) == []
