"""docs/security.md: `perch revoke --earlier` revokes "all but the present one, with no outage"."""

import re
import time
from datetime import datetime

import pytest
from faulty_disks import stop, wait_for_voters
from perch_site import Site

NAMES = [f"controller-{n}" for n in range(3)]


class Controllers(Site):
    def __init__(self, world, apart, insecure):
        self.world, self.processes, self.insecure = world, {}, insecure
        world.new_local_address()
        self.machines = {name: world.machine(name) for name in NAMES if apart}
        self.addresses = {name: self.machines[name].address if apart else world.new_local_address() for name in NAMES}
        world.run("perch init site --site test --controller " + " ".join(map("=".join, self.addresses.items())))
        for name in NAMES:
            world.run(f"cat >>site/{name}/node.yaml",
                      stdin=f"data_dir: /run/{name}\ninsecure: {str(insecure).lower()}\n")
            self.start(name)

    def perch(self, arguments, **options):
        if self.insecure:
            return self.world.run(f"perch --api http://{self.addresses[NAMES[0]]} {arguments}", **options)
        return super().perch(arguments, **options)


def waits_before_etcd_runs(log):
    waits, decided = [], None
    for stamp, event in re.findall(r"time=(\S+) .*event=(etcd_start|etcd_member state=starting)", log):
        if event == "etcd_start":
            decided = datetime.fromisoformat(stamp)
        elif decided:
            waits.append((datetime.fromisoformat(stamp) - decided).total_seconds())
            decided = None
    return waits


@pytest.mark.alone
@pytest.mark.parametrize("apart, insecure", [(True, False), (False, False), (True, True)],
                         ids=["a_machine_each", "one_machine", "control_with_no_dial_screen"])
def test_a_controller_starts_its_member_at_once(world, apart, insecure):
    site = Controllers(world, apart, insecure)
    wait_for_voters(site)
    stop(site, "controller-2")
    started = time.monotonic()
    site.start("controller-2")
    wait_for_voters(site)
    waits = [wait for process in site.processes.values() for wait in waits_before_etcd_runs(process.log.read_text())]
    print(f"it votes after {time.monotonic() - started:.1f} s; from each decision to etcd's start: {waits}")
    assert max(waits) < 1.5
