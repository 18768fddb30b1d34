"""Two joined sites each have a customer that is an Internet gateway. One site loses power."""

import time
from contextlib import closing

import pytest
from border_network import FLOWS, INTERNET, Flows, Network, Sink, site_peers
from world import eventually

pytestmark = pytest.mark.long

SIX_PROBES_AND_MORE = 15  # seconds


def seconds_until_the_other_gateway_is_used(world, network):
    with closing(Network(world, ("ams", "fra"))) as net:
        for site, other in ("ams", "fra"), ("fra", "ams"):
            net.borders[site] |= {"peers": site_peers(other), "internet_targets": INTERNET}
        near = net.add("near", "0.0.0.0/0", internet="gateway")
        near.announce("8.0.0.0/9", path=[64999])
        far = net.add("far", "0.0.0.0/0", "8.0.0.0/9", "8.8.8.0/24", site="fra", internet="gateway")
        acme = net.add("acme", "203.0.113.0/24", internet="full", public_prefixes=["203.0.113.0/24"])
        flows = Flows(acme.router.machine, "203.0.113.1")
        sinks = [Sink(link.router.machine, "8.0.0.0/9") for link in (near, far)]
        net.apply()
        net.wait_until_healthy()
        eventually(lambda: flows.arrivals(network, *sinks) == [0, FLOWS])
        time.sleep(5)

        fra, lost_at = net.sites["fra"], time.monotonic()
        fra.kill(*fra.addresses, silently=True)
        eventually(lambda: flows.arrivals(network, *sinks) == [FLOWS, 0], within_s=125)
        print(f"seen: all flows had moved after {time.monotonic() - lost_at:.0f} s")
        return time.monotonic() - lost_at


def test_the_dead_gateway_is_left_for_a_prefix_that_only_it_had(world):
    assert seconds_until_the_other_gateway_is_used(world, "8.8.8") < SIX_PROBES_AND_MORE


def test_control_it_is_left_for_a_prefix_that_both_have(world):
    assert seconds_until_the_other_gateway_is_used(world, "8.1.1") < SIX_PROBES_AND_MORE
