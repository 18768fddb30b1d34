"""`perch nodes` names the hook at which an I/O node really forwards, also after its uplink device was made again."""

import time
from contextlib import closing

import pytest
from recording_switch import Switch, settled_seats, spread_backbone, two_offices
from routers import Bird
from world import REAL_ROOT, UNDERLAY_MTU, eventually

pytestmark = [pytest.mark.long,
              pytest.mark.skipif(not REAL_ROOT, reason="kernel programs need root")]


def play(world, is_made_again):
    network = spread_backbone(world, Bird)
    site = network.site
    with closing(Switch(world, site.io_addresses)) as switch:
        two_offices(network, switch)
        flow = switch.flow(3000, "10.1.1.2", "10.2.0.2", padding=1000)
        network.start()
        node = settled_seats(site)["standby"]
        machine = site.machines[node]

        if is_made_again:  # as `ifdown` and `ifup` do with a bond or a VLAN, and a driver's reload with a card
            world.run(f"""ip link delete {node}
                ip link add {node} mtu {UNDERLAY_MTU} type veth peer uplink mtu {UNDERLAY_MTU} netns {node}
                ip link set {node} master underlay up""")
            machine.run(f"ip address add {machine.address}/24 dev uplink")
        else:
            machine.run("ip link set uplink down")
        machine.run("ip link set uplink up")
        time.sleep(10)
        settled_seats(site)
        site.perch(f"move acme --to {node}")
        time.sleep(15)  # a new gate may look at every frame for 13 s

        machine.run("nft -f -", stdin="""table ip seen { chain up { type filter hook input priority 0
            udp dport 4789 ip length 1090 counter; }; }""")
        time.sleep(2)
        eventually(flow.flows)
        at_socket = int(machine.run("nft list table ip seen").split("packets ")[1].split()[0])
        row = next(line for line in site.perch("nodes").splitlines() if line.startswith(node))
        assert at_socket == 0 or " udp" in row, f"{at_socket} packets in 2 s went to the node's socket, " \
            f"but: {' '.join(row.split())}"


def test_the_hook_that_is_shown_is_in_use_after_the_device_was_made_again(world):
    play(world, is_made_again=True)


def test_control_the_device_only_goes_down_and_up(world):
    play(world, is_made_again=False)
