"""Two sites are joined, and all hosts of one are dead for so long that the other's border A drops their routes.
Border B's stale copies must stay until the sandboxes have A's new ones, whatever happens meanwhile."""

import itertools
import time
from contextlib import closing, contextmanager
from ipaddress import IPv4Address

import pytest
from border_network import BORDERS, Network, site_peers, vpn
from recoveries import Stream, announce_many, losses, restart, rows
from scripted_router import plain_update
from world import eventually

pytestmark = pytest.mark.long


@contextmanager
def dropping(net, source, destination, condition=""):
    """Drops the VXLAN whose inner packet has those addresses."""
    source, destination = int(IPv4Address(source)), int(IPv4Address(destination))
    table = f"ip apart_{source}_{destination}"
    net.site.world.run("nft -f -", stdin=f"""table {table} {{ chain arrivals {{ type filter hook input priority 0;
        udp dport 4789 @th,336,32 {source} @th,368,32 {destination} {condition} drop; }}; }}""")
    yield
    net.site.world.run(f"nft delete table {table}")


def without_far_b(net):
    return dropping(net, BORDERS["ams"][1], BORDERS["fra"][1])


def received(net, border):
    far = BORDERS["ams"]["ab".index(border)]
    peers = net.sites["fra"].json(f"show peers border:{border}")["peers"]
    return next(peer["received"] for peer in peers if far in peer.values())


@contextmanager
def joined_sites(world, routes=50_000):
    with closing(Network(world, ("ams", "fra"), fast_path="udp")) as net:
        for site, other in ("ams", "fra"), ("fra", "ams"):
            net.borders[site]["peers"] = site_peers(other)
        net.head = net.add("head", tenant="bank", vpn=vpn(1))
        server = announce_many(net.head, routes)[-1].replace("0/24", "1")
        branch = net.branch = net.add("branch", "10.2.0.0/16", site="fra", tenant="bank", vpn=vpn(1))
        net.annex = net.add("annex", site="fra", tenant="bank", vpn=vpn(1))
        net.apply()
        net.wait_until_healthy()
        eventually(lambda: len(branch.router.routes) == routes)
        with Stream(branch.router.machine, "10.2.0.1", net.head.router.machine, server) as stream:
            yield net
        lost = [key for _, _, key in branch.router.losses(stream.began) if not str(key).startswith("10.9.")]
        losses(branch.router, stream.began)
        assert not lost[:3], f"{len(lost)} live routes were withdrawn"


def black_out(net):
    """Returns when the first routes are back at border A of fra."""
    restart(net.site, net.site.names("host"), after_s=50)
    assert received(net, "a") == 0
    until = time.monotonic() + 25
    while received(net, "a") == 0:
        assert time.monotonic() < until
        time.sleep(0.02)


def wait_for_cover(net):
    began = time.monotonic()
    assert received(net, "b") != 0
    eventually(lambda: received(net, "b") == 0)
    print(f"seen: border B's stale routes went after {time.monotonic() - began:.1f} s")
    assert time.monotonic() - began < 20
    time.sleep(5)


def nothing(_net):
    pass


def move_border_a(net):
    site = net.sites["fra"]
    site.perch(f"move border:a --to {rows(site)['border:a']['shadow']}")


def move_the_sandbox(net):
    net.sites["fra"].move("branch")


def kill_the_host_of_border_a(net):
    net.sites["fra"].kill(rows(net.sites["fra"])["border:a"]["owner"])


def kill_the_host_of_the_sandbox(net):
    net.sites["fra"].kill(rows(net.sites["fra"])["branch"]["owner"])


@pytest.mark.parametrize(
    "event", [nothing, move_border_a, move_the_sandbox, kill_the_host_of_border_a, kill_the_host_of_the_sandbox])
def test_only_far_border_a_returns(world, event):
    with joined_sites(world) as net, without_far_b(net):
        black_out(net)
        event(net)
        wait_for_cover(net)


def test_only_far_border_a_returns_with_a_large_table(world):
    with joined_sites(world, 300_000) as net, without_far_b(net):
        black_out(net)
        wait_for_cover(net)


@pytest.mark.parametrize("seconds", [3, 5])
def test_far_border_b_returns_later(world, seconds):
    with joined_sites(world) as net:
        with without_far_b(net):
            black_out(net)
            time.sleep(seconds)
        time.sleep(20)


def test_only_far_border_a_returns_amid_churn(world):
    with joined_sites(world) as net, without_far_b(net):
        black_out(net)
        began, prefixes = time.monotonic(), [f"10.9.{number}.0/24" for number in range(250)]
        while received(net, "b") != 0:
            assert time.monotonic() - began < 20
            for prefix in prefixes:
                net.annex.announce(prefix)
            time.sleep(0.05)
            for prefix in prefixes:
                net.annex.router.retract(prefix)
        print(f"seen: border B's stale routes went after {time.monotonic() - began:.1f} s")
        time.sleep(5)


def test_the_sandbox_is_cut_off_from_border_a_for_20_s(world):
    with joined_sites(world) as net, without_far_b(net):
        hosts = net.site.names("host")
        net.site.kill(*hosts)
        time.sleep(50)
        with dropping(net, BORDERS["fra"][0], net.branch.customer.address):
            for host in hosts:
                net.site.start(host)
            time.sleep(20)
        time.sleep(10)


def test_a_slow_sandbox_of_another_tenant_keeps_no_dead_route_alive(world):
    with closing(Network(world, ("ams", "fra"), fast_path="udp")) as net:
        for site, other in ("ams", "fra"), ("fra", "ams"):
            net.borders[site]["peers"] = site_peers(other)
        head = net.add("head", "10.1.0.0/16", tenant="bank", vpn=vpn(1))
        branch = net.add("branch", site="fra", tenant="bank", vpn=vpn(1))
        busy, slow = (net.add(name, site="fra", tenant="shop", vpn=vpn(2)) for name in ("busy", "slow"))
        net.apply()
        net.wait_until_healthy()
        eventually(lambda: branch.router.routes)
        prefixes, paths = [f"30.{n >> 8}.{n & 255}.0/24" for n in range(18_000)], itertools.count(1000)

        def churn(seconds):
            for asn in itertools.islice(paths, seconds):
                for at in range(0, len(prefixes), 900):
                    update = plain_update(prefixes[at:at + 900], [busy.neighbour["asn"], asn], busy.theirs)
                    busy.router.offer(at, update)
                time.sleep(1)

        with dropping(net, BORDERS["fra"][0], slow.customer.address, "limit rate over 100 kbytes/second"):
            churn(3)
            with dropping(net, BORDERS["ams"][0], BORDERS["fra"][0]):
                churn(11)
            churn(25)
            with without_far_b(net):
                head.router.retract("10.1.0.0/16")
                churn(20)
                assert not branch.router.routes, "a lost border outvotes the withdrawal"
