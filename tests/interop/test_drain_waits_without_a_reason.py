"""The only other I/O node has logged a light loss to a switch, which the leader has yet to confirm. A drain of the gate
must end, or name what is in the way once nothing has moved for 5 s."""

import time
from contextlib import closing

import pytest
from border_network import Network, vpn
from world import eventually

pytestmark = pytest.mark.long


def lose(switch, address, packets):
    switch.run("nft -f -", stdin=f"""table ip loss; delete table ip loss
        table ip loss {{ chain out {{ type filter hook output priority 0
        ip daddr {address} {packets} drop; }}; }}""")


@pytest.mark.parametrize("is_lossy", [True, False], ids=["light_loss", "control_no_loss"])
def test_a_drain_that_cannot_go_on_says_why(world, is_lossy):
    with closing(Network(world, io_apart=True)) as net:
        site, switch = net.site, net.add("head", "10.1.0.0/16", tenant="bank", vpn=vpn(1)).router.machine
        net.apply()
        net.wait_until_healthy()
        time.sleep(3)
        gate, standby = (site.customer("head")[seat] for seat in ("gate", "standby"))
        if is_lossy:
            lose(switch, site.addresses[standby], "numgen random mod 100 < 30")
            eventually(lambda: "event=path_lossy" in site.processes[standby].log.read_text())
            lose(switch, site.addresses[standby], "numgen inc mod 30 == 0")
            time.sleep(1)
        start = time.monotonic()
        said = world.run(f"timeout 55 perch --config site/admin.yaml drain {gate} 2>&1 || echo exit $?")
        took_s = time.monotonic() - start
        print(f"seen: after {took_s:.1f} s: {said!r};", [each["kind"] for each in net.problems()])
        assert took_s < 12
        assert ("loses packets to switch" in said) == is_lossy
