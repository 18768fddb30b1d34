"""A hub on another PE has a target for each of its spokes. When the reflectors close their sessions for good, the
one spoke that is in this site must soon lose its route."""

import re
import time
from contextlib import closing

import pytest
import speaker as bgp
from scripted_router import vpn_update
from scripted_site import Network, seconds_until
from world import eventually

SPOKES, PE, PREFIX = 20_000, "100.64.0.9", "10.7.0.0/24"


def lose_the_hub(world, distinct):
    """How many seconds the route stays, and the hosts' longest step meanwhile, in ms of CPU."""
    with closing(Network(world)) as net:
        router = net.add("spoke").router
        net.start()
        hub = b"".join(
            vpn_update([f"20.{n >> 8}.{n & 255}.0/24"], 777, [1000 + n * distinct], PE) for n in range(SPOKES))
        net.reflect("table", hub + vpn_update([PREFIX], 777, [1], PE))
        eventually(lambda: PREFIX in router.prefixes())
        logs = [net.site.processes[host].log for host in net.site.names("host")]
        lengths = [len(log.read_text()) for log in logs]
        for reflector in net.sessions:
            reflector.is_away = True
            reflector.send(bgp.message(bgp.NOTIFICATION, b"\6\x09\6\2"))
        waited = seconds_until(lambda: PREFIX not in router.prefixes(), 140)
        time.sleep(3)  # for the rest of the hub to go
        news = "".join(log.read_text()[length:] for log, length in zip(logs, lengths))
        return waited, max(map(int, re.findall(r"cpu_ms=(\d+)", news)), default=0)


@pytest.mark.alone
@pytest.mark.parametrize("distinct", [True, False], ids=["a_target_each", "control"])
def test_a_lost_hubs_route_is_withdrawn(world, distinct):
    waited, _ = lose_the_hub(world, distinct)
    assert waited < 2


@pytest.mark.long
def test_a_lost_hub_takes_short_steps(world):
    _, longest_ms = lose_the_hub(world, distinct=True)
    assert longest_ms <= 5, "a long step"
