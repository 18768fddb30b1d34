"""I/O nodes as VTEPs of an EVPN fabric, whose leaves have learning off and ARP suppression on."""

import signal
import time
from contextlib import suppress
from socket import AF_INET, AF_PACKET, IPPROTO_IP, SOCK_DGRAM, SOCK_RAW

import pytest
from evpn_fabric import Fabric, Leaf, Spine, station
from hosts import Ping
from world import REAL_ROOT, UNDERLAY, eventually


def reach(host, *addresses, within_s=60):
    for address in addresses:
        eventually(lambda: host.run(f"ping -n -c 1 -W 1 {address}"), within_s)


def wait_for_leaf(fabric, name, vni, leaf=None):
    """Returns the customer's gate, once the leaf sends there."""
    def check():
        gate = fabric.site.customer(name)["gate"]
        assert (leaf or fabric.leaf).vteps_of(vni, fabric.mac_of(name)) == {fabric.site.addresses[gate]}
        return gate

    return eventually(check)


def internal_config(router, peers, family):
    return (f"router bgp 65000\n bgp router-id {router.address}\n no bgp default ipv4-unicast\n"
            f" neighbor all peer-group\n neighbor all remote-as internal\n neighbor all timers connect 1\n {peers}\n"
            f" address-family l2vpn evpn\n  neighbor all activate\n  {family}\n")


@pytest.mark.parametrize("fast_path", ["udp", "tc", "xdp"])
def test_the_guide_s_leaf_loses_nothing_through_drains(world, fast_path):
    if fast_path != "udp" and not REAL_ROOT:
        pytest.skip("kernel programs need root")
    fabric = Fabric(world, hosts=3, fast_path=fast_path)
    site, host, _ = fabric.site, fabric.add_host("acme", 1), fabric.add_host("acme", 2)
    fabric.start_as_in_guide()
    reach(host, "10.1.2.2", "fd01:2::2")
    fabric.wait_until_protected()
    gate = wait_for_leaf(fabric, "acme", 1001)

    # The leaf can answer for the sandbox, and knows that it is a router.
    eventually(lambda: "extern_learn" in fabric.leaf.run("ip neighbour show 10.1.1.1 nud all"))
    eventually(lambda: "router extern_learn" in fabric.leaf.run("ip neighbour show fd01:1::1 nud all"))
    assert "secret" not in site.perch("get config")
    assert site.perch("nodes").count(" 1/1 ") == 2

    def traced():
        return site.json("trace acme 10.1.1.2 10.1.2.2")["steps"][0]

    before = traced()
    assert before["passed"] and f"{gate} announces {fabric.mac_of('acme')}" in before["detail"]
    pings = [Ping(host, address) for address in ("10.1.2.2", "fd01:2::2")]
    site.perch(f"drain {site.customer('acme')['owner']}")
    assert traced() == before
    site.perch(f"drain {gate}")
    site.kill(gate)
    assert wait_for_leaf(fabric, "acme", 1001) != gate
    for ping in pings:
        ping.stop()


def test_borders_and_the_core_work_behind_a_reflecting_spine(world):
    fabric = Fabric(world)
    spine, far_leaf = Spine(world, "spine"), Leaf(world, "far")
    host, _ = fabric.add_host("acme", 1), fabric.add_host("branch", 2, far_leaf)
    spine.start(internal_config(spine, f"bgp listen range {UNDERLAY} peer-group all",
                                "neighbor all route-reflector-client"))
    for leaf, targets in ((fabric.leaf, ""), (far_leaf, "vni 1002\n route-target import 64999:7")):
        leaf.start(internal_config(leaf, f"neighbor {spine.address} peer-group all", f"advertise-all-vni\n{targets}"))
    fabric.evpn = {"asn": 65000, "peers": [{"address": spine.address, "asn": 65000}]}
    fabric.site_config = {"borders": {}}
    fabric.apply()
    wait_for_leaf(fabric, "acme", 1001)
    assert not far_leaf.vteps_of(1002, fabric.mac_of("branch"))

    fabric.evpn["route_targets"] = [{"first_vni": 1002, "last_vni": 1002, "target": "64999:7"}]
    fabric.apply()
    reach(host, "10.1.2.2", "fd01:2::2")
    fabric.wait_until_protected()
    pings = [Ping(host, address) for address in ("10.1.2.2", "fd01:2::2")]
    for node in fabric.site.names("io"):
        fabric.site.perch(f"drain {node}")
        fabric.site.perch(f"undrain {node}")
    for ping in pings:
        ping.stop()
    assert [each["resets"] for each in fabric.site.json("get borders")["borders"]] == [0, 0]


def test_a_drained_gate_relays_for_an_idle_customer_until_a_slow_leaf_has_followed(world):
    fabric = Fabric(world)
    fabric.evpn["hold_s"] = 90
    site, host = fabric.site, fabric.add_host("acme", 1)
    fabric.start_as_in_guide()
    reach(host, "10.1.1.1")
    fabric.wait_until_protected()
    gate = wait_for_leaf(fabric, "acme", 1001)

    fabric.leaf.bgpd.signal(signal.SIGSTOP)
    site.perch(f"drain {gate} --timeout 1", check=False)
    assert " 0% packet loss" in host.run("ping -n -c 2 -i 3 -W 20 10.1.1.1", check=False)
    fabric.leaf.bgpd.signal(signal.SIGCONT)
    site.perch(f"drain {gate}")
    assert wait_for_leaf(fabric, "acme", 1001) != gate


def test_a_paused_gate_s_lingering_routes_never_win(world):
    fabric = Fabric(world)
    fabric.evpn["hold_s"] = 180
    site, host, _ = fabric.site, fabric.add_host("acme", 1), fabric.add_host("acme", 2)
    fabric.start_as_in_guide()
    reach(host, "10.1.2.2")
    fabric.wait_until_protected()
    gate = wait_for_leaf(fabric, "acme", 1001)

    site.processes[gate].signal(signal.SIGSTOP)
    eventually(lambda: wait_for_leaf(fabric, "acme", 1001) != gate)
    reach(host, "10.1.2.2")
    assert fabric.mac_of("acme") in fabric.leaf.ask(f"show bgp l2vpn evpn route rd {site.addresses[gate]}:1001")
    ping = Ping(host, "10.1.2.2")
    site.processes[gate].signal(signal.SIGCONT)
    eventually(lambda: fabric.mac_of("acme") not in fabric.leaf.ask(
        f"show bgp l2vpn evpn route rd {site.addresses[gate]}:1001"))
    ping.stop()


def test_a_node_without_a_session_loses_its_seats(world):
    fabric = Fabric(world, io_nodes=3)
    site, host = fabric.site, fabric.add_host("acme", 1)
    fabric.leaf.start(internal_config(fabric.leaf, f"bgp listen range {UNDERLAY} peer-group all", "advertise-all-vni"))
    fabric.evpn = {"asn": 65000, "peers": [{"address": fabric.leaf.address, "asn": 65000}], "hold_s": 180}
    fabric.apply()
    reach(host, "10.1.1.1")
    fabric.wait_until_protected()
    gate = wait_for_leaf(fabric, "acme", 1001)

    # The node learns that its session has ended, and the leaf does not. So its routes stay, and its probes pass.
    site.machines[gate].run("""nft 'add table ip cut; add chain ip cut out { type filter hook output priority 0; }
        add rule ip cut out tcp dport 179 reject with tcp reset'""")
    fabric.add_host("acme", 2)  # so that it has something to send
    fabric.apply()
    eventually(lambda: gate not in [site.customer("acme")[seat] for seat in ("gate", "standby")])
    assert fabric.problems()["evpn_session_down"].startswith(f"{gate} has no EVPN session with {fabric.leaf.address}")
    reach(host, "10.1.2.2")

    site.machines[gate].run("nft delete table ip cut")
    fabric.wait_until_protected()
    eventually(lambda: site.perch(f"move acme --to {gate}"))
    assert wait_for_leaf(fabric, "acme", 1001) == gate


def test_a_patch_loses_nothing_and_a_fifth_move_waits(world):
    fabric = Fabric(world)
    site, host = fabric.site, fabric.add_host("acme", 1)
    fabric.start_as_in_guide()
    reach(host, "10.1.1.1")
    fabric.wait_until_protected()
    ping = Ping(host, "10.1.1.1", interval_s=0.05)
    patch = world.start("patch", f"perch --config {site.folder}/admin.yaml patch --only io --run 'touch {{node}}.due'")
    for _ in site.names("io"):
        due = eventually(lambda: next(world.folder.glob("*.due"), False))
        due.unlink()
        site.kill(due.stem)
        site.start(due.stem)
    assert patch.wait() == 0, patch.log.read_text()
    ping.stop()

    for _ in range(3):
        site.move("acme", "gate")
    gate = site.customer("acme")["gate"]
    assert "has moved four times" in site.perch(f"drain {gate} --timeout 2 2>&1", check=False)
    assert site.customer("acme")["gate"] == gate


def test_the_leaf_s_own_routes_are_heeded(world):
    fabric = Fabric(world)
    site, host, other = fabric.site, fabric.add_host("acme", 1), fabric.add_host("acme", 2)
    fabric.start_as_in_guide()
    reach(host, "10.1.2.2", "fd01:2::2")
    fabric.wait_until_protected()

    # A router is replaced, and only the leaf hears of it.
    other.run("ip link set eth1002 arp off")
    for address in ("10.1.2.2", "fd01:2::2"):
        fabric.leaf.run(f"""bridge fdb replace 02:bb:00:00:00:01 dev port1002 master dynamic
            ip neighbour replace {address} lladdr 02:bb:00:00:00:01 dev br1002 nud reachable""")
    eventually(lambda: site.perch("show neighbours acme").count("02:bb:00:00:00:01") == 2)

    # A loop shows the leaf the sandbox's own address on a port.
    mac = fabric.mac_of("acme")

    def is_reported():
        """FRR may put its remote entry back before it has seen the local one. A real loop would go on, too."""
        if mac not in fabric.leaf.run("bridge fdb show dev port1001"):
            fabric.leaf.run(f"bridge fdb replace {mac} dev port1001 master dynamic")
        return f"{fabric.leaf.address} has taken the MAC address of acme" in str(fabric.problems())

    eventually(is_reported)
    site.move("acme", "gate")
    eventually(lambda: "evpn_mac_conflict" not in fabric.problems())
    reach(host, "10.1.1.1")


def test_a_new_customer_can_have_a_deleted_one_s_mac_address(world):
    fabric = Fabric(world)
    site, host = fabric.site, fabric.add_host("acme", 1)
    fabric.start_as_in_guide()
    fabric.wait_until_protected()
    for _ in range(3):
        site.move("acme", "gate")
    wait_for_leaf(fabric, "acme", 1001)

    site.perch("delete customer acme")
    fabric.apply()
    wait_for_leaf(fabric, "acme", 1001)
    reach(host, "10.1.1.1")


def test_equal_packets_are_not_taken_for_flooded_copies_in_a_drain(world):
    """The leaf floods a new customer's frames at first, and the standby sees that."""
    fabric = Fabric(world, fast_path="udp")
    site, host, other = fabric.site, fabric.add_host("acme", 1), fabric.add_host("acme", 2)
    fabric.start_as_in_guide()
    reach(host, "10.1.2.2")
    fabric.wait_until_protected()
    gate = wait_for_leaf(fabric, "acme", 1001)

    with host.socket(AF_INET, SOCK_DGRAM) as sender, other.socket(AF_INET, SOCK_DGRAM) as receiver:
        receiver.bind(("10.1.2.2", 9))
        sender.setsockopt(IPPROTO_IP, 10, 2)  # IP_PMTUDISC_DO, with which every packet has the ID zero
        receiver.settimeout(20)
        drain = world.start("drain", f"perch --config {site.folder}/admin.yaml drain {gate}")
        while drain.running():
            sender.sendto(b"", ("10.1.2.2", 9))
            receiver.recv(1)
            time.sleep(0.001)
        assert drain.wait() == 0


def test_customers_at_different_gates_share_a_vni_and_an_address(world):
    fabric = Fabric(world)
    site, trunk, vlans = fabric.site, station(world, "trunk"), {"acme": 7, "zenith": 8}
    fabric.leaf.plug(trunk, 500, [])
    for name, vlan in vlans.items():
        fabric.customer(name)["circuits"].append(
            {"name": "c", "vni": 500, "vlan": vlan, "switches": [fabric.leaf.address], "addresses": ["10.0.0.1/30"]})
    fabric.start_as_in_guide()
    fabric.wait_until_protected()

    def answers_arp(name):
        ours, theirs = "02bb00000001", fabric.mac_of(name).replace(":", "")
        request = f"{theirs} {ours} 8100 {vlans[name]:04x} 0806 000108000604 0001 {ours} 0a000002 {theirs} 0a000001"
        with trunk.socket(AF_PACKET, SOCK_RAW) as port, suppress(TimeoutError):
            port.bind(("eth500", 3))  # ETH_P_ALL
            port.settimeout(1)
            port.send(bytes.fromhex(request))
            while not port.recv(2000).startswith(bytes.fromhex(ours + theirs)):
                pass
            return True
        return False

    for gates in (("io-0", "io-1"), ("io-1", "io-0")):
        for name, gate in zip(vlans, gates):
            site.perch(f"move {name} --to {gate}")
            wait_for_leaf(fabric, name, 500)
        eventually(lambda: all(map(answers_arp, vlans)))
    assert fabric.leaf.vteps_of(500, "00:00:00:00:00:00") == set(site.io_addresses)
    assert "extern_learn" not in fabric.leaf.run("ip neighbour show dev br500 nud all")
