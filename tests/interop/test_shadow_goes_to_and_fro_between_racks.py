"""In a site of three racks, a customer outgrows its shadow's host. The only host with room is in its gate's rack, and
the shadow must stay there. `expected_routes` stands in for a table of 900 MB."""

import time
from contextlib import closing

import pytest
from border_network import Network
from recoveries import wait_until_protected

pytestmark = pytest.mark.long


def restart_with(site, host, settings):
    site.kill(host)
    site.world.run(f"printf '{settings}' >>site/{host}/node.yaml")
    site.start(host)


@pytest.mark.known_bug("QM1", r"the shadow moved \d+ more times")
@pytest.mark.parametrize("racks", [3, None], ids=["three_racks", "control_a_rack_for_each_node"])
def test_a_shadow_stays_on_the_host_that_has_room(world, racks):
    with closing(Network(world, racks=racks)) as net:
        site = net.site
        for host, memory_mb in ("host-0", 4000), ("host-1", 4000), ("host-2", 1000):
            restart_with(site, host, f"memory_mb: {memory_mb}\\n")
        link = net.add("acme", "10.1.0.0/24", preferred_host="host-0")
        net.apply()
        net.wait_until_healthy()
        site.perch("drain host-1")
        site.perch("undrain host-1")
        time.sleep(12)
        wait_until_protected(site)
        assert site.customer("acme")["shadow"] == "host-2"
        log = site.processes["controller-0"].log

        def moves():
            return [line.split("event=moved ")[1] for line in log.read_text().splitlines()
                    if "event=moved customer=acme" in line]

        link.config["expected_routes"] = 9_100_000  # too much for host-2 alone
        net.apply()
        time.sleep(10)
        before = len(moves())
        time.sleep(10)
        late = moves()[before:]
        print(f"seen: {before} moves at first, and then {len(late)}", *moves()[-4:], sep="\n  ")
        assert not late, f"10 s after the last change, the shadow moved {len(late)} more times in 10 s"
