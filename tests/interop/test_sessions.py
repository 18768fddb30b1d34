"""What protects a session with a customer's router, and what is kept when the router restarts."""

import re
import signal
import time
from contextlib import closing

import pytest
import speaker
from backbone import Backbone
from cells import as_customer
from routers import Bird, Route
from tables import random_table
from world import eventually

A, B, A6 = "10.1.0.0/16", "10.2.0.0/16", "2001:db8:1::/48"
LLGR_STALE = "65535:6"


def start_with_witness(backbone, witness_session=None, **settings):
    """A router that announces three routes, and another, beyond the reflector, that has received them."""
    customer = backbone.add_customer("near")
    near = customer.add_router(65001, [Route(A), Route(B), Route(A6)], **settings)
    far = backbone.add_customer("far").add_router(65002, session=witness_session)
    backbone.start()
    backbone.expect_prefixes(far.router, A, B, A6)
    return customer, near, far


def updates_seen(link):
    return link.router.updates_from(link.session.address)


@as_customer("graceful restart helper (RFC 4724)", needs="restart")
def test_routes_outlive_a_restart_and_end_of_rib_removes_the_rest(backbone):
    customer, near, far = start_with_witness(backbone)
    before = updates_seen(far)
    near.router.kill()
    backbone.expect(lambda: customer.peer(near)["stale"] == 3)
    assert far.router.prefixes() == {A, B, A6}
    del near.router.announced[B]
    with near.router.machine.cut_off():  # until it has all its routes again
        near.router.serve(65001, [near.session], near.theirs, near.router.announced.values(), restarted=True)
    backbone.expect_prefixes(far.router, A, A6)
    assert updates_seen(far) == before + 1
    assert customer.peer(near)["state"] == "Established"


@as_customer("restart time runs out", needs="restart")
def test_routes_go_when_the_restart_time_is_up(backbone):
    _, near, far = start_with_witness(backbone, session={"restart_s": 6})
    killed = time.monotonic()
    near.router.kill()
    eventually(lambda: far.router.prefixes() != {A, B, A6}, within_s=30)
    assert time.monotonic() - killed > 5.5
    backbone.expect_prefixes(far.router)


@as_customer("N bit (RFC 8538)", needs="n_bit")
def test_routes_outlive_the_hold_timer(backbone):
    customer, near, far = start_with_witness(backbone)
    before = updates_seen(far)
    near.router.signal(signal.SIGSTOP)
    backbone.expect(lambda: "hold" in customer.peer(near)["last_error"].lower())
    assert (far.router.prefixes(), updates_seen(far)) == ({A, B, A6}, before)
    near.router.signal(signal.SIGCONT)
    backbone.expect(lambda: [customer.peer(near)[key] for key in ("state", "stale", "accepted")]
                    == ["Established", 0, 3])
    backbone.expect_prefixes(far.router, A, B, A6)


@as_customer("long-lived restart (RFC 9494)", needs="llgr")
def test_routes_are_tagged_stale_and_then_go(backbone):
    times = {"restart_s": 3, "long_lived_s": 15}
    _, near, far = start_with_witness(backbone, witness_session=times, session=times)
    killed = time.monotonic()
    near.router.kill()
    backbone.expect(lambda: [LLGR_STALE in route.communities for route in far.router.routes()] == [True] * 3)
    eventually(lambda: far.router.prefixes() != {A, B, A6}, within_s=30)
    assert time.monotonic() - killed > 17.5
    backbone.expect_prefixes(far.router)


@as_customer("max-prefix: warn, tear down, retry")
def test_max_prefix(backbone):
    customer, near, far = start_with_witness(backbone, max_prefix={"limit": 2, "tear_down": False})
    assert customer.peer(near)["max_prefix"]["state"] == "exceeded"
    near.neighbour["max_prefix"] = {"limit": 3, "retry_s": 10}
    backbone.apply()
    backbone.expect(backbone.assert_no_reset)

    near.router.announce(Route("10.3.0.0/16"))
    told = r"(?i)maximum.number.of.prefixes|max-prefix exceeded|Code=6 Data=.\[6 1 "  # GoBGP logs the bytes
    eventually(lambda: bool(re.search(told, near.router.describe(near.session.address))))
    backbone.expect_prefixes(far.router)
    near.router.withdraw(B)
    backbone.expect_prefixes(far.router, A, A6, "10.3.0.0/16")


def admits_only(backbone, neighbour, right, wrong, counter):
    customer = backbone.add_customer("near")
    friends = [customer.add_router(65001, [Route(A)], session=right, families=["ipv4"], **neighbour),
               customer.add_router(65002, [Route(A6)], session=right, families=["ipv6"], over="ipv6", **neighbour)]
    stranger = customer.add_router(65003, [Route(B)], session=wrong, **neighbour)
    backbone.start(wait=False)
    backbone.expect_prefixes(backbone.reflector, A, A6)
    backbone.expect(lambda: customer.peer(stranger)["counters"][counter] > 0)
    assert not stranger.router.established()
    for friend in friends:
        friend.router.withdraw(*friend.router.announced)
    backbone.expect_prefixes(backbone.reflector)
    assert [(len(friend.router.established()), customer.peer(friend)["resets"]) for friend in friends] == [(1, 0)] * 2


@as_customer("TCP MD5 (RFC 2385)")
def test_md5(backbone):
    admits_only(backbone, {"md5_password": "sesame"}, {"password": "sesame"}, {"password": "barley"}, "bad_signatures")


@as_customer("TTL security (RFC 5082)")
def test_ttl_security(backbone):
    admits_only(backbone, {"ttl_security": True}, {"ttl_security": True}, {}, "bad_ttls")


@pytest.mark.parametrize("moving", [False, True], ids=["still", "moving"])
def test_a_router_that_stops_reading_is_dropped(world, moving):
    """RFC 9687. It goes on sending keepalives, as no stopped daemon does, so nothing else would end the session."""
    with closing(Backbone(world, Bird, moving)) as backbone:
        customer = backbone.add_customer("near")
        deaf = customer.add_router(65001, daemon=speaker.Speaker, hold_s=9, send_hold_s=10)
        talker = customer.add_router(65002)
        deaf.router.machine.run("echo 4096 16384 16384 > /proc/sys/net/ipv4/tcp_rmem")
        backbone.apply()
        backbone.start_moves()
        talker.router.serve(65002, [talker.session], talker.theirs)
        eventually(lambda: deaf.router.join(deaf))
        path = {speaker.ORIGIN: b"\0", speaker.AS_PATH: speaker.segment([65001]),
                speaker.NEXT_HOP: speaker.packed(deaf.theirs["ipv4"])}
        deaf.router.send(speaker.update(speaker.encode_attributes(path), speaker.nlri(A)))
        backbone.expect_prefixes(talker.router, A)

        with deaf.router.not_reading():
            talker.router.announce(*random_table(1, 10_000))
            backbone.expect_prefixes(talker.router)
            assert "send hold" in customer.peer(deaf)["last_error"].lower()
        deaf.router.wait(lambda: deaf.router.ended)
        eventually(lambda: deaf.router.join(deaf))
        backbone.expect(lambda: len(deaf.router.routes) == 10_000 and not deaf.router.ended)


@as_customer("BFD", needs="bfd", short=2)
def test_bfd_finds_a_dead_circuit_long_before_the_hold_timer(backbone):
    customer, near, far = start_with_witness(backbone, hold_s=240, bfd={}, session={"bfd": True})
    backbone.expect(near.router.bfd_is_up)
    for _ in range(3):
        backbone.expect(backbone.assert_no_reset, within_s=0)
    with near.router.machine.cut_off():
        eventually(lambda: not far.router.prefixes(), within_s=10)
        eventually(lambda: not near.router.established(), within_s=10)
    backbone.expect_prefixes(far.router, A, B, A6)
    backbone.expect(near.router.bfd_is_up)
