"""A patch's command upgrades packages, which restarts perchd, and then asks for a reboot, which takes 15 s."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from night_shift import start_acme
from test_patching import patch, stop

pytestmark = pytest.mark.long

COMMAND = "touch upgrade-{node}; until test -e reboot-{node}; do sleep .05; done"


@pytest.mark.parametrize("restarts_first, lingers_s, shutdown_s", [(True, 8, 2), (True, 0, 7), (False, 8, 2)],
                         ids=["restart_then_reboot", "exit_right_after_the_restart", "control_reboot_only"])
def test_one_controller_is_off_at_a_time(world, restarts_first, lingers_s, shutdown_s):
    _, site, _ = start_acme(world, controllers=3)
    off, counts = set(), []

    def upgrade_and_reboot(name):
        while not (world.folder / f"upgrade-{name}").exists():
            if patching.done():
                return
            time.sleep(0.05)
        if restarts_first:
            stop(site, name)
            site.start(name)
        time.sleep(lingers_s)
        (world.folder / f"reboot-{name}").touch()
        time.sleep(shutdown_s)  # until the shutdown reaches perchd
        stop(site, name)
        off.add(name)
        counts.append(len(off))
        time.sleep(15)
        off.remove(name)
        site.start(name)

    with ThreadPoolExecutor(4) as threads:
        patching = threads.submit(patch, site, "--only controller --timeout 60s", COMMAND)
        list(threads.map(upgrade_and_reboot, site.names("controller")))
        status, output = patching.result()
    assert max(counts) == 1, "controllers were off together"
    assert status == 0, output
