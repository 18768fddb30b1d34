"""A reflector with RT constraint sends the borders very many memberships, none of which concerns the site."""

import re
import time
from contextlib import closing
from pathlib import Path

import pytest
import speaker as bgp
from backbone import ASN, REFLECTOR
from scripted_router import RTC, VPNV4, VPNV6, target, vpn_update
from scripted_site import Network, seconds_until

pytestmark = pytest.mark.long

MEMORY_MB = 32


def memberships(count, distinct):
    """Without `distinct`, the same 250 are repeated."""
    def update(first):
        listed = b"".join(b"\x60" + bgp.numbers(ASN) + target(number) for number in range(first, first + 250))
        return bgp.update(bgp.encode_attributes({bgp.ORIGIN: b"\0", bgp.AS_PATH: b"", bgp.LOCAL_PREF: bgp.numbers(100),
                                                 bgp.MP_REACH: bgp.mp_reach(RTC, bgp.packed(REFLECTOR), listed)}))

    return b"".join(update(1000 + first * distinct) for first in range(0, count, 250))


def send(net, count, distinct):
    """A border may also refuse them, or close the session."""
    updates = memberships(count, distinct)
    for session in net.sessions:
        session.send(updates)
    time.sleep(8)


def resident_mb(site):
    files = [Path(f"/proc/{site.processes[host].pid()}/status").read_text() for host in site.names("host")]
    return sum(int(re.search(r"VmRSS:\s+(\d+)", text)[1]) for text in files) >> 10


def growth_of_each_copy_mb(world, distinct):
    with closing(Network(world, (VPNV4, VPNV6, RTC))) as net:
        net.borders["memory_mb"] = MEMORY_MB
        acme = net.add("acme")
        net.start()
        before = resident_mb(net.site)
        send(net, 500_000, distinct)
        growth = (resident_mb(net.site) - before) // 4
        net.reflect("office", vpn_update(["10.9.0.0/24"], 9, [1], "100.64.0.9"))
        waited = seconds_until(lambda: "10.9.0.0/24" in acme.router.prefixes(), 15)
        shown = [each["memory_bytes"] >> 20 for each in net.site.json("get customers")["borders"]]
        print(
            f"each copy grew by {growth} MB; shown: {shown} MB; "
            f"waited {waited:.1f} s for a new route: {acme.router.prefixes()}"
        )
        return growth


def crashes_in_a_move(world, distinct):
    with closing(Network(world, (VPNV4, VPNV6, RTC))) as net:
        net.add("acme")
        net.start()
        send(net, 1_000_000, distinct)
        border = net.site.customer("border:a")
        [third] = set(net.site.names("host")) - {border["owner"], border["shadow"]}
        net.site.perch(f"move border:a --to {third} --timeout 20", check=False)
        time.sleep(5)
        crashes = [each["message"] for each in net.events("crashed_host", "quarantined")]
        print(crashes)
        return crashes


def test_a_border_stays_near_its_memory_limit(world):
    assert growth_of_each_copy_mb(world, distinct=True) < 2 * MEMORY_MB


def test_a_move_of_the_border_crashes_no_host(world):
    assert crashes_in_a_move(world, distinct=True) == []


def test_control_memory_with_repeated_memberships(world):
    assert growth_of_each_copy_mb(world, distinct=False) < 2 * MEMORY_MB


def test_control_move_with_repeated_memberships(world):
    assert crashes_in_a_move(world, distinct=False) == []
