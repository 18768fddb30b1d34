"""A router peers over IPv6 link-local addresses. The circuit is then given a /128 loopback."""

import time
from contextlib import closing

import pytest
from border_network import Network, vpn
from routers import Bird, Frr
from world import REAL_ROOT, eventually

pytestmark = pytest.mark.long

FAR = "2001:db8:2::/48"


@pytest.mark.parametrize("daemon", [Bird, Frr])
@pytest.mark.parametrize("loopback", ["fd00:ff::1/128", "10.255.0.1/32"], ids=["ipv6", "control"])
def test_a_loopback_costs_no_route(world, daemon, loopback):
    if daemon.needs_root and not REAL_ROOT:
        pytest.skip(f"{daemon.name} needs root")
    with closing(Network(world)) as net:
        far = net.add("acme", FAR, vpn=vpn(1))
        far.router.machine.run("ip address add 2001:db8:2::1 dev lo")
        link = far.customer.add_router(65100, over="ipv6", daemon=daemon, families=["ipv6"])
        machine, device, circuit = link.router.machine, f"vx{link.vni}", far.config["circuits"][1]
        machine.run(f"""ip -6 route flush default; ip -6 address flush dev {device}
            ip address add fe80::2/64 dev {device}
            ip address add 2001:db8:1::1 dev lo""")
        circuit["addresses"], link.neighbour["address"] = ["fe80::1/64"], "fe80::2"
        net.apply()
        link.router.reflect({Bird: f"""router id 1.1.1.1; log stderr all; protocol device {{}}
            protocol kernel {{ ipv6 {{ export where source = RTS_BGP; }}; }}
            protocol static {{ ipv6; route 2001:db8:1::/48 blackhole; }}
            protocol bgp perch {{ local as 65100; neighbor fe80::1 as 64500; interface "{device}"; connect delay time 1;
                                 ipv6 {{ import all; export all; }}; }}""", Frr: f"""router bgp 65100
 bgp router-id 1.1.1.1
 no bgp ebgp-requires-policy
 no bgp network import-check
 neighbor fe80::1 remote-as 64500
 neighbor fe80::1 interface {device}
 address-family ipv6 unicast
  neighbor fe80::1 activate
  network 2001:db8:1::/48
"""}[daemon])
        eventually(lambda: link.reaches("-I 2001:db8:1::1 2001:db8:2::1"), 30)
        circuit["addresses"].append(loopback)
        net.apply()
        time.sleep(5)
        print("seen:", net.problems(), machine.run("ip -6 route; tail -n 4 *.log"))
        assert link.reaches("-I 2001:db8:1::1 2001:db8:2::1")
