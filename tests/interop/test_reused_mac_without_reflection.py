"""KN24 behind a leaf that does not pass one I/O node's routes on to the others."""

import signal
import time

import pytest
from evpn_fabric import Fabric
from test_evpn import internal_config, reach, wait_for_leaf
from world import UNDERLAY, eventually

pytestmark = pytest.mark.long


@pytest.mark.parametrize("reflects", [False, True], ids=["no_reflection", "control"])
def test_a_new_customer_with_a_deleted_ones_mac_address_is_reached(world, reflects):
    fabric = Fabric(world, io_nodes=3)
    site, leaf, host = fabric.site, fabric.leaf, fabric.add_host("acme", 1)
    leaf.start(internal_config(leaf, f"bgp listen range {UNDERLAY} peer-group all",
                               "advertise-all-vni" + "\n  neighbor all route-reflector-client" * reflects))
    fabric.evpn = {"asn": 65000, "peers": [{"address": leaf.address, "asn": 65000}]}  # hold_s is 9
    fabric.apply()
    fabric.wait_until_protected()
    site.move("acme", "gate")
    gate = wait_for_leaf(fabric, "acme", 1001)
    fabric.wait_until_protected()
    site.processes[gate].signal(signal.SIGSTOP)
    eventually(lambda: wait_for_leaf(fabric, "acme", 1001) != gate)
    eventually(lambda: site.customer("acme")["protected"] and site.customer("acme")["standby"] != gate)
    reach(host, "10.1.1.1")

    site.perch("delete customer acme")
    fabric.apply()
    eventually(lambda: site.customer("acme")["state"] == "serving")
    time.sleep(3)

    def is_reached():
        assert " 1 received" in host.run("ping -n -c 1 -W 1 10.1.1.1", check=False), "the new customer is dark"

    try:
        eventually(is_reached, within_s=25)
    finally:
        mac = fabric.mac_of("acme")
        print(gate, site.addresses, fabric.problems(), leaf.vteps_of(1001, mac),
              leaf.ask(f"show bgp l2vpn evpn route vni 1001 mac {mac}"))
