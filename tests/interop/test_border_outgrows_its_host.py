"""The borders grow, well within their own `memory_mb`. One shares a host with a large customer, and hosts are idle."""

from contextlib import closing

import pytest
import speaker as bgp
from scripted_router import VPNV4, plain_update, tagged, target
from scripted_site import Network
from test_growth_past_memory import MEMORY_MB, peak_mb
from world import eventually

pytestmark = pytest.mark.long

OWN_ROUTES, FAR_ROUTES = 22_000, 55_000  # of 4 kB and of 2 kB


def prefix(number):
    return f"20.{number >> 8}.{number & 255}.0/24"


def communities(number, count):
    return range(number << 10, (number << 10) + count)


def far_route(number):
    return bgp.update(bgp.encode_attributes({
        bgp.ORIGIN: b"\0", bgp.AS_PATH: b"", bgp.LOCAL_PREF: bgp.numbers(100), bgp.EXTENDED_COMMUNITIES: target(9),
        bgp.COMMUNITIES: bgp.numbers(*communities(number, 480)),
        bgp.MP_REACH: bgp.mp_reach(VPNV4, bytes(8) + bgp.packed("100.64.0.9"), tagged(prefix(number), 9))}))


@pytest.mark.parametrize("shares_a_host", [True, False], ids=["shared", "control"])
def test_a_growing_border_takes_no_host_past_its_memory(world, shares_a_host):
    with closing(Network(world, hosts=8, node_settings=f"memory_mb: {MEMORY_MB}")) as net:
        site, acme = net.site, net.add("acme")
        net.start()
        taken = [site.customer(border)[seat] for border in ("border:a", "border:b") for seat in ("owner", "shadow")]
        assert not {site.customer("acme")[seat] for seat in ("owner", "shadow")} & set(taken)
        acme.router.offer("table", b"".join(
            plain_update([prefix(number)], [acme.neighbour["asn"]], acme.theirs, communities(number, 950))
            for number in range(OWN_ROUTES)))
        eventually(lambda: site.customer("acme")["routes"] >= OWN_ROUTES)
        if shares_a_host:
            site.perch(f"move acme --to {taken[0]}")
        net.start()

        net.reflect("others", b"".join(map(far_route, range(FAR_ROUTES))))
        eventually(lambda: site.customer("border:b")["routes"] >= FAR_ROUTES)
        peaks = {name: peak_mb(site.processes[name]) for name in site.names("host")}
        assert max(peaks.values()) <= MEMORY_MB, f"hosts went over their memory: {peaks}"
        net.start()
        assert not any(router.events("down") for router in [acme.router, *net.sessions])
