"""A gateway is drained as docs/internet.md says: its default route is withdrawn."""

from contextlib import closing

import pytest
from border_network import FLOWS, INTERNET, Flows, Network, Sink
from world import eventually

pytestmark = pytest.mark.long

PUBLIC = "203.0.113.0/24"


def inbound_packets_lost(world, internet):
    with closing(Network(world)) as net:
        net.borders["ams"]["internet_targets"] = INTERNET
        north, _ = (net.add(name, "0.0.0.0/0", "8.8.8.0/24", internet="gateway", asn=3356)
                    for name in ("north", "south"))
        office = net.add("acme", PUBLIC, internet=internet, public_prefixes=[PUBLIC])
        flows, at_office = Flows(north.router.machine, "8.8.8.8"), Sink(office.router.machine, PUBLIC)
        net.apply()
        eventually(lambda: flows.arrivals("203.0.113", at_office) == [FLOWS])

        north.router.retract("0.0.0.0/0")
        # The upstream router sends only for as long as Perch announces the prefix to it.
        lost = flows.lost("203.0.113", at_office, 135, lambda: PUBLIC in north.router.prefixes())
        print("lost", lost, "drops", net.site.json("show circuits acme")["drops"], "problems", net.problems())
        return lost


def test_what_the_internet_still_sends_through_a_drained_gateway_arrives(world):
    assert inbound_packets_lost(world, "default") == 0


def test_control_it_arrives_at_a_customer_with_the_full_table(world):
    assert inbound_packets_lost(world, "full") == 0
