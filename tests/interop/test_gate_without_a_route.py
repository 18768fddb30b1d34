"""A gate that loses its path to a switch hands over to its standby, also if its own kernel refuses to send."""

import time

import pytest
from hosts import Host
from spread_site import machine_backbone, settled
from routers import Bird
from world import eventually

pytestmark = pytest.mark.long


def withdraw_routes(gate, switch):
    """As a routed underlay does when a link fails. From now on sendmsg(2) says ENETUNREACH."""
    gate.run(f"ip route add throw {switch.address}")
    switch.run(f"ip route add throw {gate.address}")


def withdraw_the_gates_route(gate, switch):
    gate.run(f"ip route add throw {switch.address}")


def drop_in_the_gates_firewall(gate, switch):
    """sendmsg(2) says EPERM."""
    gate.run("nft -f -", stdin=f"""table ip loss {{ chain departures {{
        type filter hook output priority 0; ip daddr {switch.address} drop; }}; }}""")


def drop_on_the_way(gate, switch):
    switch.run("nft -f -", stdin=f"""table ip loss {{ chain arrivals {{
        type filter hook input priority 0; ip saddr {gate.address} drop; }}; }}""")


def drop_both_ways(gate, switch):
    drop_on_the_way(gate, switch)
    drop_on_the_way(switch, gate)


def lose_a_fifth(gate, switch):
    switch.run("nft -f -", stdin=f"""table ip loss {{ chain arrivals {{
        type filter hook input priority 0; ip saddr {gate.address} numgen random mod 5 == 0 drop; }}; }}""")


def play(world, fault, for_s, has_bfd=False, has_unrouted_switch=False, fast_path="auto"):
    network = machine_backbone(world, Bird, hosts=2, fast_path=fast_path)
    site, acme = network.site, network.add_customer("acme")
    link = acme.add_router(
        65001, **({"session": {"bfd": True, "bfd_ms": 100}, "bfd": {"interval_ms": 100}} if has_bfd else {}))
    office = Host(network, acme, 1)
    if has_unrouted_switch:  # another customer's, which is not yet installed
        network.add_customer(
            "bakery", neighbours=[{"address": "10.9.0.2", "asn": 65009, "import_policy": "all",
                                   "export_policy": "all"}],
            circuits=[{"name": "shop", "vni": 9000, "switches": ["198.18.9.9"], "addresses": ["10.9.0.1/24"]}])
    network.start()
    eventually(lambda: link.reaches(office.address["ipv4"]))
    link.router.machine.start("ping", f"ping -n -q -i 0.02 -w 120 {office.address['ipv4']}")
    seats = settled(site, "acme")
    network.assert_no_reset()

    fault(site.machines[seats["gate"]], link.router.machine)
    time.sleep(for_s)

    print(site.perch("status", check=False), site.perch("show peers acme", check=False))
    assert site.customer("acme")["gate"] == seats["standby"], "the gate has not handed over"
    network.assert_no_reset()
    assert link.reaches(office.address["ipv4"])


def test_bfd_outlasts_a_failed_link_whose_routes_are_withdrawn(world):
    play(world, withdraw_routes, 5, has_bfd=True)


def test_control_bfd_outlasts_a_link_that_fails_in_silence(world):
    play(world, drop_both_ways, 5, has_bfd=True)


@pytest.mark.parametrize("fault", [withdraw_the_gates_route, drop_in_the_gates_firewall])
def test_a_gate_that_cannot_send_hands_over_although_packets_still_arrive(world, fault):
    play(world, fault, 20, fast_path="udp")  # the hold time is 9 s


def test_control_its_packets_vanish_on_the_way(world):
    play(world, drop_on_the_way, 12, fast_path="udp")


def test_a_lossy_path_is_left_while_another_switch_has_no_route(world):
    play(world, lose_a_fifth, 25, has_unrouted_switch=True)


def test_control_a_lossy_path_is_left(world):
    play(world, lose_a_fifth, 25)
