"""`perch ping` toward the backbone, from a sandbox whose first address is routable and advertised."""

from contextlib import closing

from backbone import Backbone
from scripted_switch import Switch, add_station
from hosts import Host
from routers import Bird
from world import eventually


def ping_across_the_vpn(world, second_circuit):
    with closing(Backbone(world, Bird)) as net:
        site, switch = net.site, Switch(world, net.site, "switch")
        near, far = (net.add_customer(name, advertise_connected=True) for name in ("near", "far"))
        add_station(switch, near, 1, addresses=["192.168.1.1/24"])
        add_station(switch, near, 2, addresses=[second_circuit])
        address = Host(net, far, 3).address["ipv4"]
        net.start()
        eventually(lambda: site.perch(f"ping near {address} --source 192.168.1.1"))
        output = site.perch(f"ping near {address} 2>&1", check=False)
        assert "echo reply" in output, output


def test_a_live_host_answers_beside_a_link_local_circuit(world):
    ping_across_the_vpn(world, "169.254.0.1/30")


def test_control_a_live_host_answers_beside_a_routable_circuit(world):
    ping_across_the_vpn(world, "192.168.2.1/30")
