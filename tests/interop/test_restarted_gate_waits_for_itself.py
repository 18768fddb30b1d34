"""A new process at a node's address proves that the old one is gone, also to that new process itself."""

import signal
import time
from contextlib import closing

import pytest
from recording_switch import Switch, comes_to_pass, settled_seats, spread_backbone, two_offices
from routers import Bird
from world import eventually


def play(world, io_nodes, restarted, lost, insecure=False):
    """`restarted` and `lost` are seats. "everything" restarts every node that is not lost."""
    network = spread_backbone(world, Bird, hosts=4, io_nodes=io_nodes, insecure=insecure)
    site = network.site
    with closing(Switch(world, site.io_addresses)) as switch:
        two_offices(network, switch)
        flow = switch.flow(3000, "10.1.1.2", "10.2.0.2")
        network.start()
        seats = settled_seats(site)
        eventually(flow.flows)

        dead = [seats[seat] for seat in lost]
        back = [name for name in site.addresses
                if name not in dead] if restarted == "everything" else [seats[seat] for seat in restarted]
        for name in dead + back:  # so that they all end at one moment
            site.processes[name].signal(signal.SIGSTOP)
        site.kill(*dead, *back)
        for name in back:
            site.start(name)
        began = time.monotonic()
        time.sleep(1)

        is_served = comes_to_pass(flow.flows, within_s=50)
        print(f"served: {is_served}, after {time.monotonic() - began:.1f} s")
        assert is_served, f"no packet 50 s after the restart:\n{site.perch('status', check=False)}"


@pytest.mark.parametrize("lost", ["shadow", "owner"])
def test_a_customer_is_served_after_a_power_cut_from_which_one_host_does_not_return(world, lost):
    play(world, io_nodes=2, restarted="everything", lost=[lost])


def test_a_customer_is_served_when_its_only_io_node_restarts_as_its_shadow_dies(world):
    play(world, io_nodes=1, restarted=["gate"], lost=["shadow"])


def test_control_every_host_returns(world):
    play(world, io_nodes=2, restarted="everything", lost=[])


def test_control_the_same_power_cut_in_a_site_without_certificates(world):
    play(world, io_nodes=2, restarted="everything", lost=["shadow"], insecure=True)
