"""One customer sends a gate more than the core of its receive queue can forward in the kernel."""

import os
import re
import signal
import sys
import time
from contextlib import closing

import pytest
from borders import BehindBorders
from frames import udp4
from hosts import Host
from world import REAL_ROOT, eventually

CORES = sorted(os.sched_getaffinity(0))
FLOOD_S = 8
pytestmark = [pytest.mark.long, pytest.mark.skipif(not REAL_ROOT or len(CORES) < 8, reason="needs root and 8 cores")]

# Runs of 64 datagrams, which the uplink splits, at no more than 200,000 packets a second.
FLOODER = """
import socket, sys, time
source, gate, datagram, seconds = sys.argv[1], sys.argv[2], bytes.fromhex(sys.argv[3]), float(sys.argv[4])
out = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
out.setsockopt(socket.SOL_SOCKET, 32, 1 << 28)  # SO_SNDBUFFORCE: a switch does not wait for the gate
out.setsockopt(socket.SOL_UDP, 103, len(datagram))  # UDP_SEGMENT
out.bind((source, 0))
began, runs = time.monotonic(), 0
while (spent := time.monotonic() - began) < seconds:
    if runs * 64 < spent * 200_000:
        out.sendto(datagram * 64, (gate, 4789))
        runs += 1
"""


class SharedGate:
    """`noisy` and `quiet` have one gate, whose uplink has one receive queue, on a core of its own."""

    def __init__(self, backbone):
        self.backbone, self.site = backbone, backbone.site
        noisy, quiet = (backbone.add_customer(name, vpn={}) for name in ("noisy", "quiet"))
        self.source, self.sink = Host(backbone, noisy, 1), Host(backbone, noisy, 2)
        self.west, self.east = Host(backbone, quiet, 3), Host(backbone, quiet, 4)
        for asn, customer in enumerate((noisy, quiet), 65001):
            customer.add_router(asn, session={"bfd": True}, bfd={"interval_ms": 100})
        backbone.start()
        backbone.wait_until_well()
        self.gate = self.site.customer("noisy")["gate"]
        if self.site.customer("quiet")["gate"] != self.gate:
            self.site.move("quiet", "gate")
        backbone.wait_until_well()
        for host, other in ((self.source, self.sink), (self.west, self.east), (self.east, self.west)):
            eventually(lambda: host.reaches(other.address["ipv4"]))
        self.source.run("ethtool -K uplink tx-udp-segmentation off")
        mask = f"{1 << CORES[-1] % 32:x}" + ",0" * (CORES[-1] // 32)
        self.site.machines[self.gate].run(f"""unshare --mount sh -ec 'mount -t sysfs sysfs /sys
            echo {mask} >/sys/class/net/uplink/queues/rx-0/rps_cpus'""")

    def flood(self, destination):
        """Returns the times, from the flood's start, of the pings that `quiet` has lost."""
        mac = re.search(r"lladdr (\S+)", self.source.run(f"ip neighbour show {self.source.ours['ipv4']}"))[1]
        own = re.search(r"ether (\S+)", self.source.run(f"ip link show {self.source.device}"))[1]
        datagram = ((8 << 56 | self.source.vni << 8).to_bytes(8) + bytes.fromhex((mac + own).replace(":", "") + "0800")
                    + udp4(self.source.address["ipv4"], destination, (9, 9), bytes(22)))
        (self.source.machine.folder / "flood.py").write_text(FLOODER)
        log = self.west.machine.folder / "ping.log"
        log.write_text("")
        ping = self.west.machine.start("ping", f"ping -n -D -i 0.002 {self.east.address['ipv4']}")
        eventually(lambda: "icmp_seq" in log.read_text())
        began = time.time()
        with self.sink.udp("ipv4", port=9):
            floods = [self.source.machine.start(f"flood-{core}", (
                f"taskset -c {core} {sys.executable} flood.py {self.source.machine.address} "
                f"{self.site.addresses[self.gate]} {datagram.hex()} {FLOOD_S}")) for core in CORES[-3:-1]]
            assert [each.wait() for each in floods] == [0] * len(floods)
        eventually(lambda: self.west.reaches(self.east.address["ipv4"]))
        ping.signal(signal.SIGINT)
        eventually(lambda: "\nrtt " in log.read_text())
        answered = {int(number): float(at) - float(ms) / 1000 - began
                    for at, number, ms in re.findall(r"\[([\d.]+)\].* icmp_seq=(\d+) .* time=(\S+)", log.read_text())}
        lost, at = [], 0
        for number in range(1, max(answered)):
            at = answered.get(number, at)
            lost += [round(at, 3)] * (number not in answered)
        return lost

    def shed(self):
        gate = next(node for node in self.site.json("nodes")["nodes"] if node["name"] == self.gate)
        return gate["counters"].get("dropped_overload", 0)


@pytest.fixture
def shared(world):
    os.sched_setaffinity(0, CORES[:-3])
    try:
        with closing(BehindBorders(world, io_apart=True)) as backbone:
            yield SharedGate(backbone)
    finally:
        os.sched_setaffinity(0, CORES)


def test_a_flood_costs_no_session_and_once_it_is_found_no_packet_of_another_customer(shared):
    lost = shared.flood(shared.sink.address["ipv4"])
    assert [at for at in lost if at > 0.3] == []
    shared.backbone.assert_no_reset()
    assert shared.sink.counters()["sent_packets"] > 10_000 * FLOOD_S
    assert shared.shed() > 0, "the flood was too small for this machine"
