"""The standby has missed a new circuit, and the gate stalls for 0.2 s, which BFD at 3 x 300 ms bears."""

import json
import signal
import time
from contextlib import closing

import pytest
from backbone import Backbone
from hosts import Host
from routers import Bird
from whole_site import Stream, wait_until_protected
from world import eventually

pytestmark = pytest.mark.long


@pytest.mark.parametrize("is_stale, keeps_leader", [(True, True), (True, False), (False, False)],
                         ids=["stale", "stale_and_no_leader", "control"])
def test_a_short_stall_darkens_no_circuit(world, is_stale, keeps_leader):
    with closing(Backbone(world, Bird, io_apart=True)) as backbone:
        site, acme = backbone.site, backbone.add_customer("acme")
        west, east = Host(backbone, acme, 1), Host(backbone, acme, 2)
        acme.config["circuits"].remove(east.circuit)
        office = acme.add_router(65001, session={"bfd": True, "bfd_ms": 300}, bfd={"interval_ms": 300})
        backbone.start()
        eventually(office.router.bfd_is_up)
        wait_until_protected(site, "acme")
        time.sleep(2)
        row = site.customer("acme")
        if is_stale:
            site.machines[row["standby"]].run(f"ip route add blackhole {site.addresses['controller-0']}")
            site.machines[row["standby"]].run("nft -f -", stdin=f"""table ip cut {{ chain arrivals {{
                type filter hook input priority 0; ip saddr {site.addresses["controller-0"]} drop; }}; }}""")
        acme.config["circuits"].append(east.circuit)
        site.apply = lambda document: site.perch("apply -f -", stdin=json.dumps(document))
        backbone.apply()
        eventually(lambda: west.reaches("10.1.2.2", "-W 0.2"))
        if not keeps_leader:
            site.kill("controller-0")

        with Stream(west.machine, east.machine, "10.1.2.2") as stream:
            for number, wait_s in (signal.SIGSTOP, 0.2), (signal.SIGCONT, 12):
                site.processes[row["gate"]].signal(number)
                time.sleep(wait_s)
        print(f"seen: stale {is_stale}, leader {keeps_leader}: lost {stream.lost} of {stream.sent}")
        assert stream.lost < 60
