"""A gate hangs, and its EVPN routes linger. Its customer is deleted, and a new one has the same MAC address."""

import signal

import pytest
from evpn_fabric import Fabric
from test_evpn import reach, wait_for_leaf
from world import eventually

pytestmark = pytest.mark.long


@pytest.mark.parametrize("hangs", [True, False], ids=["hung_gate", "control"])
def test_a_new_customer_with_a_deleted_ones_mac_address_is_reached(world, hangs):
    fabric = Fabric(world, io_nodes=3)
    fabric.evpn["hold_s"] = 180
    site, host = fabric.site, fabric.add_host("acme", 1)
    fabric.start_as_in_guide()
    fabric.wait_until_protected()
    site.move("acme", "gate")
    gate = wait_for_leaf(fabric, "acme", 1001)
    fabric.wait_until_protected()
    if hangs:
        site.processes[gate].signal(signal.SIGSTOP)
        eventually(lambda: wait_for_leaf(fabric, "acme", 1001) != gate)
        eventually(lambda: site.customer("acme")["protected"] and site.customer("acme")["standby"] != gate)
    reach(host, "10.1.1.1")

    site.perch("delete customer acme")
    fabric.apply()
    eventually(lambda: site.customer("acme")["state"] == "serving")

    def is_reached():
        assert " 1 received" in host.run("ping -n -c 1 -W 1 10.1.1.1", check=False), "the new customer is dark"

    eventually(is_reached, within_s=15)
