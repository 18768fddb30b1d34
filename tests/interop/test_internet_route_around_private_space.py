"""A spoke reaches the rest of its VPN by its hub's default route. An upstream router leaks a short prefix."""

from contextlib import closing

from border_network import FLOWS, INTERNET, Flows, Network, Sink, vpn
from world import eventually

PUBLIC, PRIVATE = "203.0.113.0/24", "192.168.0.0/16"


def arrivals_at_hub_and_upstream(world, leaked):
    with closing(Network(world)) as net:
        net.borders["ams"]["internet_targets"] = INTERNET
        upstream = net.add("north", "0.0.0.0/0", leaked, internet="gateway", asn=3356)
        hub = net.add("hub", "0.0.0.0/0", tenant="bank", vpn=vpn(1))
        spoke = net.add("spoke", PUBLIC, tenant="bank", vpn=vpn(1), internet="full", public_prefixes=[PUBLIC])
        sinks = Sink(hub.router.machine, PRIVATE), Sink(upstream.router.machine, PRIVATE)
        net.apply()
        net.wait_until_healthy()
        eventually(lambda: leaked in net.site.perch("show routes spoke"))
        return {source: Flows(spoke.router.machine, source).arrivals("192.168.1", *sinks, wait_s=2)
                for source in ("10.1.0.1", "203.0.113.1")}


def test_packets_for_private_addresses_stay_in_the_vpn(world):
    assert arrivals_at_hub_and_upstream(world, "192.0.0.0/8") == {"10.1.0.1": [FLOWS, 0], "203.0.113.1": [FLOWS, 0]}


def test_control_they_do_if_the_leak_is_the_private_prefix_itself(world):
    assert arrivals_at_hub_and_upstream(world, PRIVATE) == {"10.1.0.1": [FLOWS, 0], "203.0.113.1": [FLOWS, 0]}
