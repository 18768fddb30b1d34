"""The gate's rack has four or sixteen links to the rest of the underlay, and shares flows among them by their ports.
The standby is in another rack. One link stops passing packets, and nothing withdraws it. That must reset no session,
as the standby's path is clean."""

import re
import time
from collections import Counter
from contextlib import closing

import pytest
from backbone import Backbone
from frames import collect, tap
from routers import Bird
from world import eventually

pytestmark = pytest.mark.long

SWITCH, PORTS = "10.200.0.1", range(61000, 61016)
FORWARD = "cd /proc/sys/net/ipv4; echo 1 > ip_forward; echo 0 | tee conf/*/send_redirects"


def source_port_of(machine, protocol):
    """The outer source port by which the sandbox's BGP (6) or BFD (17) arrives."""
    with tap(machine, "uplink") as wire:
        ports = Counter(port for frame in collect(wire, 4)
                        if frame[36:38] == (4789).to_bytes(2) and (port := int.from_bytes(frame[34:36])) in PORTS
                        and frame[62:64] == b"\x08\0" and frame[73] == protocol)
    return ports.most_common(1)[0][0]


def resets_after_one_link_dies(world, bfd, links, carries_session=True):
    ports_on_link = len(PORTS) // links
    with closing(Backbone(world, Bird, io_apart=True)) as backbone:
        site, acme = backbone.site, backbone.add_customer("acme")
        link = acme.add_router(
            65001, **({"session": {"bfd": True, "bfd_ms": 1000}, "bfd": {"interval_ms": 1000}} if bfd else {}))
        switch, top, spines = link.router.machine, world.machine("top"), world.machine("spines")
        switch.run(f"ip address add {SWITCH}/32 dev lo; ip link set vx{link.vni} type vxlan local {SWITCH}")
        acme.config["circuits"][0]["switches"] = [SWITCH]
        for router in (top, spines):
            router.run(FORWARD)
        for machine, via in ((site.machines["io-0"], top), (spines, switch), (site.machines["io-1"], switch)):
            machine.run(f"ip route add {SWITCH} via {via.address}")
        next_hops, mac = [f"198.18.0.{200 + n}" for n in range(links)], spines.run("ip -br link show uplink").split()[2]
        top.run("\n".join(["sysctl -qw net.ipv4.fib_multipath_hash_policy=3 net.ipv4.fib_multipath_hash_fields=0x37",
                           *(f"ip neighbour add {each} lladdr {mac} dev uplink" for each in next_hops),
                           f"ip route add {SWITCH} " + " ".join(f"nexthop via {each}" for each in next_hops)]))
        backbone.start()
        eventually(lambda: site.customer("acme")["protected"] and (not bfd or link.router.bfd_is_up()))
        if site.customer("acme")["gate"] != "io-0":
            site.move("acme", "gate")
        port = source_port_of(switch, 17 if bfd else 6)

        # Any seed will do that gives the session's link its fair share of the gate's ports.
        for seed in range(1, 200):
            link_of = dict(
                zip(
                    PORTS,
                    re.findall(
                        r"via (\S+)",
                        top.run(
                            f"sysctl -eqw net.ipv4.fib_multipath_hash_seed={seed}; ip -batch -", stdin="".join(
                                f"route get {SWITCH} from {site.addresses['io-0']} iif uplink "
                                f"ipproto udp sport {each} dport 4789\n"
                                for each in PORTS)))))
            if list(link_of.values()).count(link_of[port]) == ports_on_link:
                break
        eventually(lambda: site.customer("acme")["protected"])
        if carries_session:
            top.run(f"ip neighbour replace {link_of[port]} lladdr 02:00:00:00:de:ad dev uplink")
        else:
            top.run("nft -f -", stdin=f"""table ip loss {{ chain through {{ type filter hook forward priority 0
                numgen random mod {len(PORTS)} < {ports_on_link} drop; }}; }}""")
        start, moved_s = time.monotonic(), None
        while time.monotonic() < start + 30:
            if moved_s is None and site.customer("acme")["gate"] != "io-0":
                moved_s = round(time.monotonic() - start, 1)
            time.sleep(0.2)
        peer = acme.peer(link)
        print(
            f"the gate moved after {moved_s} s; resets: {peer['resets']}; now {peer['state']}; {peer.get('last_error')}"
        )
        if moved_s is None:
            print(site.perch("status", check=False).splitlines()[0])
        return peer["resets"]


@pytest.mark.parametrize("bfd, links", [(False, 16), (True, 4)],
                         ids=["hold-time-9-s-16-links", "bfd-3x1000-ms-4-links"])
def test_one_dead_link_resets_no_session(world, bfd, links):
    assert resets_after_one_link_dies(world, bfd, links) == 0


def test_control_the_same_share_is_lost_at_random(world):
    assert resets_after_one_link_dies(world, bfd=True, links=16, carries_session=False) == 0


def test_control_one_dead_link_of_two(world):
    assert resets_after_one_link_dies(world, bfd=True, links=2) == 0
