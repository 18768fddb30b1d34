"""For a while the gateway does not pass border A's packets. Border B serves throughout."""

import time
from contextlib import closing

import pytest
from border_network import BORDERS, Network, vpn
from world import eventually

pytestmark = pytest.mark.long

A = BORDERS["ams"][0]


@pytest.fixture
def net(world):
    with closing(Network(world)) as net:
        for number in range(1, 5):
            net.add(f"office{number}", f"10.{number}.0.0/16", f"10.1{number}.0.0/16", tenant="bank", vpn=vpn(1))
        net.apply()
        eventually(lambda: all(len(link.router.routes) == 6 for link in net.links))
        net.wait_until_healthy()
        yield net


def drop(net, rules):
    net.core.run(f"nft 'table ip cut {{ chain c {{ type filter hook forward priority 0; {rules} }}; }}'")
    time.sleep(12)  # a hold time, and more


def announcements_after_the_withdrawals(net, rules):
    drop(net, rules)
    *remaining, _ = net.links
    for number, link in enumerate(remaining, 1):
        link.router.retract(f"10.1{number}.0.0/16")
    net.site.perch("delete customer office4")
    eventually(lambda: all(len(link.router.routes) == 2 for link in remaining))
    time.sleep(3)

    mended_at = time.monotonic()
    net.core.run("nft delete table ip cut")
    time.sleep(12)
    print([(round(at - mended_at, 1), *rest) for at, *rest in remaining[0].router.log if at > mended_at])
    return sorted({prefix for link in remaining for _, _, prefix in link.router.events("announce", since=mended_at)})


def test_withdrawn_routes_stay_withdrawn_when_the_border_is_back(net):
    assert announcements_after_the_withdrawals(net, f"ip saddr {A} drop; ip daddr {A} drop;") == []


def test_control_they_do_if_it_was_never_away(net):
    assert announcements_after_the_withdrawals(net, "") == []


def test_a_withdrawal_by_the_other_border_counts_while_one_session_is_down(net):
    first, second, *_ = net.links
    own = first.customer.address
    drop(net, f"ip saddr {A} ip daddr {own} drop; ip saddr {own} ip daddr {A} drop;")
    withdrawn_at = time.monotonic()
    first.router.retract("10.11.0.0/16")
    eventually(lambda: "10.11.0.0/16" not in second.router.prefixes(), within_s=90)
    print(f"withdrawn after {time.monotonic() - withdrawn_at:.1f} s")
    assert time.monotonic() - withdrawn_at < 10
