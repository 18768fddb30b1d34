"""The gate has a bond, whose ends share flows among its members by their ports. One member stops passing packets
both ways, and nothing withdraws it. The standby's links are sound, so that must reset no session."""

import time
from collections import Counter
from contextlib import closing

import pytest
from border_network import Network
from frames import collect, tap
from routers import Bird
from world import eventually

pytestmark = pytest.mark.long


def member_of_session(switch, gate, protocol, members):
    """The member by which the router's BGP (6) or BFD (17) goes to the gate."""
    with tap(gate, "uplink") as wire:
        ports = Counter(int.from_bytes(frame[34:36]) for frame in collect(wire, 4)
                        if ".".join(map(str, frame[26:30])) == switch.address and frame[36:38] == (4789).to_bytes(2)
                        and frame[62:64] == b"\x08\0" and frame[73] == protocol)
    return ports.most_common(1)[0][0] % members


def resets_after_a_member_dies(world, bfd_ms, members, both_ways):
    with closing(Network(world, io_apart=True)) as net:
        site, acme = net.site, net.add("acme").customer
        bfd = {"session": {"bfd": True, "bfd_ms": bfd_ms}, "bfd": {"interval_ms": bfd_ms}} if bfd_ms else {}
        link = acme.add_router(65100, daemon=Bird, **bfd)
        # A real switch hashes by the headers. Linux would draw a new hash for its own TCP at each retransmission.
        link.router.machine.run("sysctl -qw net.core.txrehash=0")
        net.apply()
        link.router.serve(65100, [link.session], link.theirs)
        net.wait_until_healthy()
        eventually(lambda: not bfd_ms or link.router.bfd_is_up())
        name, switch = site.customer("acme")["gate"], link.router.machine
        gate = site.machines[name]
        dead = f"udp sport & {members - 1} == {member_of_session(switch, gate, 17 if bfd_ms else 6, members)} drop"
        net.wait_until_healthy()

        back = f"ip daddr {gate.address} {dead}" if both_ways else ""
        for machine in switch, net.core, acme.links[0].router.machine:
            machine.run("nft -f -", stdin=f"""table ip bond {{
                chain from_gate {{ type filter hook input priority 0; ip saddr {gate.address} {dead}; }}
                chain to_gate {{ type filter hook output priority 0; {back}
                }}; }}""")
        start, moved_s = time.monotonic(), None
        while time.monotonic() < start + 20:
            if moved_s is None and site.customer("acme")["gate"] != name:
                moved_s = round(time.monotonic() - start, 1)
            time.sleep(0.2)
        peer = acme.peer(link)
        print(f"seen: BFD {bfd_ms}, {members} members, both ways: {both_ways}; the gate moved after {moved_s} s;",
              f"resets: {peer['resets']}; {peer.get('last_error')}; {[each['kind'] for each in net.problems()]}")
        return peer["resets"]


@pytest.mark.parametrize("bfd_ms, members", [(1000, 8), (None, 16), (300, 16)])
def test_a_member_that_is_dead_both_ways_resets_no_session(world, bfd_ms, members):
    assert resets_after_a_member_dies(world, bfd_ms, members, both_ways=True) == 0


def test_control_it_is_dead_only_from_the_gate(world):
    assert resets_after_a_member_dies(world, 1000, 8, both_ways=False) == 0
