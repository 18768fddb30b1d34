"""An I/O node loses 30% of what a switch sends it, and has logged that. The gate, whose path is clean, is drained."""

import time
from contextlib import closing

import pytest
from border_network import Network, vpn
from recoveries import Stream
from world import eventually

pytestmark = pytest.mark.long


def lost_in_a_drain(world, waits_for_status):
    with closing(Network(world, io_apart=True)) as net:
        site = net.site
        head = net.add("head", "10.1.0.0/16", tenant="bank", vpn=vpn(1))
        branch = net.add("branch", "10.2.0.0/16", tenant="bank", vpn=vpn(1))
        net.apply()
        net.wait_until_healthy()
        time.sleep(3)
        gate, standby = (site.customer("head")[seat] for seat in ("gate", "standby"))
        head.router.machine.run("nft -f -", stdin=f"""table ip loss {{ chain out {{ type filter hook output priority 0
            ip daddr {site.addresses[standby]} numgen random mod 100 < 30 drop; }}; }}""")
        start = time.monotonic()
        eventually(lambda: "event=path_lossy" in site.processes[standby].log.read_text())
        logged_s = time.monotonic() - start
        time.sleep(1)
        if waits_for_status:
            eventually(lambda: any(each["kind"] == "path_lossy" for each in net.problems()))

        with Stream(head.router.machine, "10.1.0.1", branch.router.machine, "10.2.0.1") as stream:
            said = site.perch(f"drain {gate} 2>&1", check=False).splitlines()[-1]
            new_gate = site.customer("head")["gate"]
            time.sleep(20)
        print(f"seen: {standby} logged the loss after {logged_s:.1f} s; drain at {stream.began - start:.1f} s: {said};",
              f"the new gate was {new_gate}")
        return len(stream.lost)


def test_a_drain_avoids_a_node_that_has_found_its_own_path_lossy(world):
    assert lost_in_a_drain(world, waits_for_status=False) <= 2  # 50 ms


def test_control_it_does_once_the_status_shows_the_loss(world):
    assert lost_in_a_drain(world, waits_for_status=True) <= 2
