"""Once a narrow detour in the underlay is over, full-size packets pass again, and in one piece (RFC 7348, 4.3)."""

import time

import pytest
from hosts import Host
from spread_site import comes_to_pass, machine_backbone, settled
from routers import Bird
from world import eventually

pytestmark = pytest.mark.long

FULL_SIZE = "-M do -s 1472 -W 1"  # 1,500 bytes with DF


def after_a_detour(world, spine_sends_icmp):
    network = machine_backbone(world, Bird, hosts=2)
    site, acme = network.site, network.add_customer("acme")
    link, office = acme.add_router(65001), Host(network, acme, 1)
    switch, spine = link.router.machine, world.machine("spine")
    spine.run("cd /proc/sys/net/ipv4; echo 1 > ip_forward; echo 0 | tee conf/*/send_redirects")
    for name in site.names("io"):
        site.machines[name].run(f"ip route add {switch.address} via {spine.address}")
    # A switch's chip reassembles nothing.
    switch.run("nft -f -", stdin="""table ip chip { chain arrivals {
        type filter hook prerouting priority -500; iif uplink ip frag-off & 0x3fff != 0 counter drop; }; }""")
    if not spine_sends_icmp:
        spine.run("nft -f -", stdin="""table ip quiet { chain departures {
            type filter hook output priority 0; icmp type destination-unreachable drop; }; }""")
    network.start()
    settled(site, "acme")
    eventually(lambda: office.reaches(link.theirs["ipv4"], FULL_SIZE))

    spine.run(f"ip route add {switch.address} dev uplink mtu lock 1500")
    office.run(f"ping -n -c 10 -i 0.1 {FULL_SIZE} {link.theirs['ipv4']}", check=False)
    spine.run(f"ip route delete {switch.address}")
    time.sleep(5)
    network.assert_no_reset()
    return network, acme, link, office


def send_full_size(world, spine_sends_icmp):
    network, _, link, office = after_a_detour(world, spine_sends_icmp)
    site, switch = network.site, link.router.machine

    def full_size_passes():
        office.run("ip route flush cache")  # the sender forgets whatever it was told
        return office.reaches(link.theirs["ipv4"], FULL_SIZE)

    passes = comes_to_pass(full_size_passes, 60)
    assert office.reaches(link.theirs["ipv4"])
    gate = site.machines[site.customer("acme")["gate"]]
    assert passes, "\n".join([office.ping(link.theirs["ipv4"], FULL_SIZE), site.perch("status", check=False),
                              gate.run(f"ip route get {switch.address}"), switch.run("nft list table ip chip")])


def send_routes(world, spine_sends_icmp):
    network, acme, link, office = after_a_detour(world, spine_sends_icmp)
    acme.config["static_routes"] = [{"prefix": f"10.{100 + n // 250}.{n % 250}.0/24", "via": [office.address["ipv4"]]}
                                    for n in range(600)]
    network.apply()
    time.sleep(25)  # the hold time is 9 s
    print(network.site.perch("show peers acme"), network.site.perch("status", check=False))
    network.assert_no_reset()
    assert len(link.router.prefixes()) >= 600


def test_full_size_packets_pass_after_a_detour_of_two_seconds(world):
    send_full_size(world, spine_sends_icmp=True)


def test_a_session_outlasts_a_large_update_after_that_detour(world):
    send_routes(world, spine_sends_icmp=True)


def test_control_packets_after_a_detour_that_sends_no_icmp(world):
    send_full_size(world, spine_sends_icmp=False)


def test_control_an_update_after_a_detour_that_sends_no_icmp(world):
    send_routes(world, spine_sends_icmp=False)
