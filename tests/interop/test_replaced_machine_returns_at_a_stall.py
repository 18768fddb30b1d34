"""A replaced machine has booted again, and its successor stalls for a few seconds. There is no election."""

import json
import signal
import time

import pytest
from night_shift import start_acme, wait_until_protected
from test_replaced_machine_takes_its_name_back import address_of, replace_machine
from world import eventually

pytestmark = pytest.mark.long


@pytest.mark.parametrize("old_one_boots", [True, False], ids=["bug", "control"])
def test_a_change_takes_effect_after_gate_and_owner_have_stalled(world, old_one_boots):
    backbone, site, acme = start_acme(world, hosts=3, io_nodes=3)
    replace_machine(backbone, "io-0")
    time.sleep(3)
    site.perch("move acme --to io-0")
    wait_until_protected(site)
    if old_one_boots:
        world.start("old", f"perchd io --config {world.folder}/old/node.yaml")
    time.sleep(3)

    rack = [site.processes[name] for name in ("io-0", site.customer("acme")["owner"])]
    for number in (signal.SIGSTOP, signal.SIGCONT):
        for process in rack:
            process.signal(number)
        time.sleep(4)

    eventually(lambda: acme.links[0].reaches("10.0.2.2"), 20)
    acme.config["circuits"].pop()
    acme.config["neighbours"].pop()
    site.apply = lambda document: site.perch("apply -f -", stdin=json.dumps(document))  # with no --wait
    backbone.apply()
    try:
        eventually(lambda: not acme.links[0].reaches("10.0.2.2"), 45)
        wait_until_protected(site, 15)
        assert address_of(site, "io-0") == site.addresses["io-0"]
    finally:
        for command in ("status", "nodes", "get customers"):
            print(site.perch(command, check=False))
