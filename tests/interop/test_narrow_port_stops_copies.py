"""One host's switch port has been left at an MTU of 1,500, and drops longer frames silently. The machines have the
package's sysctl. Between nodes that is to cost only speed."""

import time
from contextlib import closing

import backbone
import pytest
from border_network import Network
from recoveries import announce_many
from spread_site import MachineSite, comes_to_pass

pytestmark = pytest.mark.long


@pytest.fixture
def net(world, monkeypatch):
    monkeypatch.setattr(backbone, "Site", MachineSite)

    def prepare(site):
        for machine in site.machines.values():  # without offloads a veth carries what a wire would
            machine.run("""sysctl -qw net.ipv4.tcp_mtu_probing=1
                ethtool -K uplink tso off gso off tx-udp-segmentation off""")

    with closing(Network(world, hosts=4, prepare=prepare)) as net:
        net.link = net.add("acme", "10.1.0.0/16")
        net.apply()
        net.wait_until_healthy()
        yield net


def narrow(net, name, is_told=False):
    behind = net.site.machines[name]
    if is_told:
        behind.run("ip link set uplink mtu 1500")
    for machine in net.site.machines.values():
        source = "iifname uplink" if machine is behind else f"ip saddr {behind.address}"
        machine.run("nft -f -", stdin=f"""table ip narrow {{ chain arrivals {{
            type filter hook prerouting priority -450; {source} ip length > 1500 drop; }}; }}""")
    time.sleep(8)


def is_protected_and_drained(net, is_told):
    name = net.site.customer("acme")["owner"]
    narrow(net, name, is_told)
    announce_many(net.link, 2000)
    time.sleep(5)
    is_protected = comes_to_pass(lambda: net.site.customer("acme")["protected"], 30)
    said = net.world.run(f"timeout 40 perch --config site/admin.yaml drain {name} 2>&1 || echo exit $?")
    print(f"seen: protected: {is_protected}; the drain said {said!r}")
    return is_protected, "safe to switch off" in said


def test_its_customer_is_protected_and_can_be_moved_after_a_burst_of_routes(net):
    assert is_protected_and_drained(net, is_told=False) == (True, True)


def test_control_the_hosts_own_device_has_that_mtu(net):
    assert is_protected_and_drained(net, is_told=True) == (True, True)
