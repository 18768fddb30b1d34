"""Two BIRDs are Internet gateways and peers of the borders, with BFD. One is switched off: its daemon ends first."""

import time
from contextlib import closing

import pytest
from backbone import ASN
from border_network import BORDERS, FLOWS, INTERNET, Flows, Network, Sink
from routers import Bird
from world import eventually

pytestmark = pytest.mark.long

PUBLIC = "203.0.113.0/24"


def add_gateway(net, number):
    """Returns the daemon, and the count of the tunnels that reach its machine."""
    address, next_hop = f"100.64.0.{number}", f"100.64.1.{number}"
    bird = Bird(net.core_machine(f"pe{number}", address))
    sessions = "".join(
        f"""protocol bgp {{ local {address} as {ASN}; neighbor {border} as {ASN}; direct; passive; bfd on;
        graceful restart on; vpn4 mpls {{ table internet; import all; export all; }}; }}\n"""
        for border in BORDERS["ams"])
    bird.reflect(f"""router id {address}; log stderr all; vpn4 table internet; protocol device {{}}
        protocol bfd {{ interface "*" {{ interval 300 ms; multiplier 3; }}; }}
        protocol static {{ vpn4 {{ table internet; }};
          route {ASN}:{number} 0.0.0.0/0 via {next_hop} mpls 100 {{ bgp_ext_community.add((rt, {ASN}, 902)); }}; }}
        {sessions}""")
    net.borders["ams"]["peers"].append({"address": address, "bfd": {}})
    return bird, Sink(bird.machine, next_hop, port=6635)


def seconds_until_all_flows_arrive(world, daemon_ends_first, within_s=130):
    with closing(Network(world)) as net:
        net.borders["ams"]["internet_targets"] = INTERNET
        (north, at_north), (_, at_south) = add_gateway(net, 8), add_gateway(net, 9)
        office = net.add("acme", PUBLIC, internet="default", public_prefixes=[PUBLIC])
        flows = Flows(office.router.machine, "203.0.113.1")
        net.apply()
        net.wait_until_healthy()
        eventually(lambda: north.ask("show bfd sessions").count(" Up ") == 2)
        eventually(lambda: sum(shares := flows.arrivals("8.8.8", at_north, at_south)) == FLOWS and min(shares) > 0)
        time.sleep(4)

        if daemon_ends_first:
            north.kill()
            time.sleep(0.2)
        with north.machine.cut_off():
            lost_at = time.monotonic()
            while (arrived := flows.arrivals("8.8.8", at_south)[0]) < FLOWS and time.monotonic() < lost_at + within_s:
                pass
            print(f"{arrived} of {FLOWS} flows arrive after {time.monotonic() - lost_at:.1f} s")
            return time.monotonic() - lost_at


def test_a_gateway_whose_daemon_ends_before_its_machine_is_left_within_seconds(world):
    assert seconds_until_all_flows_arrive(world, daemon_ends_first=True) < 5


def test_control_a_gateway_that_just_falls_silent_is_left_within_seconds(world):
    assert seconds_until_all_flows_arrive(world, daemon_ends_first=False) < 5
