"""A gate's thread gets no CPU, and its customer loses packets for seconds. `perch incidents` must say so."""

import time
from contextlib import closing

import pytest
from hosts import Host
from night_shift import effects_on
from starved_threads import Stream, start_site, starved
from world import REAL_ROOT, eventually

pytestmark = [pytest.mark.long, pytest.mark.skipif(not REAL_ROOT, reason="kernel programs need root")]

CASES = ["forwarding_host", "captured"]  # in both, the kernel leaves the customer to the thread


def outage_and_record(world, fast_path, case):
    with closing(start_site(world, fast_path, hold_s=90)) as net:
        if case == "forwarding_host":
            net.site_config["forwarding"] = "host"
        acme = net.add_customer("acme", advertise_connected=True)
        site, west, east = net.site, Host(net, acme, 1), Host(net, acme, 2)
        net.start()
        eventually(lambda: west.reaches(east.address["ipv4"]))
        eventually(lambda: site.customer("acme")["protected"])
        if case == "captured":
            world.start("capture", "perch --config site/admin.yaml capture acme --timeout 30 >/dev/null")
        time.sleep(3)
        gate, stream = site.customer("acme")["gate"], Stream(west, east)
        time.sleep(1)
        with starved(site, gate):
            time.sleep(2.5)
        time.sleep(6)
        stream.stop()
        lost_s, effects = max(b - a for a, b in zip(stream.got, stream.got[1:])), effects_on(site, "acme")
        print(f"{fast_path}, {case}: no packet for {lost_s:.1f} s; on record: {effects}")
        return lost_s, sum(row.get("outage_s", 0) for row in effects)


@pytest.mark.known_bug("QK2", r"assert 0 > \(")
@pytest.mark.parametrize("case", CASES)
def test_an_outage_at_a_gate_with_a_kernel_program_is_on_record(world, case):
    lost_s, recorded_s = outage_and_record(world, "tc", case)
    assert recorded_s > lost_s - 0.7


@pytest.mark.parametrize("case", CASES)
def test_control_so_it_is_at_a_gate_with_none(world, case):
    lost_s, recorded_s = outage_and_record(world, "udp", case)
    assert recorded_s > lost_s - 0.7
