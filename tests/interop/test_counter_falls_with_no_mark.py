"""docs/counters.md: a counter falls only with a new `discontinuity_time`. One that falls is billed again from zero."""

import re
import signal
import time

import pytest
from night_shift import get, start_acme
from world import eventually

pytestmark = pytest.mark.long


def scrape(site):
    def read():
        text = get(site, "/v1/metrics/circuits")
        series = dict(re.findall(r'perch_circuit_(\w+)\{[^}]*circuit="acme0"\} (\S+)', text))
        print(series.get("received_packets_total"), {name: at for name, at in series.items() if "time" in name})
        return int(series["received_packets_total"]), float(series["discontinuity_time_seconds"])

    return eventually(read)


@pytest.mark.parametrize("lost", [["gate", "owner"], ["gate"]], ids=["gate_and_owner", "control_gate_alone"])
def test_a_stalled_gate_takes_over_from_its_successor(world, lost):
    _, site, acme = start_acme(world, hosts=4)
    acme.links[0].router.machine.start("ping", "ping -q -i 0.02 -w 60 10.0.2.2")
    time.sleep(5)
    scrape(site)
    first_gate = site.processes[site.customer("acme")["gate"]]
    first_gate.signal(signal.SIGSTOP)
    time.sleep(10)
    before, since_before = scrape(site)

    seated = site.customer("acme")
    site.kill(*(seated[seat] for seat in lost))
    first_gate.signal(signal.SIGCONT)
    time.sleep(2)
    if "owner" in lost:
        site.start(seated["owner"])
    after, since_after = scrape(site)

    print(site.perch("events"))
    assert since_after > since_before or (since_after == since_before and after >= before)
