"""src/io/bfd/README.md, against BIRD and FRR."""

import re
import signal
import socket
import threading
import time
from contextlib import closing, suppress
from typing import Any

import pytest
from backbone import Backbone
from earlier_builds import RELEASE_0_2_1, programs_of
from hosts import Host
from multihop_bird import LOOPBACK, BehindARouter
from routers import Bird, Frr
from test_customers_without_bgp import OFFICE, OFFICE_SERVER
from upheavals import upheavals
from world import BIN, World, eventually

pytestmark = pytest.mark.long

UP = 3
INTERVAL_MS = 100
BFD = {"bfd": {"interval_ms": INTERVAL_MS}, "session": {"bfd": True, "bfd_ms": INTERVAL_MS}}


class States:
    """The state in each BFD packet on a circuit, either way, in both families and over any number of hops."""

    def __init__(self, machine: Any, vni: int) -> None:
        self.seen: list[int] = []
        self._socket = machine.socket(socket.AF_PACKET, socket.SOCK_DGRAM)
        self._socket.bind((f"vx{vni}", 3))
        threading.Thread(target=self._read, daemon=True).start()

    def _read(self) -> None:
        with suppress(OSError):
            while ip := self._socket.recv(2000):
                protocol, udp = (ip[9], ip[20:]) if ip[0] == 0x45 else (ip[6], ip[40:])
                if protocol == 17 and int.from_bytes(udp[2:4], "big") in (3784, 4784):
                    self.seen.append(udp[9] >> 6)

    def expect_only_up(self, occasion: str) -> None:
        count = len(self.seen)
        eventually(lambda: len(self.seen) > count + 30)
        assert set(self.seen) == {UP}, occasion


def add_routers(net: Backbone) -> list[Any]:
    acme = net.add_customer("acme")
    links = [acme.add_router(65001, over=family, daemon=daemon, **BFD)
             for daemon in (Bird, Frr) for family in ("ipv4", "ipv6")]
    far = acme.add_router(65001, daemon=BehindARouter, families=["ipv4"], multihop=3, address=LOOPBACK,
                          local_address="10.255.0.1", **BFD)
    far.session.address = "10.255.0.1"
    far.router.run(f"ip address add {LOOPBACK}/32 dev lo")
    acme.config["circuits"][-1]["addresses"].append("10.255.0.1/32")
    acme.config["static_routes"] = [{"prefix": f"{LOOPBACK}/32", "via": [far.theirs["ipv4"]]}]
    return [*links, far]


def watch(net: Backbone, links: list[Any]) -> list[States]:
    net.start()
    eventually(lambda: all(link.router.bfd_is_up() for link in links))
    eventually(lambda: net.site.customer("acme")["protected"])
    time.sleep(2)
    return [States(link.router.machine, link.vni) for link in links]


def test_bfd_stays_up_whatever_the_hosts_do(world: World) -> None:
    with closing(Backbone(world, Bird, hosts=4, io_nodes=3)) as net:
        site, taps = net.site, watch(net, add_routers(net))

        def expect_only_up(occasion: str) -> None:
            for number, tap in enumerate(taps):
                tap.expect_only_up(f"router {number}, {occasion}")

        for occasion in upheavals(site, "acme"):
            expect_only_up(occasion)
        eventually(lambda: site.customer("acme")["protected"])
        for number, wait_s in (signal.SIGSTOP, 1.5), (signal.SIGCONT, 1):
            for name in site.names("host"):
                site.processes[name].signal(number)
            time.sleep(wait_s)
        expect_only_up("all hosts stalled")
        net.assert_no_reset()

        eventually(lambda: site.customer("acme")["protected"])
        site.kill(*site.names("host"))
        time.sleep(3)
        expect_only_up("no host")
        for name in site.names("host"):
            site.start(name)
        eventually(lambda: site.customer("acme")["protected"])
        eventually(lambda: [peer["bfd"]["state"] for peer in site.peers("acme").values() if "bfd" in peer]
                   == ["up"] * len(taps))
        expect_only_up("a new sandbox")


def test_with_no_host_a_dead_next_hop_leaves_its_flows_to_the_other(world: World) -> None:
    with closing(Backbone(world, Bird)) as net:
        site, acme = net.site, net.add_customer("acme")
        one, other, client = (Host(net, acme, number) for number in (1, 2, 3))
        acme.config["static_routes"] = [
            {"prefix": OFFICE, "via": [each.address["ipv4"] for each in (one, other)], "bfd": {}}]
        servers = [f"{OFFICE_SERVER}{last}" for last in range(10, 40)]
        for host, ttl in (one, 101), (other, 201):
            host.run(f"ip route add local {OFFICE} dev lo; echo {ttl} > /proc/sys/net/ipv4/ip_default_ttl")
            (host.machine.folder / "bfd.conf").write_text(f"""router id {host.address["ipv4"]}; protocol device {{}}
                protocol bfd {{ interface "*" {{ interval 300 ms; }}; neighbor {host.ours["ipv4"]}; }}""")
            host.machine.start("bird", "bird -f -c bfd.conf -s bfd.ctl")

        def answers() -> list[str]:
            script = "\n".join(f"ping -n -c 1 -W 1 {server} || true" for server in servers)
            return re.findall(r"ttl=(\d+)", client.run(script))

        net.start()
        eventually(lambda: all(" Up " in host.run("birdc -s bfd.ctl show bfd sessions") for host in (one, other)))
        eventually(lambda: set(answers()) == {"100", "200"})
        site.kill(*site.names("host"))
        time.sleep(2)
        assert set(answers()) == {"100", "200"}
        with one.machine.cut_off():
            time.sleep(5)
            assert answers() == ["200"] * len(servers)


@pytest.mark.parametrize("roles", [("host", "io"), ("io", "host")], ids=["hosts_first", "gates_first"])
@pytest.mark.parametrize("forwarding", ["gate", "host"])
def test_bfd_stays_up_from_the_last_release_and_back(world: World, roles: tuple[str, str], forwarding: str) -> None:
    earlier = programs_of(RELEASE_0_2_1) / "perchd"
    with closing(Backbone(world, Bird, hosts=3, io_nodes=3, perchd=earlier)) as net:
        net.site_config["forwarding"] = forwarding
        site, taps = net.site, watch(net, add_routers(net))
        for site.perchd in BIN / "perchd", earlier:
            for name in [name for role in roles for name in site.names(role)]:
                site.perch(f"drain {name}")
                site.kill(name)
                site.start(name)
                eventually(lambda: site.perch(f"undrain {name}"))
                eventually(lambda: site.perch(f"move acme --to {name}"))
                eventually(lambda: site.customer("acme")["protected"])
                for number, tap in enumerate(taps):
                    tap.expect_only_up(f"router {number}, {name} runs {site.perchd}")
        net.assert_no_reset()
