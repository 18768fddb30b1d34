"""One revision turns a static summary into an aggregate. Both configs announce it, yet it is withdrawn."""

import time
from contextlib import closing

import pytest
from scripted_site import Network
from world import eventually

pytestmark = pytest.mark.long

SUMMARY = "20.1.0.0/16"
STATIC = {"static_routes": [{"prefix": SUMMARY}], "aggregates": []}
AGGREGATE = {"static_routes": [], "aggregates": [SUMMARY]}


@pytest.mark.known_bug("RB3", r"each.losses\(began\)")
@pytest.mark.parametrize("steps", [[AGGREGATE], [STATIC | {"aggregates": [SUMMARY]}, AGGREGATE]],
                         ids=["one_revision", "control"])
def test_the_summary_is_never_withdrawn(world, steps):
    with closing(Network(world)) as net:
        acme = net.add("acme", "20.1.1.0/24", **STATIC)
        net.start()
        peers = acme.router, *net.sessions
        eventually(lambda: all({SUMMARY} <= each.prefixes() for each in peers)
                   and "20.1.1.0/24" in net.sessions[0].prefixes())
        time.sleep(1)
        began = time.monotonic()
        for step in steps:
            acme.config.update(step)
            net.apply()
            time.sleep(2)
        assert all(SUMMARY in each.prefixes() for each in peers)
        assert [each.losses(began) for each in peers] == [[], [], []]
