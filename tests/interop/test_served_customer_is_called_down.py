"""A customer that forwards and routes behind a partition from the controllers is not reported as not being served."""

import time
from contextlib import closing

import pytest
from recording_switch import Switch, settled_seats, spread_backbone, two_offices
from routers import Bird
from world import eventually

pytestmark = pytest.mark.long


def play(world, seats_cut_off):
    network = spread_backbone(world, Bird, hosts=4, io_nodes=3, racks=3)
    site = network.site
    with closing(Switch(world, site.io_addresses)) as switch:
        two_offices(network, switch).add_router(65001)
        flow = switch.flow(3000, "10.1.1.2", "10.2.0.2")
        network.start()
        seats = settled_seats(site)
        eventually(flow.flows)

        nodes = ", ".join(site.addresses[seats[seat]] for seat in seats_cut_off)
        since = time.monotonic()
        site.machines["controller-0"].run("nft -f -", stdin=f"""table ip cut {{
            chain in {{ type filter hook input priority 0; ip saddr {{ {nodes} }} drop; }}
            chain out {{ type filter hook output priority 0; ip daddr {{ {nodes} }} drop; }}; }}""")
        time.sleep(15)
        status = site.perch("status", check=False)

        assert not flow.lost(since, time.monotonic() - 0.5)
        network.assert_no_reset()
        assert "is not being served" not in status, f"no packet and no session was lost, but:\n{status}"


def test_gate_and_owner_are_cut_off_from_the_controllers(world):
    play(world, ["gate", "owner"])


def test_control_only_the_gate_is(world):
    play(world, ["gate"])
