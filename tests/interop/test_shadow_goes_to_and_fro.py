"""A customer outgrows its shadow's host, and grows on while it is copied to the next. Then no host has room to spare,
and the shadow must stay somewhere. `expected_routes` stands in for a table of 800 MB."""

import time
from contextlib import closing

import pytest
from border_network import Network
from recoveries import announce_many, wait_until_protected
from world import eventually

pytestmark = pytest.mark.long


def restart_with(site, host, settings):
    site.kill(host)
    site.world.run(f"printf '{settings}' >>site/{host}/node.yaml")
    site.start(host)


@pytest.mark.known_bug("QL5", r"the shadow moved \d+ more times", sometimes=True)
@pytest.mark.parametrize("grows_after_s", [0, 12], ids=["during_the_copy", "control_after_the_copy"])
def test_a_shadow_comes_to_rest(world, grows_after_s):
    with closing(Network(world)) as net:
        site = net.site
        for host, memory_mb in ("host-0", 4000), ("host-1", 1000), ("host-2", 1100):
            restart_with(site, host, f"memory_mb: {memory_mb}\\ncopy_mb_per_s: 1\\n")
        link = net.add("acme", preferred_host="host-0")
        announce_many(link, 300_000)
        net.apply()
        net.wait_until_healthy()
        eventually(lambda: site.customer("acme")["routes"] >= 300_000)
        site.perch("drain host-2")
        site.perch("undrain host-2")
        wait_until_protected(site)
        time.sleep(12)
        log = site.processes["controller-0"].log

        def moves():
            return [line.split("event=moved ")[1] for line in log.read_text().splitlines()
                    if "event=moved customer=acme" in line and "crowded" in line]

        link.config["expected_routes"] = 8_300_000  # too much for host-1, but not for host-2
        net.apply()
        eventually(lambda: "move" in site.customer("acme") or bool(moves()), 10)
        time.sleep(grows_after_s)
        link.config["expected_routes"] = 9_100_000  # too much for both
        net.apply()
        time.sleep(15)
        before = len(moves())
        time.sleep(10)
        late = moves()[before:]
        print(f"seen: {before} moves at first, and then {len(late)}", *moves()[-3:], sep="\n  ")
        assert not late, f"15 s after the last change, the shadow moved {len(late)} more times in 10 s"
