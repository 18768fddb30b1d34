"""A steady stream crosses a customer while its config changes or its gate is lost. What arrives must be billed."""

import threading
import time
from contextlib import closing, contextmanager, suppress

import pytest
from border_network import Network, Sink
from partitions import cut_from_controller, udp_at
from recoveries import add_router, wait_until_protected
from world import eventually

pytestmark = pytest.mark.long


class Billed:
    def __init__(self, net):
        self.west = net.add("acme", "10.1.0.0/24")
        self.east, self.site = add_router(net, self.west, "10.2.0.0/24"), net.site
        net.apply()
        net.wait_until_healthy()
        eventually(lambda: "10.2.0.0/24" in self.west.router.prefixes())
        self.sink, self.delivered = Sink(self.east.router.machine, "10.2.0.0/24"), 0

    def read(self):
        shown = self.site.json("show circuits acme")
        return next(each for each in shown["circuits"] if each["vni"] == self.east.vni)["sent_packets"]

    @contextmanager
    def stream(self):
        stop = threading.Event()

        def send():
            with udp_at(self.west.router.machine, "10.1.0.1") as out:
                while not stop.wait(0.002):
                    with suppress(OSError):
                        out.sendto(bytes(100), ("10.2.0.1", 9000))
                    self.delivered += self.sink.take()

        self.delivered = 0
        (thread := threading.Thread(target=send)).start()
        try:
            yield
        finally:
            stop.set()
            thread.join()


@pytest.fixture
def billed(world):
    with closing(Network(world)) as net:
        yield Billed(net)


def test_a_circuit_that_is_disabled_and_enabled_loses_no_packet(billed):
    before = billed.read()
    with billed.stream():
        for seconds in 2, 2.1, 2.2, 2.3, 2.4:
            time.sleep(seconds)
            billed.site.perch(f"disable acme {billed.east.router.machine.name}")
            time.sleep(1)
            billed.site.perch(f"enable acme {billed.east.router.machine.name}")
    assert eventually(billed.read) - before >= billed.delivered > 0  # BGP, ARP and ND come on top


@pytest.mark.parametrize("is_cut_first", [False, True], ids=["plain", "cut_from_the_leader_first"])
def test_a_gates_crash_loses_under_a_second(world, billed, is_cut_first):
    for seconds in 6, 7.3, 8.6:
        wait_until_protected(billed.site)
        gate, before = billed.site.customer("acme")["gate"], eventually(billed.read)
        if is_cut_first:
            cut_from_controller(billed.site, [gate])
        with billed.stream():
            time.sleep(seconds)
        billed.site.kill(gate)
        world.run("nft delete table ip cut", check=False)
        billed.site.start(gate)
        eventually(lambda: billed.site.customer("acme")["gate"] != gate)
        unbilled_s = (1 - (eventually(billed.read) - before) / billed.delivered) * seconds
        assert -0.5 < unbilled_s < 1
