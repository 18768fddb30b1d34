"""One link of sixteen from the gate is dead, which detours make harmless. The standby has a worse path, and has
logged that. The customer must not be handed to it."""

import time
from contextlib import closing

import pytest
from border_network import Network, vpn
from recoveries import Stream
from world import eventually

pytestmark = pytest.mark.long


def drop(machine, table, rule):
    machine.run("nft -f -", stdin=f"""table ip {table} {{ chain arrivals {{
        type filter hook input priority 0; {rule} drop; }}; }}""")


def gates_and_late_losses(world, flaw, link_dies):
    with closing(Network(world, io_apart=True)) as net:
        site = net.site
        head = net.add("head", "10.1.0.0/16", tenant="bank", vpn=vpn(1)).router.machine
        branch = net.add("branch", "10.2.0.0/16", tenant="bank", vpn=vpn(1)).router.machine
        net.apply()
        net.wait_until_healthy()
        time.sleep(3)
        gate, standby = (site.customer("head")[seat] for seat in ("gate", "standby"))
        if flaw == "path_lossy":
            drop(head, "flaw", f"ip saddr {site.addresses[standby]} numgen random mod 100 < 8")
        else:
            drop(net.core, "flaw", f"ip saddr {site.addresses[standby]} ip length > 1500")
        time.sleep(15)
        eventually(lambda: f"event={flaw}" in site.processes[standby].log.read_text())
        print("seen: before:", [each["message"] for each in net.problems()])
        assert site.customer("head")["gate"] == gate

        moves = []
        with Stream(branch, "10.2.0.1", head, "10.1.0.1") as stream:
            if link_dies:
                drop(head, "dead", f"ip saddr {site.addresses[gate]} udp sport & 15 == 3")
            while time.monotonic() < stream.began + 70:
                if (present := site.customer("head")["gate"]) != gate:
                    moves.append((round(time.monotonic() - stream.began, 1), gate := present))
                time.sleep(0.3)
        lost = sum(at > 5 for at in stream.lost)
        print(f"seen: {flaw}, {link_dies}: moves {moves}; lost after 5 s: {lost};",
              [each["message"] for each in net.problems()])
        return moves, lost


@pytest.mark.parametrize("flaw", ["path_lossy", "path_mtu"])
def test_a_detoured_link_sends_nobody_to_a_worse_path(world, flaw):
    assert gates_and_late_losses(world, flaw, link_dies=True) == ([], 0)


def test_control_no_link_dies(world):
    assert gates_and_late_losses(world, "path_lossy", link_dies=False) == ([], 0)
