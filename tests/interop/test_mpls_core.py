"""A customer of Perch and an office behind real MPLS routers, by inter-AS option B; see mpls_core.py."""

import re
import signal
import struct
import time
from collections.abc import Iterator
from contextlib import closing

import pytest
from frames import collect, tap, udp4
from hosts import Capture, Ping
from mpls_core import FAMILIES, FAR, NEAR, MplsCore
from test_patching import Machines, patch
from world import World, eventually

pytestmark = [pytest.mark.alone, pytest.mark.heavy]


@pytest.fixture(scope="module")
def core(tmp_path_factory: pytest.TempPathFactory) -> Iterator[MplsCore]:
    with closing(World(tmp_path_factory.mktemp("mpls"))) as world, closing(MplsCore(world)) as core:
        core.site_config["core"]["mtu"] = 1500
        core.customers.append(
            {"name": "hermit", "advertise_connected": True,
             "circuits": [{"name": "office", "vni": 1010, "switches": [core.near.machine.address],
                           "addresses": ["10.10.0.1/24"]}]})
        core.start()
        yield core


@pytest.fixture(params=["gate", "host"])
def either(core: MplsCore, request: pytest.FixtureRequest) -> MplsCore:
    """The same, with each way of forwarding."""
    core.site_config["forwarding"] = request.param
    core.apply()
    eventually(lambda: core.site.customer("initech")["forwarding"].startswith("host") == (request.param == "host"))
    return core


def identity(core: MplsCore, customer: str) -> tuple[str, int]:
    found = core.site.customer(customer)["config"]["identity"]
    return found["mac"], found["label"]


def test_frames_are_as_the_rfcs_say(either: MplsCore) -> None:
    near, far, asbr = either.near, either.far, either.asbrs[0]
    mac, label = identity(either, "initech")
    (asbr.switch.folder / "dumpcap.log").unlink(missing_ok=True)
    for io_node in either.site.machines.values():  # as Capture does for the others
        io_node.run("ethtool -K uplink tx off")
    capture = Capture(either.world, asbr.switch)
    for family in FAMILIES:
        assert "ttl=62" in near.ping(FAR[family], "-Q 0xb8") and "ttl=62" in far.ping(NEAR[family])
        assert near.reaches(FAR[family], "-Q 0xc0")
    time.sleep(1)  # dumpcap reads at its leisure
    capture.stop()
    ours = f"eth.src == {mac} && eth.dst == {asbr.mac} && mpls.bottom == 1 && mpls.ttl == 255"
    theirs = f"eth.src == {asbr.mac} && mpls.label == {label}"
    capture.assert_sound(f"{ours} && mpls.exp == 5 && icmp && ip.ttl == 63",
                         f"{ours} && mpls.exp == 5 && ipv6.hlim == 63",
                         f"{ours} && mpls.exp == 0 && ipv6.tclass.dscp == 48",
                         f"{theirs} && icmp", f"{theirs} && icmpv6")
    assert capture.count(f"eth.src == {mac} && mpls.exp > 5", "udp.port == 6635") == [0, 0]


@pytest.mark.parametrize("family", FAMILIES)
def test_icmp_errors_cross_the_core(either: MplsCore, family: str) -> None:
    near, far = either.near, either.far
    sandbox, headers = {"ipv4": ("10.9.0.1", 28), "ipv6": ("fd09::1", 48)}[family]
    assert re.search(rf"From {sandbox} .*(exceeded|Hop limit)", near.ping(FAR[family], "-t 1"))
    assert re.search(rf"From {sandbox} .*(exceeded|Hop limit)", far.ping(NEAR[family], "-t 2"))
    assert near.reaches(FAR[family], f"-M do -s {1496 - headers}")
    assert re.search(r"mtu ?= ?1496", near.ping(FAR[family], f"-M do -s {1497 - headers}"))
    near.run("ip route flush cache; ip -6 route flush cache")
    if family == "ipv4":
        assert near.reaches(FAR[family], f"-M dont -s {1500 - headers}")


def test_no_stranger_gets_in(either: MplsCore) -> None:
    asbr, stranger = either.asbrs[0], "02:00:00:00:99:99"
    (mac, label), (hermits_mac, hermits_label) = identity(either, "initech"), identity(either, "hermit")

    def frame(to: str, sender: str, *labels: int, mark: bytes = b"stranger") -> bytes:
        stack = [each << 12 | 64 for each in labels]
        stack[-1] |= 0x100
        return (bytes.fromhex((to + sender).replace(":", "")) + struct.pack(f"!H{len(stack)}I", 0x8847, *stack)
                + udp4(FAR["ipv4"], NEAR["ipv4"], (9, 9), mark))

    def counts() -> list[int]:
        return [either.drops("labelled"), either.drops("wrong_label"), either.drops("labelled", "office"),
                either.drops("labelled", customer="hermit")]

    before = counts()
    with tap(asbr.switch, "vx100") as on_core, tap(either.near.machine, "vx1009") as at_office:
        on_core.send(frame(mac, stranger, label))
        on_core.send(frame(mac, asbr.mac, hermits_label))
        on_core.send(frame(mac, asbr.mac, label, label))
        at_office.send(frame(mac, asbr.mac, label, mark=b"customer"))
        on_core.send(frame(hermits_mac, asbr.mac, hermits_label))
        on_core.send(frame(mac, asbr.mac, label, mark=b"welcome!"))
        arrived = [each[-8:] for each in collect(at_office, 1) if each[:6] != bytes.fromhex(mac.replace(":", ""))]
    assert b"welcome!" in arrived and b"stranger" not in arrived and b"customer" not in arrived
    eventually(lambda: [now - then for now, then in zip(counts(), before)] == [1, 2, 1, 1])


def test_the_operators_tools_know_the_path(either: MplsCore) -> None:
    perch = either.site.perch
    for family in FAMILIES:
        assert "to ASBR 100.64.0.2 under label" in perch(f"trace initech {NEAR[family]} {FAR[family]}")
        assert "from ASBR 100.64.0.2" in perch(f"trace initech {FAR[family]} {NEAR[family]}")
        assert "2 answered" in perch(f"ping initech {FAR[family]} --count 2")
    ping = Ping(either.near.machine, FAR["ipv4"])
    perch("capture initech --count 100 -w initech.pcapng")
    ping.stop()
    types = either.world.run("tshark -n -r initech.pcapng -Y 'mpls && icmp' -T fields -e icmp.type")
    assert set(types.split()) == {"0", "8"}


def test_the_last_routes_cross_the_core_with_no_host_and_with_a_replacement(world: World) -> None:
    with closing(MplsCore(world)) as core:
        core.customers[0]["circuits"][0]["mtu"] = 1400
        core.start(bfd=True)
        near, far, hosts = core.near, core.far, core.site.names("host")
        pings = [Ping(near.machine, FAR["ipv4"]), Ping(far.machine, NEAR["ipv6"])]
        core.site.kill(*hosts)
        eventually(lambda: not near.established())
        for ping in pings:
            ping.stop()
        core.asbrs[0].run("ip neighbour flush dev core")
        assert far.reaches(NEAR["ipv4"]), "the gate does not answer the ASBR's ARP"
        assert re.search(r"mtu ?= ?1400", far.ping(NEAR["ipv4"], "-M do -s 1400"))
        assert near.reaches(FAR["ipv6"])

        pings = [Ping(near.machine, FAR["ipv4"]), Ping(far.machine, NEAR["ipv6"])]
        for host in hosts:
            core.site.start(host)
        eventually(lambda: len(near.established()) == 2 and bool(core.asbrs[0].sessions()))
        eventually(lambda: "100.64.0.2" in core.site.perch(f"show routes initech {FAR['ipv6']}", check=False))
        for ping in pings:
            ping.stop()


def test_a_patch_of_every_role_tells_the_asbr_nothing_and_loses_nothing(world: World) -> None:
    with closing(MplsCore(world, hosts=4, controllers=3)) as core, closing(Machines(core.site)) as machines:
        core.start(bfd=True)
        asbr = core.asbrs[0]
        before = asbr.sessions(), core.near.connections(), core.far.connections()
        pings = [Ping(core.near.machine, FAR["ipv4"]), Ping(core.far.machine, NEAR["ipv6"])]
        status, output = patch(core.site)
        # The far office's sessions do not touch Perch, so only the emulator's stall can have reset them.
        assert core.far.connections() == before[2], f"the emulated ASBR has stalled\n{output}"
        assert status == 0 and sorted(machines.names()) == sorted(core.site.addresses), output
        for ping in pings:
            ping.stop()
        asbr.run("ip neighbour flush dev core")
        assert core.far.reaches(NEAR["ipv4"]), "the ASBR cannot resolve the sandbox"
        assert (asbr.sessions(), core.near.connections(), core.far.connections()) == before


def test_the_loss_of_one_asbr_of_two_costs_under_a_second_and_a_half(world: World) -> None:
    with closing(MplsCore(world, asbrs=2)) as core:
        core.customers[0]["max_paths"] = 1
        core.start(bfd=True)
        for asbr in core.asbrs:
            eventually(lambda: [each["status"] for each in asbr.show("bfd peers")] == ["up"] * 4)
        for family in FAMILIES:  # each office has a path by each
            eventually(lambda: all(asbr.address in core.site.perch(f"show routes initech {FAR[family]}")
                                   for asbr in core.asbrs))
            eventually(lambda: core.far.ask(f"show route for {NEAR[family]}").count("via ") == 2)
        trace = core.site.json(f"trace initech {NEAR['ipv4']} {FAR['ipv4']}")
        used = next(asbr for asbr in core.asbrs if asbr.address == trace["next_hop"]["address"])
        pings = {family: core.near.machine.start(family, f"ping -n -D -i 0.01 {FAR[family]}") for family in FAMILIES}
        time.sleep(1)
        used.freeze()
        died_at = time.time()
        time.sleep(6)
        for ping in pings.values():
            ping.signal(signal.SIGINT)
        for family, ping in pings.items():
            answers = [float(at) for at in re.findall(r"\[([\d.]+)\] \d+ bytes", ping.log.read_text())]
            gap = max(later - earlier for earlier, later in zip(answers, [*answers[1:], died_at + 6]))
            print(f"{family}: no answer for {gap:.3f} s")
            assert answers[0] < died_at and 0.5 < gap < 1.5
