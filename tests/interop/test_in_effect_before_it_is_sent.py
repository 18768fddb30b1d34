"""`--wait` and "in effect" mean that every peer has been sent the differences."""

import signal
import time
from contextlib import closing

import pytest
from backbone import Backbone
from routers import Bird
from world import eventually

pytestmark = pytest.mark.long

OLD, NEW = "203.0.113.0/25", "203.0.113.128/25"


@pytest.mark.parametrize("shadow_stalls", [True, False], ids=["shadow_stalls", "control_shadow_runs"])
def test_the_router_has_been_sent_what_is_in_effect(world, shadow_stalls):
    with closing(Backbone(world, Bird)) as backbone:
        site = backbone.site
        acme = backbone.add_customer("acme", static_routes=[{"prefix": OLD}])
        router = acme.add_router(65001).router
        backbone.start()
        eventually(lambda: router.prefixes() == {OLD} and site.customer("acme")["protected"])
        row = site.customer("acme")
        hosts = [site.processes[row[seat]] for seat in ("owner", "shadow")]
        acme.config["static_routes"] = [{"prefix": NEW}]
        began = time.monotonic()
        if shadow_stalls:
            hosts[1].signal(signal.SIGSTOP)
        backbone.apply()  # with --wait
        print(f"in effect after {time.monotonic() - began:.3f} s")
        time.sleep(0.1)
        for host in hosts:  # so that only what has been sent by now arrives
            host.signal(signal.SIGSTOP)
        time.sleep(2)
        held = router.prefixes()
        for host in hosts:
            host.signal(signal.SIGCONT)
        assert held == {NEW}
