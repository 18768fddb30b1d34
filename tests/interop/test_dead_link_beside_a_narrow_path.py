"""LK1 again, in a site where one switch of another customer is reached with an MTU of 1500 from every I/O node."""

import time
from contextlib import closing

import pytest
from border_network import Network
from routers import Bird
from test_link_dead_both_ways import member_of_session
from world import eventually

pytestmark = pytest.mark.long


@pytest.mark.parametrize("is_narrow", [True, False], ids=["narrow_for_all", "control"])
def test_a_member_that_is_dead_both_ways_resets_no_session(world, is_narrow):
    with closing(Network(world, io_apart=True)) as net:
        site, acme, far = net.site, net.add("acme").customer, net.add("other").router.machine
        link = acme.add_router(65100, daemon=Bird, session={"bfd": True, "bfd_ms": 1000}, bfd={"interval_ms": 1000})
        switch = link.router.machine
        switch.run("sysctl -qw net.core.txrehash=0")
        net.apply()
        link.router.serve(65100, [link.session], link.theirs)
        net.wait_until_healthy()
        eventually(link.router.bfd_is_up)
        if is_narrow:
            far.run("nft -f -", stdin="""table ip narrow { chain arrivals {
                type filter hook input priority 0; ip length > 1500 drop; }; }""")
            eventually(lambda: all("event=path_mtu" in site.processes[io].log.read_text() for io in site.names("io")))
        time.sleep(5)
        name = site.customer("acme")["gate"]
        gate = site.machines[name]
        dead = f"udp sport & 7 == {member_of_session(switch, gate, 17, 8)} drop"
        assert site.customer("acme")["protected"]

        for machine in switch, net.core, acme.links[0].router.machine, far:
            machine.run("nft -f -", stdin=f"""table ip bond {{
                chain from_gate {{ type filter hook input priority 0; ip saddr {gate.address} {dead}; }}
                chain to_gate {{ type filter hook output priority 0; ip daddr {gate.address} {dead}; }}; }}""")
        start, moved_s = time.monotonic(), None
        while time.monotonic() < start + 20:
            if moved_s is None and site.customer("acme")["gate"] != name:
                moved_s = round(time.monotonic() - start, 1)
            time.sleep(0.2)
        peer = acme.peer(link)
        print(f"seen: narrow {is_narrow}; the gate moved after {moved_s} s; resets: {peer['resets']};",
              peer.get("last_error"), [each["kind"] for each in net.problems()])
        assert peer["resets"] == 0
