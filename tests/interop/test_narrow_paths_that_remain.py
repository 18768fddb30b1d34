"""Narrow paths that TCP's search for a size cannot mend, because Perch's own segments are not what is lost."""

import time
from contextlib import closing

import pytest
from borders import GATEWAYS, BehindBorders
from hosts import Host
from tables import random_table
from test_paths import firewall, problems
from world import eventually

pytestmark = pytest.mark.long


@pytest.mark.known_bug("PX2c", "large packets vanish")
def test_a_large_packet_passes_a_narrow_gateway_or_its_sender_is_told(world):
    with closing(BehindBorders(world, addresses=GATEWAYS)) as net:
        west, east = (Host(net, net.add_customer(name, advertise_connected=True), n)
                      for n, name in enumerate(("west", "east"), 1))
        net.start()
        eventually(lambda: west.reaches(east.address["ipv4"], "-s 1472 -M do"))
        for gateway in net.gateways:
            gateway.run("ip link set vx100 mtu 1500")
        answers = "".join(west.ping(east.address["ipv4"], "-s 1472 -M do") for _ in range(3))
        assert " 1 received" in answers or "mtu" in answers, f"large packets vanish:\n{net.site.perch('status')}"


@pytest.mark.known_bug("G614b", "the session was reset")
def test_a_routers_table_arrives_once_its_path_is_known_to_be_narrow(world):
    with closing(BehindBorders(world, addresses=GATEWAYS, io_apart=True)) as net:
        site = net.site
        router = net.add_customer("acme").add_router(65001).router
        net.start()
        net.wait_until_well()
        gate, connections = site.customer("acme")["gate"], router.connections()
        for machine in site.machines[gate], router.machine:
            machine.run("ethtool -K uplink tx off gso off")
        firewall(router.machine, "input", f"ip saddr {site.addresses[gate]} meta length > 1400 drop")
        firewall(router.machine, "output", f"ip daddr {site.addresses[gate]} meta length > 1400 drop")
        eventually(lambda: gate in "".join(problems(site, "path_mtu")))

        router.announce(*random_table(1, 3000))
        time.sleep(2 * net.hold_s)
        assert router.connections() == connections, "the session was reset"
