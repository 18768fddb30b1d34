"""A VPN with one office on Perch, and one behind real MPLS routers. Both offices are BIRDs.

    near ── circuit ── sandbox ══ core circuit ══ ASBR ── far
                                               ╚═ ASBR ───┘

This FRR cannot swap a VPN's labels, so each ASBR is also the far office's PE. They use one RD, as they would
if they passed on one PE's routes.

`python3 -i tests/interop/mpls_core.py FOLDER` starts it with two ASBRs, as `core`, to be tried by hand.
"""

import atexit
import json
import os
import sys
from pathlib import Path
from typing import Any

from guide import steps
from mpls_router import OTHER_CORES, MplsRouter
from perch_site import Site
from routers import Bird
from world import Machine, World, eventually

DOCS = Path(__file__).parents[2] / "docs"
ASN, CORE_ASN, TARGET, PASSWORD = 64500, 64600, "64600:9", "choose-another"
CORE_VNI, GATEWAY, BORDERS = 100, "100.64.0.1", ("100.64.255.253", "100.64.255.254")
FAMILIES = ("ipv4", "ipv6")
NEAR = {"ipv4": "10.9.1.1", "ipv6": "fd09:1::1"}
FAR = {"ipv4": "10.9.2.1", "ipv6": "fd09:2::1"}


class Office(Bird):
    """Announces the subnets of its `hosts`, which are its own addresses, and sends from those."""

    def __init__(self, machine: Machine, asn: int, hosts: dict[str, str]) -> None:
        super().__init__(machine)
        self.asn, self.hosts = asn, hosts
        self.run("; ".join(f"ip address add {host} dev lo" for host in hosts.values()))

    def peer_with(self, pes: dict[str, int], bfd: bool = False) -> None:
        """Each of `pes` is an address in either family, with its AS."""
        config = f"router id {self.hosts['ipv4']}; log stderr all; protocol device {{}}\n"
        config += 'protocol bfd { interface "*" { interval 300 ms; multiplier 3; }; }\n'
        for family, subnet in (("ipv4", self.hosts["ipv4"][:-1] + "0/24"), ("ipv6", self.hosts["ipv6"][:-1] + "/64")):
            config += f"""protocol static {{ {family}; route {subnet} unreachable; }}
                protocol kernel {{ {family} {{
                    export filter {{ krt_prefsrc = {self.hosts[family]}; accept; }}; }}; }}\n"""
        for address, asn in pes.items():
            config += f"""protocol bgp {self._name_for(address)} {{ local as {self.asn}; neighbor {address} as {asn};
                hold time 9; connect delay time 1; connect retry time 1; error wait time 1, 1;
                bfd {'on' if bfd else 'off'}; {'ipv6' if ':' in address else 'ipv4'} {{
                    import where from !~ net; export where source = RTS_STATIC; }}; }}\n"""
        self.reflect(config)

    def ping(self, address: str, options: str = "") -> str:
        return self.run(f"ping -n -c 1 -W 2 {options} {address} 2>&1", check=False)

    def reaches(self, address: str, options: str = "") -> bool:
        return " 1 received" in self.ping(address, options)


class Asbr(MplsRouter):
    def __init__(self, world: World, site: Site, number: int) -> None:
        switch = world.machine(f"asbr{number}")
        switch.attach(CORE_VNI, [], site.io_addresses, mtu=9000)
        super().__init__(switch, f"vx{CORE_VNI}", number)
        self.number, self.address = number, f"100.64.0.{1 + number}"

    def add_vrf(self) -> None:
        """What it has before it hears of Perch."""
        self.run("""ip link add initech type vrf table 9; ip link set initech up
            sysctl -qw net.ipv4.icmp_ratelimit=0 net.ipv6.icmp.ratelimit=0""")
        families = "".join(f"""address-family {family} unicast
             label vpn export auto
             rd vpn export {CORE_ASN}:9
             rt vpn both {TARGET}
             import vpn
             export vpn
            exit-address-family\n""" for family in FAMILIES)
        self.configure(f"""router bgp {CORE_ASN}
            bgp router-id {self.address}
            exit
            router bgp {CORE_ASN} vrf initech
            bgp router-id {self.address}
            no bgp ebgp-requires-policy
            no bgp default ipv4-unicast
            {families}""")

    def add_office(self, port: str, office: Office, subnet: int, bfd: bool = False) -> dict[str, int]:
        """Returns the office's peers. Its end of the cable is its device `peSUBNET`."""
        ours, theirs = ((f"10.8.{subnet}.{end}", f"fd08:{subnet}::{end}") for end in (1, 2))
        office.run(f"ip address add {theirs[0]}/30 dev pe{subnet}; ip address add {theirs[1]}/64 dev pe{subnet} nodad")
        self.run(f"""ip link set {port} master initech
            ip address add {ours[0]}/30 dev {port}; ip address add {ours[1]}/64 dev {port}""")
        self.configure(f"router bgp {CORE_ASN} vrf initech\n" + "".join(f"""neighbor {address} remote-as {office.asn}
            neighbor {address} timers connect 1
            {f'neighbor {address} bfd' * bfd}
            address-family {family} unicast
             neighbor {address} activate
            exit-address-family\n""" for family, address in zip(FAMILIES, theirs)))
        return dict.fromkeys(ours, CORE_ASN)

    def join_core(self) -> None:
        """By the first step of the manual's page."""
        script, _ = steps((DOCS / "mpls-core.md").read_text())[0]
        self.run(script.replace("100.64.0.2", self.address))

    def sessions(self) -> dict[str, tuple[int, int]]:
        """How often each border's has come up, and how many UPDATEs that has sent. All must be Established."""
        neighbours = self.show("bgp neighbors")
        assert all(neighbours[border]["bgpState"] == "Established" for border in BORDERS), neighbours
        return {border: (each["connectionsEstablished"], each["messageStats"]["updatesRecv"])
                for border, each in neighbours.items() if border in BORDERS}


class MplsCore:
    def __init__(self, world: World, asbrs: int = 1, **site: Any) -> None:
        self._cores = os.sched_getaffinity(0)
        os.sched_setaffinity(0, OTHER_CORES or self._cores)  # all that we start inherits it
        self.world, self.site = world, Site(world, **site)
        self.asbrs = [Asbr(world, self.site, number + 1) for number in range(asbrs)]
        self.gateway = world.machine("gateway")
        self.gateway.attach(CORE_VNI, [f"{GATEWAY}/16"], self.site.io_addresses, mtu=9000)
        self.gateway.run("cd /proc/sys/net/ipv4; echo 1 > ip_forward; echo 0 | tee conf/*/send_redirects")
        self.near, self.far = Office(world.machine("near"), 65009, NEAR), Office(world.machine("far"), 65010, FAR)
        self.peers = [{"address": asbr.address, "role": "asbr", "asn": CORE_ASN, "targets": [TARGET],
                       "md5_password": PASSWORD} for asbr in self.asbrs]
        self.site_config: dict[str, Any] = {
            "name": "ams", "number": 1, "asn": ASN, "borders": {"peers": self.peers},
            "core": {"vni": CORE_VNI, "subnet": "100.64.0.0/16", "sandbox_addresses": "100.64.128.0/17",
                     "gateways": [GATEWAY], "remote_subnets": ["0.0.0.0/0"],
                     "switches": [self.gateway.address, *(asbr.switch.address for asbr in self.asbrs)]}}
        self.customers: list[dict[str, Any]] = [{
            "name": "initech", "vpn": {"import_targets": [TARGET], "export_targets": [TARGET], "external": True},
            "advertise_connected": True,
            "circuits": [{"name": "office", "vni": 1009, "switches": [self.near.machine.address],
                          "addresses": ["10.9.0.1/30", "fd09::1/64"]}],
            "neighbours": [{"address": address, "asn": 65009, "import_policy": "all", "export_policy": "all"}
                           for address in ("10.9.0.2", "fd09::2")],
            "policies": [{"name": "all", "terms": [{"action": "accept"}]}]}]

    def apply(self) -> None:
        self.site.apply({"site": self.site_config, "customers": self.customers})

    def start_far_office(self, bfd: bool = False) -> None:
        pes = {}
        for asbr in self.asbrs:
            asbr.add_vrf()
            asbr.plug("ce0", self.far.machine, f"pe{asbr.number}")
            pes |= asbr.add_office("ce0", self.far, asbr.number, bfd)
        self.far.peer_with(pes, bfd)

    def join_asbrs(self, bfd: bool = False) -> None:
        """Each runs what `perch` prints for it."""
        for peer in self.peers if bfd else []:
            peer["bfd"] = {"interval_ms": 300, "multiplier": 3}
        self.apply()
        for asbr in self.asbrs:
            asbr.join_core()
            asbr.configure(self.site.perch(f"reflector-config frr --reflector {asbr.address}"))

    def start_near_office(self) -> None:
        self.near.machine.attach(1009, ["10.9.0.2/30", "fd09::2/64"], self.site.io_addresses)
        self.near.peer_with({"10.9.0.1": ASN, "fd09::1": ASN})

    def start(self, bfd: bool = False) -> None:
        self.start_near_office()
        self.start_far_office(bfd)
        self.join_asbrs(bfd)
        self.wait_until_healthy()
        self.wait_for_traffic()

    def wait_for_traffic(self) -> None:
        for family in FAMILIES:
            eventually(lambda: self.near.reaches(FAR[family]) and self.far.reaches(NEAR[family]))

    def wait_until_healthy(self) -> None:
        def check() -> None:
            assert not (problems := json.loads(self.site.perch("status --json", check=False))["problems"]), problems
            listing = self.site.json("get customers")
            for each in listing["customers"] + listing["borders"]:
                assert each["protected_as_site_allows"] and each["established"] == each["sessions"], each

        eventually(check)

    def drops(self, reason: str, circuit: str = "core", customer: str = "initech") -> int:
        circuits = self.site.json(f"show circuits {customer}")["circuits"]
        return int(next(each for each in circuits if each["name"] == circuit)["drops"].get(reason, 0))

    def close(self) -> None:
        os.sched_setaffinity(0, self._cores)
        for asbr in self.asbrs:
            asbr.close()
        assert not self.site.crashed()


if __name__ == "__main__":
    Path(sys.argv[1]).mkdir()
    atexit.register((world := World(Path(sys.argv[1]).resolve())).close)
    atexit.register((core := MplsCore(world, asbrs=2)).close)
    core.start(bfd=True)
