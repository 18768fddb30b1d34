"""Real routers with BFD, behind the kernel's VXLAN, while their gate fails and no controller is running."""

import signal
import time
from contextlib import closing

import pytest
from backbone import Backbone
from cells import FULL
from routers import Bird, Frr, Route
from world import eventually

PREFIX = "10.1.0.0/16"


def stop_the_process(site, gate, _switch):
    site.processes[gate].signal(signal.SIGSTOP)
    return lambda: site.processes[gate].signal(signal.SIGCONT)


def block_the_uplink(site, gate, switch):
    rules = "".join(f"""chain {hook} {{ type filter hook {hook} priority 0;
        ip saddr {switch.address} drop; ip daddr {switch.address} drop; }}; """ for hook in ("input", "output"))
    site.machines[gate].run("nft -f -", stdin=f"table ip test {{ {rules} }}")
    return lambda: site.machines[gate].run("nft flush ruleset")


# A busy machine can break BFD at 3 x 100 ms by itself, so only scripts/interop tries that.
FAULTS = [(stop_the_process, 300), (block_the_uplink, 300)] + [(stop_the_process, 100)] * FULL


@pytest.mark.parametrize("daemon", [Bird, Frr], ids=lambda daemon: daemon.name)
@pytest.mark.parametrize("fault, bfd_ms", FAULTS, ids=lambda value: getattr(value, "__name__", value))
def test_the_standby_keeps_the_sessions_up(world, daemon, fault, bfd_ms, record_property):
    title = fault.__name__.replace("_", " ")
    record_property("cell", f"One crash, no reset|gate: {title}, BFD 3 x {bfd_ms} ms, no controller|{daemon.name}|ok")
    with closing(Backbone(world, daemon, reflector=Bird, io_apart=True)) as backbone:
        site = backbone.site
        customer = backbone.add_customer("acme")
        near = customer.add_router(65001, session={"bfd": True, "bfd_ms": bfd_ms}, bfd={"interval_ms": bfd_ms})
        other = customer.add_router(65002)
        backbone.start()
        backbone.expect(near.router.bfd_is_up)
        eventually(lambda: site.json("status")["verdict"] == "healthy")
        before = site.customer("acme")
        site.kill("controller-0")

        mend = fault(site, before["gate"], near.router.machine)
        time.sleep(2)  # twice what BFD takes
        near.router.announce(Route(PREFIX))
        backbone.expect_prefixes(other.router, PREFIX)
        assert near.router.bfd_is_up()

        mend()
        time.sleep(1)
        site.start("controller-0")
        eventually(lambda: site.json("status")["verdict"] == "healthy")
        after = site.customer("acme")
        assert (after["gate"], after["standby"]) == (before["standby"], before["gate"])
        assert near.reaches(near.ours["ipv4"])
        backbone.assert_no_reset()
