"""A gate's thread gets no CPU, and its kernel forwards on. Those packets must be billed but for a second."""

import time
from contextlib import closing

import pytest
from hosts import Host
from starved_threads import Stream, start_site, starved
from world import REAL_ROOT, eventually

pytestmark = [pytest.mark.long, pytest.mark.skipif(not REAL_ROOT, reason="kernel programs need root")]


def two_offices(net):
    acme = net.add_customer("acme", advertise_connected=True)
    west, east = Host(net, acme, 1), Host(net, acme, 2)
    net.start()
    eventually(lambda: west.reaches(east.address["ipv4"]))
    eventually(lambda: bool(net.site.customer("acme")["protected"] and net.site.customer("acme").get("standby")))
    time.sleep(2)
    return west, east


def unbilled_seconds(world, fault):
    with closing(start_site(world)) as net:
        site, (west, east) = net.site, two_offices(net)
        gate, before = site.customer("acme")["gate"], eventually(east.counters)["sent_packets"]
        stream = Stream(west, east)
        time.sleep(3)
        if fault == "starved":
            with starved(site, gate):
                time.sleep(10)
        elif fault == "starved_then_killed":
            with starved(site, gate):
                time.sleep(2.5)
                site.kill(gate)
            time.sleep(4)
        else:
            site.kill(gate)
            time.sleep(4)
        assert site.customer("acme")["gate"] != gate
        time.sleep(3)
        per_s = stream.stop()
        time.sleep(3)
        billed = eventually(east.counters)["sent_packets"] - before  # ARP and ND come on top
        print(f"{fault}: sent {len(stream.sent)}, delivered {len(stream.got)}, billed {billed}, {per_s:.0f} a second")
        return (len(stream.got) - billed) / per_s


@pytest.mark.known_bug("QK1", r"assert unbilled_seconds\(world, fault\) < 1")
@pytest.mark.parametrize("fault", ["starved", "starved_then_killed"])
def test_the_loss_of_a_starved_gate_costs_under_a_second_of_counts(world, fault):
    assert unbilled_seconds(world, fault) < 1


def test_control_the_loss_of_a_gate_that_had_its_core(world):
    assert unbilled_seconds(world, "killed") < 1
