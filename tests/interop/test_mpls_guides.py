"""docs/mpls-core.md and docs/migration.md work when they are followed line by line. The ASBR is the old PE too."""

import time
from contextlib import closing

import pytest
from guide import follow, steps
from hosts import Ping
from mpls_core import ASN, CORE_ASN, DOCS, FAR, NEAR, MplsCore
from world import World, eventually

OLD_PE, PERCH = "10.8.3.1", "10.9.0.1"


class Reader:
    """The near office is on the old PE, by a VLAN of the switch `access`. It has a session for Perch too."""

    def __init__(self, core: MplsCore) -> None:
        self.core, self.pe, self.access = core, core.asbrs[0], core.world.machine("access")
        core.start_far_office()
        self.pe.plug("ce1", self.access, "pe")
        self.access.attach(1010, [], core.site.io_addresses)
        self.access.run("""ip link add name vlan up type bridge
            ip link add office type veth peer pe3 netns near
            for port in office pe; do ip link set $port master vlan up; done""")
        core.near.run("ip link set pe3 up")
        self.pe.add_office("ce1", core.near, 3)
        core.near.machine.attach(1009, ["10.9.0.2/30"], core.site.io_addresses)
        core.near.peer_with({OLD_PE: CORE_ASN, PERCH: ASN})
        eventually(lambda: core.near.reaches(FAR["ipv4"]))

    def steps(self, name: str) -> list[tuple[str, str]]:
        page = (DOCS / name).read_text()
        switches = {40: self.core.gateway, 41: self.pe.switch, 20: self.core.near.machine, 21: self.access}
        for shown, machine in switches.items():
            page = page.replace(f"192.0.2.{shown}", machine.address)
        return list(steps(page))

    def _run(self, script: str) -> str:
        if not script.startswith(("vtysh ", "ip ", "sysctl ")):
            return str(self.core.world.run(f"export PERCH_CONFIG=$PWD/site/admin.yaml\n{script}"))
        if "perch.conf" in script:
            self.pe.run(f"cat > perch.conf <<'END'\n{(self.core.world.folder / 'perch.conf').read_text()}END")
        return self.pe.run(script)

    def follow(self, *steps: tuple[str, str]) -> None:
        for step in steps:
            follow(self._run, *step)

    def expect(self, inward_by_perch: bool, outward_by_perch: bool) -> None:
        def check() -> None:
            assert ("encap mpls" in self.pe.run("ip route show vrf initech 10.9.1.0/24")) == inward_by_perch
            assert (PERCH if outward_by_perch else OLD_PE) in self.core.near.run("ip route show 10.9.2.0/24")

        eventually(check)

    def outage_s(self, *steps: tuple[str, str]) -> float:
        began = time.monotonic()
        self.follow(*steps)
        eventually(lambda: self.core.far.reaches(NEAR["ipv4"], "-W 0.2"))
        return time.monotonic() - began


@pytest.mark.alone
@pytest.mark.heavy
def test_the_pages_can_be_followed(world: World) -> None:
    with closing(MplsCore(world)) as core:
        reader = Reader(core)
        reader.follow(*reader.steps("mpls-core.md"))
        (write, add, check, prefer, draw, shut, unshut, demote, release,
         stage, check_staged, leave, enable, check_swung, disable, come_back) = reader.steps("migration.md")

        ping = Ping(core.near.machine, FAR["ipv4"])
        reader.follow(write, add, check)
        eventually(lambda: "localpref 50" in reader.pe.run("vtysh -c 'show bgp vrf initech ipv4 10.9.1.0/24'"))
        reader.expect(inward_by_perch=False, outward_by_perch=False)
        reader.follow(prefer, draw)
        reader.expect(inward_by_perch=True, outward_by_perch=False)
        reader.follow(shut)
        reader.expect(inward_by_perch=True, outward_by_perch=True)
        reader.follow(unshut)
        reader.expect(inward_by_perch=True, outward_by_perch=False)
        reader.follow(demote, release)
        reader.expect(inward_by_perch=False, outward_by_perch=False)

        reader.follow(stage)
        reader.access.run("ip link set vx1010 master vlan")
        reader.follow(check_staged)
        ping.stop()

        there = reader.outage_s(leave, enable, check_swung)
        assert "encap mpls" in reader.pe.run("ip route show vrf initech 10.9.1.0/24")
        back = reader.outage_s(disable, come_back)
        reader.expect(inward_by_perch=False, outward_by_perch=False)
        print(f"the swing took {there:.1f} s, and the way back {back:.1f} s")
        assert there < 9 and back < 9, "no hold timer may be needed"
