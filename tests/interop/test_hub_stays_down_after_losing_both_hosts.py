"""A customer with about a thousand QinQ circuits loses both its hosts. Its replacement must restart the sessions."""

import time
from contextlib import closing

import pytest
from border_network import Network, vpn
from recoveries import own_hosts
from world import eventually

pytestmark = pytest.mark.long

HEAD, BRANCH = "10.1.0.0/24", "10.2.0.0/24"


def add_offices(hub, count, tags):
    """Each has a circuit and a neighbour. Their routers need not be there."""
    switch = hub.router.machine.address
    for number in range(count):
        subnet = f"10.{100 + number // 256}.{number % 256}"
        circuit = {"name": f"office{number}", "vni": 7000, "switches": [switch], "addresses": [f"{subnet}.1/30"]}
        circuit |= {"vlan": 1 + number} if tags == 1 else {"vlan": 10, "inner_vlan": 100 + number}
        hub.config["circuits"].append(circuit)
        hub.config["neighbours"].append({"address": f"{subnet}.2", "asn": 65100, "passive": True})


@pytest.mark.known_bug("QL1", r"no session for 1\d\d s")
@pytest.mark.parametrize("offices, tags", [(1023, 2), (1023, 1), (800, 2)],
                         ids=["qinq", "control_one_tag", "control_fewer_circuits"])
def test_the_sessions_of_a_hub_return_after_both_its_hosts_are_lost(world, offices, tags):
    with closing(Network(world, hosts=6)) as net:
        hub = net.add("hub", HEAD, tenant="bank", vpn=vpn(1))
        branch = net.add("branch", BRANCH, tenant="bank", vpn=vpn(1))
        add_offices(hub, offices, tags)
        net.apply()
        eventually(lambda: hub.router.prefixes() >= {BRANCH} and branch.router.prefixes() >= {HEAD})
        eventually(lambda: net.site.customer("hub")["protected"])
        hosts = own_hosts(net.site, "hub")

        lost_at = time.monotonic()
        net.site.kill(*hosts)
        while not hub.router.events("up", since=lost_at) and time.monotonic() < lost_at + 125:
            time.sleep(0.2)
        took_s = time.monotonic() - lost_at
        gone = [(round(at - lost_at), prefix) for at, _, prefix in branch.router.losses(since=lost_at)]
        print(f"seen: the session was back after {took_s:.0f} s; the branch lost {gone}")
        assert took_s < 30 and not gone, f"no session for {took_s:.0f} s, and the branch lost the live routes {gone}"
