"""A packet's TTL must not grow on its way through the core. docs/mpls-core.md: "The other PEs need no change."

    near ── sandbox ══ ASBR ══ PE ── far

The ASBR is set up as the manual says, and swaps the label. The PE behind it is a Linux as it comes, which copies the
label's TTL into the packet when it pops it (RFC 3032, 2.4.3). Perch's label leaves with 255.
"""

import socket
import sys
from contextlib import closing

import pytest
from mpls_core import FAR, NEAR, MplsCore
from mpls_router import MplsRouter
from world import World, eventually

pytestmark = pytest.mark.long

SENT_TTL, PES_LABEL, IP_RECVTTL = 5, 200, 12


@pytest.mark.known_bug("QP8", r"assert 25\d < 5")
@pytest.mark.parametrize("on_the_pe", ["true", "sysctl -w net.mpls.ip_ttl_propagate=0"],
                         ids=["pe_as_it_comes", "control_pe_is_changed"])
def test_the_ttl_falls(world: World, on_the_pe: str) -> None:
    with closing(MplsCore(world)) as core:
        core.start_near_office()
        core.start_far_office()
        core.join_asbrs()
        core.wait_for_traffic()
        asbr, switch = core.asbrs[0], world.machine("pe")
        asbr.plug("ce1", switch, "to_asbr")
        with closing(MplsRouter(switch, "to_asbr", 2)) as pe:
            pe.plug("ce0", core.far.machine, "pe9")
            core.far.run("ip address add 10.8.9.2/30 dev pe9")
            pe.run(f"""ip address add 10.99.0.2/30 dev core; ip address add 10.8.9.1/30 dev ce0
                sysctl -w net.mpls.conf.core.input=1; {on_the_pe}
                ip -f mpls route add {PES_LABEL} via inet 10.8.9.2 dev ce0""")
            # This FRR cannot swap a VPN's labels, so its kernel is told to.
            label = core.site.json("show routes initech 10.9.2.0/24")["routes"][0]["paths"][0]["next_hop"]["label"]
            asbr.run(f"""ip address add 10.99.0.1/30 dev ce1
                ip -f mpls route replace {label} as {PES_LABEL} via inet 10.99.0.2 dev ce1""")

            sender, sink = (each.machine.socket(socket.AF_INET, socket.SOCK_DGRAM) for each in (core.near, core.far))
            sender.bind((NEAR["ipv4"], 0))
            sender.setsockopt(socket.IPPROTO_IP, socket.IP_TTL, SENT_TTL)
            sink.setsockopt(socket.IPPROTO_IP, IP_RECVTTL, 1)
            sink.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, b"pe9")
            sink.bind((FAR["ipv4"], 9000))
            sink.settimeout(1)

            def arriving_ttl() -> int | bool:
                sender.sendto(b"payload", (FAR["ipv4"], 9000))
                try:
                    return int.from_bytes(sink.recvmsg(100, 64)[1][0][2], sys.byteorder)
                except TimeoutError:
                    return False

            assert eventually(arriving_ttl, within_s=20) < SENT_TTL
