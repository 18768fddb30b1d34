"""Packets that the kernel forwards take the next hop that the machine's routes give them, as the node's probes do."""

import re
import time

import pytest
from hosts import Host
from spread_site import machine_backbone, settled
from routers import Bird
from world import REAL_ROOT, eventually

pytestmark = [pytest.mark.long,
              pytest.mark.skipif(not REAL_ROOT, reason="kernel programs need root")]


def build(world, fast_path):
    network = machine_backbone(world, Bird, hosts=2, fast_path=fast_path)
    acme = network.add_customer("acme")
    link, office = acme.add_router(65001), Host(network, acme, 1)
    spines = [world.machine(f"spine-{number}") for number in range(2)]
    for spine in spines:
        spine.run("cd /proc/sys/net/ipv4; echo 1 > ip_forward; echo 0 | tee conf/*/send_redirects")
    return network, link, office, spines


def take_a_spine_out(world, fast_path):
    network, link, office, spines = build(world, fast_path)
    network.start()
    gate, switch = network.site.machines[settled(network.site, "acme")["gate"]], link.router.machine.address
    eventually(lambda: office.reaches(link.theirs["ipv4"]))
    time.sleep(10)  # a new gate may look at every frame for 13 s

    ping = office.machine.start("ping", f"ping -n -D -i 0.005 -w 10 {link.theirs['ipv4']}")
    for _ in range(3):
        gate.run(f"""ip nexthop replace id 1 via {spines[0].address} dev uplink
            ip nexthop replace id 2 via {spines[1].address} dev uplink
            ip nexthop replace id 3 group 1/2
            ip route replace {switch} nhid 3""")
        time.sleep(0.2)
        in_use = 0 if f"via {spines[0].address} " in gate.run(f"ip route get {switch} from {gate.address}") else 1
        gate.run(f"ip nexthop delete id {in_use + 1}")
        time.sleep(0.1)
        spines[in_use].run(f"ip route add blackhole {switch}; sleep 2; ip route delete {switch}")
    ping.wait()

    answers = [float(at) for at in re.findall(r"^\[([\d.]+)\] .* ttl=", ping.log.read_text(), re.M)]
    assert max(later - earlier for earlier, later in zip(answers, answers[1:])) < 0.25


def route_vxlan_by_a_rule(world, fast_path):
    network, link, office, (management, spine) = build(world, fast_path)
    site, switch = network.site, link.router.machine.address
    management.run(f"ip route add blackhole {switch}")
    for name in site.names("io"):
        site.machines[name].run(f"""ip route add {switch} via {management.address}
            ip route add {switch} via {spine.address} table 100
            ip rule add ipproto udp dport 4789 table 100
            ping -n -c 1 {management.address}""")  # as any use of that gateway would, this makes it a known neighbour
    network.start()
    settled(site, "acme")
    time.sleep(10)

    assert link.reaches(link.ours["ipv4"])
    answer = office.run(f"ping -n -q -c 50 -i 0.1 -W 1 {link.theirs['ipv4']}", check=False)
    assert " 0% packet loss" in answer, answer + site.perch("status", check=False)


def test_a_next_hop_that_is_deleted_from_its_group_gets_no_more_packets(world):
    take_a_spine_out(world, "auto")


def test_a_rule_for_the_vxlan_port_is_followed(world):
    route_vxlan_by_a_rule(world, "auto")


def test_control_the_next_hop_is_deleted_under_the_udp_hook(world):
    take_a_spine_out(world, "udp")


def test_control_the_rule_under_the_udp_hook(world):
    route_vxlan_by_a_rule(world, "udp")
