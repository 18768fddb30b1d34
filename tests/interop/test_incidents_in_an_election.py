"""docs/cli.md: `perch` "tries each controller in turn, for long enough to outlast an election"."""

import pytest
from night_shift import perch, start_acme

pytestmark = pytest.mark.long


def ask_as_the_leader_dies(world, command):
    _, site, _ = start_acme(world, controllers=3)
    site.kill(site.json("status")["leader"])
    return perch(site, command)


def test_incidents_outlasts_an_election(world):
    status, output = ask_as_the_leader_dies(world, "incidents")
    assert status == 0, output


@pytest.mark.parametrize("command", ["events", "nodes"])
def test_control_with_other_commands(world, command):
    status, output = ask_as_the_leader_dies(world, command)
    assert status == 0, output
