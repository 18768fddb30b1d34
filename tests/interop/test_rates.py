"""A call between Linux hosts, beside bulk traffic of twice the rate that was sold, in both directions."""

import socket
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress

import pytest
from backbone import Backbone
from hosts import Capture, Host
from routers import Bird
from world import World, eventually

RATE_KBPS, SHARE_KBPS, BURST_S = 1600, 800, 0.5
BULK_FRAME_BYTES, VOICE_FRAME_BYTES = 1000, 214
BYTES_PER_S = RATE_KBPS * 1000 / 8
HEADER_BYTES = {"ipv4": 42, "ipv6": 62}
TRAFFIC_CLASS = {"ipv4": (socket.IPPROTO_IP, socket.IP_TOS), "ipv6": (socket.IPPROTO_IPV6, socket.IPV6_TCLASS)}
EF, AF41 = 46, 34


class Flow:
    def __init__(self, stack, source, sink, family, frame_bytes, dscp):
        self._sender, self._receiver = (stack.enter_context(host.udp(family)) for host in (source, sink))
        self._sender.setsockopt(*TRAFFIC_CLASS[family], dscp << 2)
        self._receiver.setblocking(False)
        self._payload = bytes(frame_bytes - HEADER_BYTES[family])
        self.sent = self._received = 0

    def send(self, packets):
        for _ in range(packets):
            self._sender.sendto(self._payload, self._receiver.getsockname())
        self.sent += packets

    def received(self):
        with suppress(BlockingIOError):
            while self._receiver.recv(2000):
                self._received += 1
        return self._received


class Office:
    """`near` has bought a rate, and a class for AF41. `far` is behind another sandbox, and has no limit."""

    def __init__(self, backbone):
        self.world, self.site, self.reflector = backbone.world, backbone.site, backbone.reflector.machine
        acme, branch = (backbone.add_customer(name, advertise_connected=True) for name in ("acme", "branch"))
        self.near, self.far = Host(backbone, acme, 1), Host(backbone, branch, 2)
        self.near.circuit.update(rate_kbps=RATE_KBPS, rate_out_kbps=RATE_KBPS,
                                 priority={"dscp": ["af41"], "rate_kbps": SHARE_KBPS})
        for machine in (self.near, self.far, self.reflector):
            machine.run("ethtool -K uplink tx off")  # as on a wire
        backbone.start()

    def wait_until_well(self):
        def is_protected(name):
            customer = self.site.customer(name)
            return bool(customer["protected"] and customer.get("standby"))

        eventually(lambda: is_protected("acme") and is_protected("branch"))
        eventually(lambda: all(map(self.near.reaches, self.far.address.values())))

    def wait_until_both_rates_drop(self):
        for reason in ("policer", "policer_out"):
            before = eventually(lambda: self.near.drops(reason))
            eventually(lambda: self.near.drops(reason) > before + 50)

    def call_during(self, action):
        """No voice is lost, and no more passes than the rate allows. The bulk traffic claims to be EF."""
        def act():
            self.wait_until_both_rates_drop()
            action()
            self.wait_until_both_rates_drop()

        with ExitStack() as stack, ThreadPoolExecutor() as pool:
            ways = [(Flow(stack, *way, VOICE_FRAME_BYTES, AF41), Flow(stack, *way, BULK_FRAME_BYTES, EF))
                    for way in ((self.near, self.far, "ipv4"), (self.far, self.near, "ipv6"))]
            started, acting = time.monotonic(), pool.submit(act)
            while not acting.done():
                due = int(2 * BYTES_PER_S * (time.monotonic() - started) / BULK_FRAME_BYTES)
                for voice, bulk in ways:
                    bulk.send(min(due - bulk.sent, 20))
                    voice.send(1)
                    voice.received(), bulk.received()
                time.sleep(0.02)
            acting.result()
            for voice, bulk in ways:
                eventually(lambda: voice.received() == voice.sent, within_s=20)
                passed = bulk.received() * BULK_FRAME_BYTES + voice.sent * VOICE_FRAME_BYTES
                # Each of two gates grants a burst.
                assert passed <= BYTES_PER_S * (time.monotonic() - started + 2 * BURST_S) + 2 * BULK_FRAME_BYTES


@pytest.fixture(scope="module", params=["gate", "host"])
def started_office(request, tmp_path_factory):
    with closing(World(tmp_path_factory.mktemp("rates"))) as world, \
            closing(Backbone(world, Bird, io_apart=True)) as backbone:
        backbone.site_config["forwarding"] = request.param
        yield Office(backbone)


@pytest.fixture
def office(started_office):
    started_office.wait_until_well()
    return started_office


@pytest.mark.parametrize("part", ["owner", "gate"])
def test_a_call_loses_nothing_through_a_drain(office, part):
    node = office.site.customer("acme")[part]
    office.call_during(lambda: office.site.perch(f"drain {node}"))
    assert office.site.customer("acme")[part] != node
    office.site.perch(f"undrain {node}")


@pytest.mark.parametrize("part", ["owner", "gate"])
def test_the_rates_and_the_class_outlast_a_crash(office, part):
    node = office.site.customer("acme")[part]
    office.site.kill(node)
    eventually(lambda: office.site.customer("acme")[part] != node)
    office.site.start(node)
    office.wait_until_well()
    office.call_during(lambda: None)


def test_only_the_class_is_marked_on_the_tunnel(office):
    capture = Capture(office.world, office.reflector)
    office.call_during(lambda: None)
    capture.stop()
    sent = f"mpls && ip.dst#1 == {office.reflector.address} && ip.src == {office.near.address['ipv4']}"
    voice, bulk = (f"{sent} && ip.dsfield.dscp#3 == {dscp}" for dscp in (AF41, EF))
    marked = "ip.dsfield.dscp#1 == {0} && ip.dsfield.dscp#2 == {0} && mpls.exp == {1}"
    counts = capture.count(voice, f"{voice} && {marked.format(EF, 5)}", bulk, f"{bulk} && {marked.format(0, 0)}")
    assert counts[0] == counts[1] > 0 and counts[2] == counts[3] > 0


def test_a_trace_names_the_rates_and_the_class(office):
    near, far = office.near.address["ipv4"], office.far.address["ipv4"]

    def check():
        upward = office.site.perch(f"trace acme {near} {far} --dscp af41")
        assert "DSCP 34 is within the priority class's 800 kbit/s" in upward and "tunnel DSCP 46" in upward
        downward = office.site.perch(f"trace acme {far} {near}")
        assert "1600 kbit/s toward acme-1; DSCP 0 is not in the priority class" in downward

    eventually(check)
