"""The reflector stops reading, and still sends keepalives. One customer's router flaps the same 10,000 routes."""

import time
from contextlib import ExitStack, closing

import pytest
import speaker as bgp
from scripted_router import IPV6, plain_update
from scripted_site import Network, seconds_until, vpn

pytestmark = pytest.mark.long

MEMORY_MB, GROUPS, ROUNDS = 16, 200, 200


def flapping(group):
    return [f"2001:db8:{group:x}::{host:x}/128" for host in range(1, 51)]


def memory_mb_after_the_flaps(world, steady_of):
    """`steady_of(group)` lists the prefixes that are in that group's UPDATE too, and are never withdrawn."""
    with closing(Network(world)) as net, ExitStack() as not_reading:
        net.borders["memory_mb"] = MEMORY_MB
        flapper = net.add("flapper", vpn=vpn(2))
        head, branch = net.add("head"), net.add("branch")
        net.start()
        for session in net.sessions:
            not_reading.enter_context(session.not_reading())

        announcements = [
            b"".join(
                plain_update(steady_of(group) + flapping(group), [65001], flapper.theirs, [1 + group, 1000 + turn])
                for group in range(GROUPS)) for turn in range(2)]
        withdrawals = b"".join(
            bgp.update(bgp.attribute(bgp.MP_UNREACH, IPV6 + b"".join(map(bgp.nlri, flapping(group)))))
            for group in range(GROUPS))
        for number in range(ROUNDS):
            for updates in announcements[number % 2], withdrawals:
                flapper.router.send(updates)
                time.sleep(0.15)
        time.sleep(3)

        head.router.send(plain_update(["10.1.0.0/24"], [65002], head.theirs))
        seconds_until(lambda: "10.1.0.0/24" in branch.router.prefixes(), 10)
        borders = [(each["routes"], each["memory_bytes"] >> 20) for each in net.site.json("get customers")["borders"]]
        print(f"routes and MB of the borders: {borders}; the other VPN's branch has {branch.router.prefixes()}")
        return max(megabytes for _, megabytes in borders)


def test_the_borders_do_not_fill(world):
    assert memory_mb_after_the_flaps(world, lambda group: [f"2001:db8:{group:x}::/64"]) < MEMORY_MB / 4


def test_control_flaps_beside_no_steady_route(world):
    assert memory_mb_after_the_flaps(world, lambda group: []) < MEMORY_MB / 4
