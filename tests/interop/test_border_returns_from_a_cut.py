"""Border A is cut off for so long that it loses the sandbox and its peer outside, but not border B. Meanwhile half of
that peer's routes are withdrawn. The sandbox is back first, and must not be sent A's old table."""

import time
from contextlib import ExitStack, closing, contextmanager
from ipaddress import IPv4Address

import pytest
import speaker as bgp
from backbone import REFLECTOR
from border_network import BORDERS, Network, site_peers, vpn
from recoveries import sleep_until
from scripted_router import VPNV4, plain_update, tagged, vpn_update
from world import eventually

pytestmark = pytest.mark.long

PE, OWN = "100.64.0.9", "10.1.0.0/16"
LIVE, DEAD = ([f"{octet}.0.{number}.0/24" for number in range(200)] for octet in (20, 30))
BORDER_A, BORDER_B = BORDERS["ams"]
CUT_S = 9.5


@contextmanager
def apart_from_border_a(net, address):
    """Drops the VXLAN whose inner packet is between the two."""
    ends = int(IPv4Address(BORDER_A)), int(IPv4Address(address))
    rules = "".join(f"udp dport 4789 @th,336,32 {source} @th,368,32 {destination} drop; "
                    for source, destination in (ends, ends[::-1]))
    table = f"ip apart_{ends[1]}"
    net.site.world.run(
        "nft -f -", stdin=f"table {table} {{ chain arrivals {{ type filter hook input priority 0; {rules} }}; }}")
    yield
    net.site.world.run(f"nft delete table {table}")


def seen_by_border_a(net, address):
    return next(peer for peer in net.site.json("show peers border:a")["peers"] if address in peer.values())


def is_up(net, address):
    return seen_by_border_a(net, address)["state"] == "Established"


def play(net, office, outside, far_router, withdraw, sibling_is_late=False, outside_away_s=0):
    router, sandbox = office.router, office.customer.address
    net.wait_until_healthy()
    eventually(lambda: router.prefixes() == {*LIVE, *DEAD} and OWN in far_router.prefixes())
    time.sleep(15)  # until the session between the borders is no longer young

    began = time.monotonic()
    with apart_from_border_a(net, outside), ExitStack() as late:
        with apart_from_border_a(net, sandbox), ExitStack() as early:
            (late if sibling_is_late else early).enter_context(apart_from_border_a(net, BORDER_B))
            del far_router.own["dead"]
            far_router.send(withdraw)
            sleep_until(began + CUT_S)
            eventually(lambda: not is_up(net, sandbox) and not is_up(net, outside), within_s=1)
            eventually(lambda: router.prefixes() == set(LIVE), within_s=1)
        eventually(lambda: is_up(net, sandbox), within_s=10)
        print(f"seen: the sandbox is back at {time.monotonic() - began:.1f} s")
        time.sleep(2)
        sleep_until(began + outside_away_s)
    eventually(lambda: is_up(net, outside))
    print(f"seen: the peer outside is back at {time.monotonic() - began:.1f} s")
    time.sleep(15)

    if any(key in LIVE for _, _, key in router.losses(began)) or far_router.losses(began):
        raise RuntimeError("live routes were withdrawn")
    net.wait_until_healthy()
    back = [round(at - began, 1) for at, _, key in router.events("announce", since=began) if key in DEAD]
    assert not back[:1], f"{len(back)} withdrawn routes came back"
    assert router.prefixes() == set(LIVE)


@pytest.mark.parametrize("sibling_is_late", [False, True])
def test_another_sites_withdrawn_routes_stay_away(world, sibling_is_late):
    with closing(Network(world, ("ams", "fra"))) as net:
        for site, other in ("ams", "fra"), ("fra", "ams"):
            net.borders[site]["peers"] = site_peers(other)
        office = net.add("office", OWN, tenant="bank", vpn=vpn(1))
        head = net.add("head", site="fra", tenant="bank", vpn=vpn(1))
        for name, prefixes in ("live", LIVE), ("dead", DEAD):
            head.router.offer(name, plain_update(prefixes, [head.neighbour["asn"]], head.theirs))
        net.apply()
        withdraw = bgp.update(withdrawn=b"".join(map(bgp.nlri, DEAD)))
        play(net, office, BORDERS["fra"][0], head.router, withdraw, sibling_is_late)


@pytest.mark.known_bug("IR1b", "withdrawn routes came back")
def test_so_do_those_of_a_reflector_that_was_away_for_15_s(world):
    """Its End-of-RIB then counts only after 10 s, which is longer than the sandbox is kept waiting."""
    with closing(Network(world)) as net:
        net.borders["ams"]["peers"] = [{"address": REFLECTOR}]
        office = net.add("office", OWN, vpn=vpn(1, external=True))
        pe = net.add_pe(PE, dial=REFLECTOR)
        for name, prefixes in ("live", LIVE), ("dead", DEAD):
            pe.offer(name, vpn_update(prefixes, 9, [1], PE))
        net.apply()
        net.start_bird(PE)
        withdraw = bgp.update(bgp.attribute(bgp.MP_UNREACH, VPNV4 + b"".join(tagged(each, 9) for each in DEAD)))
        play(net, office, REFLECTOR, pe, withdraw, outside_away_s=15)
