"""docs/patching.md: a patch stops if "another node is down for 2 s, or has restarted". By rack it waits only for nodes
"that are yet to be patched". journal/patching-by-rack.md: the failure "of a patched node stops it"."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest
from night_shift import perch, start_acme
from test_patching import Machines
from world import eventually


def patch_with_crashes(world, options, crashes):
    """host-0 has been patched, and crashes while the command for host-1 runs. Each time it is down for 4 s."""
    _, site, _ = start_acme(world, hosts=5, io_nodes=5, racks=5)
    command = ("if test {node} = host-1; then touch began; until test -e go-on; do sleep 0.05; done; fi; "
               + Machines.COMMAND)
    with closing(Machines(site)) as machines, ThreadPoolExecutor() as pool:
        patching = pool.submit(perch, site, f"patch {options} --only host,io --timeout 60 --run '{command}'")
        try:
            eventually((world.folder / "began").exists)
            assert "host-0" in machines.names()
            for _ in range(crashes):
                time.sleep(2)
                site.kill("host-0")
                time.sleep(4)
                site.start("host-0")
            time.sleep(2)
        finally:
            (world.folder / "go-on").touch()
        return *patching.result(), machines.names()


def test_a_patch_by_rack_stops_when_a_patched_node_keeps_crashing(world):
    status, output, restarted = patch_with_crashes(world, "--by rack", crashes=2)
    assert status == 1 and "host-4" not in restarted, output


@pytest.mark.parametrize("options, crashes, expected", [("--by rack", 0, 0), ("", 2, 1)], ids=["no crash", "by node"])
def test_control(world, options, crashes, expected):
    status, output, _ = patch_with_crashes(world, options, crashes)
    assert status == expected, output
