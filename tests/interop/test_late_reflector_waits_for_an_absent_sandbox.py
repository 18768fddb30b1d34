"""The only reflector, a BIRD on the printed config, restarts while one sandbox cannot reach it."""

import time
from contextlib import closing

import pytest
from backbone import Backbone
from routers import Bird
from test_reflectors import A, add_site
from world import eventually

pytestmark = pytest.mark.long


@pytest.mark.known_bug("KN27", "a live route was withdrawn")
@pytest.mark.parametrize("down_s", [80, 1], ids=["after_80_s", "control"])
def test_live_routes_outlast_the_reflectors_wait(world, down_s):
    with closing(Backbone(world, Bird, hold_s=30)) as net:
        add_site(net, "near", A)
        far = add_site(net, "far")
        add_site(net, "absent")
        net.start()
        net.expect_prefixes(far.router, A)
        net.reflector.kill()
        eventually(lambda: net.customers[1].peer()["stale"] == 1)
        net.reflector.run(f"ip route add blackhole {net.customers[2].address}")
        time.sleep(down_s)
        net.reflector.start(restarted=True)
        net.expect(lambda: net.customers[1].peer()["stale"] == 0, within_s=130)
        assert far.router.prefixes() == {A}, "a live route was withdrawn"
