"""Gates that forward in the kernel, between Linux hosts and beside BIRD."""

import json
import re
import signal
import socket
import threading
import time
from contextlib import closing, suppress

import pytest
from backbone import Backbone
from hosts import FAMILIES, Host, Ping
from routers import Bird
from world import REAL_ROOT, World, eventually

pytestmark = [pytest.mark.large_tables,
              pytest.mark.skipif(not REAL_ROOT, reason="kernel programs need root")]

ETH_P_ALL = 3
OUTER_BYTES = 20 + 8


class Vpn:
    """`west` and `east` are behind one sandbox, and `far` behind another."""

    def __init__(self, backbone, hook):
        self.backbone, self.site, self.hook = backbone, backbone.site, hook
        backbone.site_config["forwarding"] = "gate"
        acme, branch = (backbone.add_customer(name, advertise_connected=True) for name in ("acme", "branch"))
        self.west, self.east, self.far = Host(backbone, acme, 1), Host(backbone, acme, 2), Host(backbone, branch, 3)
        acme.add_router(65001, session={"bfd": True}, bfd={"interval_ms": 1000})
        for machine in (self.west, self.far, backbone.reflector.machine):
            machine.run("ethtool -K uplink tx off")  # as on a wire; east leaves its outer checksums to the next device
        backbone.start()

    def gate(self):
        return self.site.customer("acme")["gate"]

    def is_forwarded_in_kernel(self, address):
        """The gates' own stacks see none of the pings, which are told from other datagrams by their size."""
        for machine in self.site.machines.values():
            machine.run("nft -f -", stdin="""table ip seen {}
                delete table ip seen
                table ip seen { chain up { type filter hook input priority 0
                    udp dport 4789 ip length > 1300 counter; }; }""")
        if " 0% packet loss" not in self.west.run(f"ping -n -A -c 20 -W 2 -s 1300 {address}", check=False):
            return False
        return all("packets 0 " in machine.run("nft list table ip seen") for machine in self.site.machines.values())

    def wait_until_well(self):
        def is_well():
            customer = self.site.customer("acme")
            return bool(customer["protected"] and customer.get("standby")) and self.is_forwarded_in_kernel(address)

        for address in (self.east.address["ipv4"], self.far.address["ipv4"]):
            eventually(is_well)


@pytest.fixture(scope="module", params=["xdp", "tc"])
def started_vpn(request, tmp_path_factory):
    with closing(World(tmp_path_factory.mktemp(request.param))) as world:
        setting = "auto" if request.param == "tc" else request.param
        with closing(Backbone(world, Bird, io_apart=True, fast_path=setting)) as backbone:
            yield Vpn(backbone, request.param)


@pytest.fixture
def vpn(started_vpn):
    started_vpn.wait_until_well()
    yield started_vpn
    started_vpn.backbone.assert_no_reset()


def test_perch_nodes_says_which_hook_and_why(vpn):
    said = {"xdp": "xdp (node.yaml says so)", "tc": "tc (uplink is a veth)"}[vpn.hook]
    assert [line.split()[0] for line in vpn.site.perch("nodes").splitlines() if said in line] == ["io-0", "io-1"]


def test_both_families_stay_in_the_kernel_and_moves_lose_nothing(vpn):
    addresses = [host.address[family] for host in (vpn.east, vpn.far) for family in FAMILIES]
    for address in addresses:
        eventually(lambda: vpn.is_forwarded_in_kernel(address))
    pings = [Ping(vpn.west.machine, address, interval_s=0.002) for address in addresses]
    for part in ("owner", "gate", "gate"):
        vpn.site.move("acme", part)
    for ping, address in zip(pings, addresses):
        ping.stop()
        eventually(lambda: vpn.is_forwarded_in_kernel(address))


@pytest.mark.long
@pytest.mark.parametrize("started_vpn", ["tc"], indirect=True)
def test_the_kernel_takes_over_from_a_new_gates_thread_in_order(vpn):
    numbers, stop = [], threading.Event()
    with vpn.east.udp("ipv4") as receiver, vpn.west.udp("ipv4") as out:
        receiver.setblocking(False)

        def stream():
            sent = 0
            while not stop.is_set():
                for sent in range(sent + 1, sent + 65):
                    out.sendto(sent.to_bytes(8, "big"), receiver.getsockname())
                time.sleep(0.0005)
                with suppress(BlockingIOError):
                    while True:
                        numbers.append(int.from_bytes(receiver.recv(8), "big"))

        (thread := threading.Thread(target=stream)).start()
        try:
            for _ in range(60):
                vpn.site.move("acme", "gate")
                eventually(lambda: vpn.is_forwarded_in_kernel(vpn.east.address["ipv4"]))
        finally:
            stop.set()
            thread.join()
    assert len(numbers) > 10_000
    assert [(one, other) for one, other in zip(numbers, numbers[1:]) if one >= other] == []


@pytest.mark.long
@pytest.mark.parametrize("started_vpn", ["xdp"], indirect=True)
@pytest.mark.parametrize("moves", [0, 60])
def test_xdp_keeps_the_order_on_the_wire(vpn, moves):
    """Judged before the receiver's VXLAN device, behind which Linux itself reorders frames that XDP has sent."""
    numbers, stop, mark = [], threading.Event(), b"in order"
    with (vpn.backbone.world.socket(socket.AF_PACKET, socket.SOCK_RAW) as wire, vpn.east.udp("ipv4") as receiver,
          vpn.west.udp("ipv4") as out):
        wire.setsockopt(socket.SOL_SOCKET, 33, 1 << 24)  # SO_RCVBUFFORCE
        wire.bind((vpn.east.machine.name, ETH_P_ALL))
        wire.setblocking(False)

        def stream():
            sent = 0
            while not stop.is_set():
                for sent in range(sent + 1, sent + 65):
                    out.sendto(mark + sent.to_bytes(8, "big"), receiver.getsockname())
                time.sleep(0.0005)
                with suppress(BlockingIOError):
                    while True:
                        if (frame := wire.recv(2000))[-16:-8] == mark:
                            numbers.append(int.from_bytes(frame[-8:], "big"))

        (thread := threading.Thread(target=stream)).start()
        try:
            for _ in range(moves):
                vpn.site.move("acme", "gate")
                eventually(lambda: vpn.is_forwarded_in_kernel(vpn.east.address["ipv4"]))
            eventually(lambda: len(numbers) > 100_000)
        finally:
            stop.set()
            thread.join()
    assert [(one, other) for one, other in zip(numbers, numbers[1:]) if one >= other] == []


@pytest.mark.parametrize("started_vpn", ["tc"], indirect=True)
def test_tcp_passes_with_the_senders_offloads(vpn):
    """XDP is not told of a checksum that a sender on the same machine has left unfinished."""
    data = bytes(range(251)) * 8000
    with vpn.east.machine.socket(socket.AF_INET, socket.SOCK_STREAM) as listener:
        listener.setsockopt(socket.SOL_SOCKET, 33, 4 * len(data))  # SO_RCVBUFFORCE
        listener.bind((vpn.east.address["ipv4"], 0))
        listener.listen()
        vpn.west.run(f"ethtool -K {vpn.west.device} tx on; ethtool -K uplink tx on")
        # As a card would, the gate's device splits the long packets, and the receiver checks each.
        vpn.site.machines[vpn.gate()].run("ethtool -K uplink tx off")
        vpn.east.run("ethtool -K uplink rx off")
        with vpn.west.machine.socket(socket.AF_INET, socket.SOCK_STREAM) as sender:
            sender.settimeout(20)
            sender.connect(listener.getsockname())
            sender.sendall(data)
        with listener.accept()[0] as receiver:
            receiver.settimeout(20)
            assert receiver.makefile("rb").read() == data
    vpn.west.run(f"ethtool -K {vpn.west.device} tx off; ethtool -K uplink tx off")
    assert re.findall(r"CsumErrors +(\d+)", vpn.east.run("nstat -asz UdpInCsumErrors TcpInCsumErrors")) == ["0", "0"]


def datagram_of_one_packet(vpn, receiver):
    with vpn.west.machine.socket(socket.AF_PACKET, socket.SOCK_DGRAM, 0) as tap, vpn.west.udp("ipv4") as out:
        tap.bind(("uplink", ETH_P_ALL))
        tap.settimeout(30)
        out.sendto(b"for the old gate", receiver.getsockname())
        assert receiver.recv(100) == b"for the old gate"
        return next(each for each in iter(lambda: tap.recv(10_000), b"") if each.endswith(b"old gate"))[OUTER_BYTES:]


@pytest.mark.parametrize("fault", ["paused", "killed"])
def test_a_gate_that_was_replaced_under_traffic_forwards_nothing(vpn, fault):
    old, east = vpn.gate(), vpn.east.address["ipv4"]
    with vpn.east.udp("ipv4") as receiver, vpn.west.udp("ipv4") as out, \
            vpn.west.machine.socket(socket.AF_INET, socket.SOCK_DGRAM) as stale_switch:
        datagram = datagram_of_one_packet(vpn, receiver)
        stale_switch.sendto(datagram, (vpn.site.addresses[old], 4789))
        assert receiver.recv(100) == b"for the old gate"
        ping = vpn.west.machine.start(f"ping-{fault}", f"ping -n -i 0.002 {east}")

        vpn.site.processes[old].signal(signal.SIGSTOP) if fault == "paused" else vpn.site.kill(old)
        eventually(lambda: vpn.gate() != old and vpn.west.reaches(east))
        stale_switch.sendto(datagram, (vpn.site.addresses[old], 4789))
        out.sendto(b"for the new one", receiver.getsockname())
        assert receiver.recv(100) == b"for the new one"

    vpn.site.processes[old].signal(signal.SIGCONT) if fault == "paused" else vpn.site.start(old)
    vpn.wait_until_well()
    if vpn.gate() != old:
        vpn.site.move("acme", "gate")
    eventually(lambda: vpn.is_forwarded_in_kernel(east))
    ping.kill()
    assert "DUP" not in (vpn.west.machine.folder / f"ping-{fault}.log").read_text()
    filters = vpn.site.machines[old].run("tc filter show dev uplink ingress")
    assert filters.count("direct-action") == (vpn.hook == "tc")


def test_bgp_and_bfd_outlast_a_flood_of_data_and_a_move_within_it(vpn):
    server = vpn.east.machine.start("iperf3", "iperf3 --server --one-off --forceflush")
    eventually(lambda: "listening" in (vpn.east.machine.folder / "iperf3.log").read_text())
    flood = vpn.west.machine.start("flood", f"iperf3 -c {vpn.east.address['ipv4']} -u -b 0 -l 64 -t 4 --json")
    eventually(lambda: "connected" in (vpn.east.machine.folder / "iperf3.log").read_text())
    vpn.site.move("acme")
    assert flood.wait() == 0
    server.kill()
    assert json.loads((vpn.west.machine.folder / "flood.log").read_text())["end"]["sum"]["packets"] > 5_000
