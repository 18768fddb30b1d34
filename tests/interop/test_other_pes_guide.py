"""docs/other-pes.md works when it is followed line by line, and so does the cut-over of docs/migration.md.
A BIRD stands in for the old PE's control plane."""

from pathlib import Path

from guide import follow, steps
from perch_site import Site
from routers import Bird, Route, Session
from world import eventually

PAGE = Path(__file__).parents[2] / "docs/other-pes.md"
OFFICE, HEAD_OFFICE = "10.9.1.0/24", "10.9.2.0/24"


def start_old_pe(world, core):
    pe = Bird(world.machine("old-pe"))
    pe.run(f"ip address add 10.255.0.9/32 dev lo; ip route add 10.255.0.1 via {core.address}")
    core.run(f"ip route add 10.255.0.9 via {pe.machine.address}")
    pe.reflect(f"""router id 10.255.0.9; vpn4 table vpns; protocol device {{}}
        protocol static {{ ipv4; route 100.64.0.0/16 via {core.address}; }}
        protocol static {{ vpn4; route 64500:99 {OFFICE} via {core.address} mpls 99;
                                 route 64500:99 {HEAD_OFFICE} via {core.address} mpls 99; }}
        protocol bgp {{ local 10.255.0.9 as 64500; neighbor 10.255.0.1 as 64500; connect retry time 1;
            connect delay time 1; error wait time 1, 1;
            vpn4 mpls {{ import all; next hop keep; export filter {{
                if net.ip = {OFFICE.split("/")[0]} then bgp_path.prepend(65009);
                bgp_ext_community.add((rt, 64500, 9)); accept; }}; }}; }}""")
    return pe


def test_the_page_can_be_followed(world):
    site, core, office = Site(world), world.machine("core"), Bird(world.machine("office"))
    core.attach(100, ["100.64.0.1/16"], site.io_addresses, mtu=9000)
    core.run("sysctl -w net.ipv4.ip_forward=1")
    office.machine.attach(1009, ["10.9.0.2/30"], site.io_addresses)
    office.serve(65009, [Session("10.9.0.1", 64500, families=["ipv4"])], {}, [Route(OFFICE)])
    old_pe = start_old_pe(world, core)
    cut_over = PAGE.with_name("migration.md").read_text().split("Once the old PE's route")[0]
    page = PAGE.read_text() + cut_over.replace("64600:9", "64500:9")
    page = page.replace("192.0.2.40", core.address).replace("192.0.2.20", office.machine.address)

    def run(script):
        if not script.startswith("perch "):
            return core.run(script)
        return world.run(f"export PERCH_CONFIG=$PWD/site/admin.yaml; cd core\n{script}")  # so no file needs copying

    def preferences():
        return [route.local_pref for route in old_pe.routes() if route.prefix == OFFICE]

    *before, edit, takeover = steps(page)
    for step in before:
        follow(run, *step)
    eventually(lambda: preferences() == [50] and HEAD_OFFICE in office.prefixes())
    for step in edit, takeover:
        follow(run, *step)
    eventually(lambda: preferences() == [200])
    assert not site.crashed()
