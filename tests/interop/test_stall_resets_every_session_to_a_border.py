"""Hosts that stall together for 3 s reset no session whose hold time is 9 s, also if they run a border."""

import signal
import time

import pytest
from borders import BORDERS, GATEWAYS, BehindBorders

pytestmark = pytest.mark.long

STALL_S = 3


@pytest.mark.parametrize("peers", [[], GATEWAYS], ids=["default_borders", "control_borders_with_outside_peers"])
def test_both_hosts_of_a_border_stall(world, peers):
    network = BehindBorders(world, addresses=peers, hosts=5)
    site = network.site
    if not peers:
        del network.site_config["borders"]
    names = ["acme", "globex", "initech"]
    for number, name in enumerate(names):
        network.add_customer(name).add_router(65001 + number)
    network.start()
    network.wait_until_well()
    time.sleep(3)

    border = site.json("get customers")["borders"][0]
    for number in signal.SIGSTOP, signal.SIGCONT:
        for seat in "owner", "shadow":
            site.processes[border[seat]].signal(number)
        time.sleep(STALL_S)
    network.wait_until_well()

    resets = {name: site.peers(name)[BORDERS["border:a"]]["resets"] for name in names}
    assert resets == dict.fromkeys(names, 0), site.perch("events --customer border:a")
    network.assert_no_reset()
