"""A customer for which its gate had no room is forwarded there again once there is room."""

from contextlib import closing

import pytest
from recording_switch import Switch, comes_to_pass, settled_seats, spread_backbone, two_offices
from routers import Bird
from world import REAL_ROOT, eventually

pytestmark = [pytest.mark.long,
              pytest.mark.skipif(not REAL_ROOT, reason="only the kernel's tables are bounded, and they need root")]


def filtered_circuits(switch, first_vni):
    """They take 320 kB at a gate."""
    rules = [{"source": f"10.{i // 256}.{i % 256}.0/24"} for i in range(500)]
    return {"acls": [{"name": f"f{i}", "rules": rules} for i in range(8)],
            "circuits": [switch.circuit(f"c{i}", first_vni + i, f"10.3.{i}.1/24", acl_in=f"f{i}") for i in range(8)]}


def play(world, others):
    network = spread_backbone(world, Bird, settings={"io": {"fast_path_mb": 8}})
    site = network.site
    with closing(Switch(world, site.io_addresses)) as switch:
        acme = two_offices(network, switch)
        flow = switch.flow(3000, "10.1.1.2", "10.2.0.2")
        network.start()
        settled_seats(site)
        eventually(flow.flows)

        for i in range(others):
            site.apply({"customers": [{"name": f"other-{i}", **filtered_circuits(switch, 5000 + 10 * i)}]})
        more = filtered_circuits(switch, 4000)
        acme.config |= {"acls": more["acls"], "circuits": acme.config["circuits"] + more["circuits"]}
        network.apply()
        for i in range(others):
            site.perch(f"delete customer other-{i}")

        assert comes_to_pass(lambda: site.customer("acme")["forwarding"] == "gate", within_s=45), \
            f"the only customer left is still forwarded on its host:\n" \
            f"{site.perch('nodes')}{site.perch('status', check=False)}"


def test_the_table_returns_when_the_others_have_gone(world):
    play(world, others=24)


def test_control_the_gate_was_never_full(world):
    play(world, others=10)
