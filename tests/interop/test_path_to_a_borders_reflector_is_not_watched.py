"""A reflector on the core subnet, behind a switch of its own, is a router that the config names like any other."""

import json
import time

import pytest
from backbone import REFLECTOR
from borders import BORDERS, GATEWAYS, BehindBorders

pytestmark = pytest.mark.long

# The control also names the reflector's address under `core.gateways`. Nothing else differs.
layouts = pytest.mark.parametrize("gateways", [GATEWAYS[1:], GATEWAYS], ids=["only_a_peer", "control_also_a_gateway"])


def start(world, gateways):
    network = BehindBorders(world, addresses=[REFLECTOR], io_nodes=3, io_apart=True)
    network.core_config["gateways"] = gateways
    network.add_customer("acme").add_router(65001)
    network.start()
    network.wait_until_well()
    time.sleep(3)
    return network


def cut_from_the_reflectors_switch(network, io_node):
    address = network.site.addresses[io_node]
    network.gateways[0].run("nft -f -", stdin=f"""table ip cut {{
        chain in {{ type filter hook input priority 0; ip saddr {address} drop; }}
        chain out {{ type filter hook output priority 0; ip daddr {address} drop; }}; }}""")


def assert_no_reset(network):
    time.sleep(network.hold_s + 2)
    peer = network.site.peers("border:a")[REFLECTOR]
    assert (peer["state"], peer["resets"]) == ("Established", 0), (
        network.site.perch("get borders") + network.site.perch("status", check=False))
    network.assert_no_reset()


@layouts
def test_a_borders_gate_that_loses_its_path_to_the_reflector_hands_over(world, gateways):
    network = start(world, gateways)
    border = network.site.json("get customers")["borders"][0]
    assert border["protected"]
    cut_from_the_reflectors_switch(network, border["gate"])
    assert_no_reset(network)


@layouts
def test_a_sound_switch_with_a_reflector_behind_it_is_no_problem(world, gateways):
    network = start(world, gateways)
    time.sleep(5)
    network.core_config["gateways"] = GATEWAYS
    network.apply()
    time.sleep(2)
    network.core_config["gateways"] = gateways
    network.apply()
    time.sleep(6)
    network.assert_no_reset()
    assert json.loads(network.site.perch("status --json", check=False))["problems"] == []


@layouts
def test_no_drain_takes_a_border_to_a_node_that_lacks_that_path(world, gateways):
    network = start(world, gateways)
    for border in BORDERS:
        network.site.perch(f"move {border} --to io-0")
    network.wait_until_well()
    for io_node in "io-1", "io-2":
        cut_from_the_reflectors_switch(network, io_node)
    time.sleep(3)
    print(network.site.perch("drain io-0 2>&1", check=False))
    assert_no_reset(network)
